//go:build linux

package virtual

import (
	"cmp"
	"slices"
	"time"
)

const (
	// receiveWindowBytes is what Linux's largest default buffer has room for.
	receiveWindowBytes = 4 << 20

	// ackDelay is how long a lone segment may wait for its acknowledgement, once quickAcks segments have come.
	ackDelay  = 40 * time.Millisecond
	quickAcks = 16
)

// A tcpReceiver puts a stream together again.
type tcpReceiver struct {
	unread queue[byte]
	// next is the offset of the first byte that has not come, and endsAt that of the stream's end, or -1 if that is unknown.
	next, endsAt int64
	// early holds the runs of bytes that have come beyond next, in order.
	early []run

	// ackAt is when an acknowledgement is due, and echo the timestamp that it is to have.
	ackAt, echo time.Duration
	// segments counts those that have come, and unacked those of them that have not been acknowledged.
	segments, unacked int
	// offered is the limit that the sender was last told.
	offered int64
}

type run struct {
	offset int64
	data   []byte
	// grownAt is the number of the segment that last added to the run.
	grownAt int
}

func (r run) end() int64 { return r.offset + int64(len(r.data)) }

func newTCPReceiver() tcpReceiver {
	return tcpReceiver{endsAt: -1, ackAt: never, offered: receiveWindowBytes}
}

func (r *tcpReceiver) isFinished() bool { return r.next == r.endsAt }
func (r *tcpReceiver) limit() int64     { return r.next - int64(r.unread.length()) + receiveWindowBytes }

// take adds a segment. One that is repeated is cut as it was before, so it is either all new or all known.
func (r *tcpReceiver) take(h *tcpHeader, data []byte, now time.Duration) {
	if len(data) == 0 && !h.fin {
		return
	}
	r.segments++
	r.unacked++
	r.echo = cmp.Or(r.echo, h.sentAt)
	r.ackAt = min(r.ackAt, now+ackDelay)
	isOrdinary := h.offset == r.next && len(r.early) == 0 && !h.fin
	if !isOrdinary || r.unacked >= 2 || r.segments <= quickAcks {
		r.ackAt = now
	}
	switch {
	case h.fin:
		r.endsAt = h.offset
	case h.offset > r.next:
		r.keepEarly(h.offset, data)
	case h.offset == r.next:
		r.unread.push(data...)
		r.next += int64(len(data))
		for len(r.early) > 0 && r.early[0].offset == r.next {
			r.unread.push(r.early[0].data...)
			r.next = r.early[0].end()
			r.early = slices.Delete(r.early, 0, 1)
		}
	}
}

func (r *tcpReceiver) keepEarly(offset int64, data []byte) {
	i, _ := slices.BinarySearchFunc(r.early, offset, func(e run, offset int64) int { return cmp.Compare(e.end(), offset) })
	if i == len(r.early) || r.early[i].offset > offset {
		r.early = slices.Insert(r.early, i, run{offset: offset})
	}
	e := &r.early[i]
	e.grownAt = r.segments
	if e.end() != offset {
		return
	}
	e.data = append(e.data, data...)
	if i+1 < len(r.early) && r.early[i+1].offset == e.end() {
		e.data = append(e.data, r.early[i+1].data...)
		r.early = slices.Delete(r.early, i+1, i+2)
	}
}

// read takes bytes that have come in order, and has the sender told if that opens a window that was nearly closed.
func (r *tcpReceiver) read(b []byte, now time.Duration) int {
	n := copy(b, r.unread.all())
	r.unread.drop(n)
	if r.limit()-r.offered >= receiveWindowBytes/4 {
		r.ackAt = now
	}
	return n
}

// acknowledge fills in a header that is about to be sent.
func (r *tcpReceiver) acknowledge(h *tcpHeader) {
	h.acked = r.next
	if r.isFinished() {
		h.acked++
	}
	r.offered = r.limit()
	h.limit = r.offered
	latest := slices.SortedFunc(slices.Values(r.early), func(a, b run) int { return b.grownAt - a.grownAt })
	for i, e := range latest[:min(len(latest), len(h.sacked))] {
		h.sacked[i] = span{e.offset, e.end()}
	}
	h.echo = r.echo
	r.echo = 0
	r.unacked = 0
	r.ackAt = never
}
