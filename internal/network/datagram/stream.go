package datagram

import (
	"cmp"
	"slices"
	"time"
)

// This file recovers from packet loss in the way that TCP does. Its types do no I/O.
const (
	// firstWindowBytes is how much may be sent before any acknowledgement. It is enough for the answer to most lookups.
	firstWindowBytes = 16 << 10
	// smallWindowBytes is about six segments. After a timeout a window returns to that quickly, since with fewer
	// in flight most losses would need another timeout.
	smallWindowBytes = 7000
	// piecesPerWindow is how many writes of bulk data fill the congestion window.
	piecesPerWindow = 4

	// maxQueueDelay is the delay that ends slow start, as in HyStart. A window that doubled until the
	// first loss would leave many seconds of data to be sent again, if a crowd then came to share the line.
	maxQueueDelay = 25 * time.Millisecond
	// timeoutMargin is the least that a sender waits beyond a round trip.
	timeoutMargin = 200 * time.Millisecond
	// maxTimeout is the longest retransmission timeout. It is long enough that peers send a
	// silent tracker fewer packets than a busy one that answers.
	maxTimeout = 2500 * time.Millisecond
)

// A sender decides which of a stream's bytes to send.
type sender struct {
	segmentBytes, maxWindowBytes int

	// queue holds the bytes that have been written and not yet acknowledged, starting at position acked.
	queue []byte
	acked uint64
	next  uint64

	windowBytes int
	// thresholdBytes is the slow-start threshold, from which the window grows slowly. It is zero until the path is congested.
	thresholdBytes int
	// resendFirst means that the first unacknowledged segment is to be sent again.
	resendFirst bool
	// writerWaited means that the next write has had to wait for the window.
	writerWaited bool
}

func (s *sender) end() uint64 { return s.acked + uint64(len(s.queue)) }

func (s *sender) write(b []byte) {
	// After an idle period the congestion window returns to its initial size, since the path may have changed. A writer
	// whom a small window has held back was not idle, even if one acknowledgement has since emptied the queue.
	heldBack := s.writerWaited && s.windowBytes < firstWindowBytes
	if len(s.queue) == 0 && !heldBack {
		s.windowBytes = firstWindowBytes
		s.thresholdBytes = 0
	}
	s.writerWaited = false
	s.queue = append(s.queue, b...)
}

// take returns the next segment that the window allows, if there is one.
func (s *sender) take() (offset uint64, data []byte) {
	if s.resendFirst {
		s.resendFirst = false
		data = s.segmentAt(s.acked)
		s.next = max(s.next, s.acked+uint64(len(data)))
		return s.acked, data
	}
	offset = s.next
	if s.ready() {
		data = s.segmentAt(offset)
		s.next += uint64(len(data))
	}
	return offset, data
}

func (s *sender) segmentAt(offset uint64) []byte {
	rest := s.queue[offset-s.acked:]
	return rest[:min(len(rest), s.segmentBytes)]
}

// ready reports whether there is a segment that may be sent now.
func (s *sender) ready() bool {
	return s.resendFirst || (s.next < s.end() && int(s.next-s.acked) < s.windowBytes)
}

// windowLimited reports whether some bytes will have to wait for an acknowledgement.
func (s *sender) windowLimited() bool { return len(s.queue) > s.windowBytes }

// acknowledge records that the receiver has everything before position ack,
// and reports whether that is more than before.
func (s *sender) acknowledge(ack uint64) bool {
	if ack <= s.acked || ack > s.end() {
		return false
	}
	growth := int(ack - s.acked)
	s.queue = s.queue[growth:]
	if len(s.queue) == 0 {
		// Free the send buffer, so that an idle session uses less memory.
		s.queue = nil
	}
	s.acked = ack
	s.next = max(s.next, ack)
	s.resendFirst = false
	if s.thresholdBytes > 0 && s.windowBytes >= s.thresholdBytes {
		growth /= 8
	}
	// A segment that fills a gap acknowledges much at once, which does not show that the path has room for as much.
	s.windowBytes = min(s.windowBytes+growth, max(2*s.windowBytes, smallWindowBytes), s.maxWindowBytes)
	return true
}

// endSlowStart makes the window grow slowly from now on, because the path's queue is filling.
func (s *sender) endSlowStart() { s.thresholdBytes = max(s.windowBytes, smallWindowBytes) }

// reducedWindow returns the window that CUBIC would have after a loss.
func (s *sender) reducedWindow() int { return max(s.windowBytes*7/10, s.segmentBytes) }

