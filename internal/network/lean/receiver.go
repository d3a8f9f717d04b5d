package lean

import "time"

// ackDelay is how long an acknowledgement waits for an answer to travel with.
const ackDelay = 25 * time.Millisecond

// A receiver puts a stream's segments in order. It does no I/O.
type receiver struct {
	queue [][]byte // from the first that has not been read; nil for one that is missing
	first uint32   // the number of that one
	next  uint32   // the first that is missing

	advertised uint32    // the limit in the last acknowledgement
	due        time.Time // of the next acknowledgement; zero if none is owed
}

// add takes a segment. It is acknowledged at once if it is the second that is owed, or shows a gap.
func (r *receiver) add(seq uint32, data []byte, now time.Time) {
	gapless := seq <= r.next && int(r.next-r.first) == len(r.queue)
	if seq >= r.next && seq-r.first < window {
		for int(seq-r.first) >= len(r.queue) {
			r.queue = append(r.queue, nil)
		}
		r.queue[seq-r.first] = append([]byte{}, data...)
	}
	for int(r.next-r.first) < len(r.queue) && r.queue[r.next-r.first] != nil {
		r.next++
	}
	if gapless && r.due.IsZero() {
		r.due = now.Add(ackDelay)
	} else {
		r.due = now
	}
}

// readable reports whether read has bytes to return, or the end of the stream.
func (r *receiver) readable() bool { return r.first < r.next }

// read returns zero at the end of the stream.
func (r *receiver) read(b []byte, now time.Time) (n int) {
	for n < len(b) && r.readable() && len(r.queue[0]) > 0 {
		copied := copy(b[n:], r.queue[0])
		n += copied
		r.queue[0] = r.queue[0][copied:]
		if len(r.queue[0]) == 0 {
			r.queue[0] = nil
			r.queue, r.first = r.queue[1:], r.first+1
		}
	}
	if len(r.queue) == 0 {
		r.queue = nil // an idle stream keeps no buffer
	}
	if r.first+window-r.advertised >= window/2 { // the sender may be waiting for room
		r.due = now
	}
	return n
}

// acknowledge returns what to tell the sender, and takes it as told.
func (r *receiver) acknowledge() ack {
	a := ack{next: r.next, limit: r.first + window}
	for i, data := range r.queue[r.next-r.first:] {
		if data != nil {
			a.beyond.add(uint32(i))
		}
	}
	r.advertised, r.due = a.limit, time.Time{}
	return a
}