// fillGap retransmits the first unacknowledged segment, and shrinks the window.
func (s *sender) fillGap() {
	if len(s.queue) > 0 {
		s.resendFirst = true
		s.windowBytes = s.reducedWindow()
		s.thresholdBytes = s.windowBytes
	}
}

// rewind treats all the data in flight as lost, and shrinks the window to one segment. So a peer cannot make the
// tracker send much by asking for retransmissions.
func (s *sender) rewind() {
	s.next = s.acked
	if s.windowBytes > s.segmentBytes {
		s.thresholdBytes = max(s.reducedWindow(), smallWindowBytes)
	}
	s.windowBytes = s.segmentBytes
	s.resendFirst = false
}

// A receiver puts a stream's bytes in order.
type receiver struct {
	maxBufferBytes int

	// unread holds the bytes that have arrived in order and have not been read. They end at position received.
	unread   []byte
	received uint64
	// early holds the segments that have arrived out of order, sorted by offset.
	early []piece
	// written is the length of the sender's stream, as far as its frames have said.
	written uint64
	// gapReported means that the sender has been told that the segment at position received is missing.
	gapReported bool
}

type piece struct {
	offset uint64
	data   []byte
}

// add takes a segment, and reports whether more bytes are now in order. It
// drops a segment that does not fit in the buffer.
func (r *receiver) add(offset uint64, data []byte) (grew bool) {
	limit := r.received + uint64(r.maxBufferBytes-len(r.unread))
	if len(data) == 0 || offset+uint64(len(data)) > limit {
		return false
	}
	if offset > r.received {
		r.keepEarly(piece{offset, data})
		return false
	}
	before := r.received
	r.extend(piece{offset, data})
	for len(r.early) > 0 && r.early[0].offset <= r.received {
		r.extend(r.early[0])
		r.early = r.early[1:]
	}
	if len(r.early) == 0 {
		r.early = nil
	}
	return r.received > before
}

func (r *receiver) extend(p piece) {
	if known := r.received - p.offset; known < uint64(len(p.data)) {
		r.unread = append(r.unread, p.data[known:]...)
		r.received = p.offset + uint64(len(p.data))
		r.gapReported = false
	}
}

func (r *receiver) keepEarly(p piece) {
	i, known := slices.BinarySearchFunc(r.early, p, func(a, b piece) int { return cmp.Compare(a.offset, b.offset) })
	if !known && len(r.early) < r.maxBufferBytes/maxPacketBytes {
		r.early = slices.Insert(r.early, i, piece{p.offset, slices.Clone(p.data)})
	}
}

// newGap reports, once for each gap, whether a segment at offset shows that earlier bytes are missing.
func (r *receiver) newGap(offset uint64) bool {
	inOrder := offset <= r.received && len(r.early) == 0
	if r.gapReported || inOrder {
		return false
	}
	r.gapReported = true
	return true
}

func (r *receiver) consume(n int) {
	r.unread = r.unread[n:]
	if len(r.unread) == 0 {
		// Free the receive buffer, so that an idle session uses less memory.
		r.unread = nil
	}
}

// roundTrip estimates a session's round trip, as in RFC 6298. It times one packet at a time.
type roundTrip struct {
	mean, deviation time.Duration
	least           time.Duration
	// timed is the number of the packet that is being timed, or zero.
	timed  uint64
	sentAt time.Time
}

func (r *roundTrip) noteSent(number uint64, now time.Time) {
	if r.timed == 0 {
		r.timed = number
		r.sentAt = now
	}
}

// noteEcho returns how long the timed packet has waited in queues, if this echo shows that. Otherwise it returns zero.
func (r *roundTrip) noteEcho(echo uint64, now time.Time) (queued time.Duration) {
	if r.timed == 0 || echo < r.timed {
		return 0
	}
	switch sample := now.Sub(r.sentAt); {
	// The timed packet or its acknowledgement was lost, so there is no sample.
	case echo > r.timed:
	case r.mean == 0:
		r.mean = sample
		r.least = sample
		r.deviation = sample / 2
	default:
		r.least = min(r.least, sample)
		queued = sample - r.least
		r.deviation += ((sample - r.mean).Abs() - r.deviation) / 4
		r.mean += (sample - r.mean) / 8
	}
	r.timed = 0
	return queued
}

// timeout returns the retransmission timeout, which doubles with each of the given number of timeouts in a row.
func (r *roundTrip) timeout(timeouts int) time.Duration {
	mean := cmp.Or(r.mean, timeoutMargin)
	return min((mean+max(4*r.deviation, timeoutMargin))<<min(timeouts, 8), maxTimeout)
}
