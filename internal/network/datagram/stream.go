package datagram

import (
	"cmp"
	"slices"
	"time"
)

// Loss is recovered from as in TCP. The types in this file do no I/O.
const (
	// firstWindowBytes may be sent before any acknowledgement. It holds the answer to most lookups.
	firstWindowBytes = 16 << 10

	// timeoutMargin is the least that a sender waits beyond a round trip.
	timeoutMargin = 200 * time.Millisecond
	// maxTimeout keeps the repeats to a silent tracker fewer than the requests to a busy one that answers.
	maxTimeout = 2500 * time.Millisecond
)

// A sender decides which of a stream's bytes to send.
type sender struct {
	segmentBytes, maxWindowBytes int

	// queue holds the bytes from acked on.
	queue []byte
	acked uint64
	next  uint64

	windowBytes int
	// congested means that a gap has been reported since the window last began afresh.
	congested bool
	// resendFirst means that the segment at acked is to be sent again.
	resendFirst bool
}

func (s *sender) end() uint64 { return s.acked + uint64(len(s.queue)) }

func (s *sender) write(b []byte) {
	if len(s.queue) == 0 { // what was learnt of the path may be stale
		s.windowBytes = firstWindowBytes
		s.congested = false
	}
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

// ready reports whether take has more to give.
func (s *sender) ready() bool {
	return s.resendFirst || (s.next < s.end() && int(s.next-s.acked) < s.windowBytes)
}

// windowLimited reports whether some bytes will have to wait for an acknowledgement.
func (s *sender) windowLimited() bool { return len(s.queue) > s.windowBytes }

// acknowledge takes the receiver's word for what has arrived, and reports whether that is news.
func (s *sender) acknowledge(ack uint64) bool {
	if ack <= s.acked || ack > s.end() {
		return false
	}
	growth := int(ack - s.acked)
	s.queue = s.queue[growth:]
	if len(s.queue) == 0 {
		s.queue = nil // an idle session keeps no buffer
	}
	s.acked = ack
	s.next = max(s.next, ack)
	s.resendFirst = false
	if s.congested {
		growth /= 8
	}
	s.windowBytes = min(s.windowBytes+growth, s.maxWindowBytes)
	return true
}

// fillGap has the first segment that is not acknowledged sent again, and shrinks the window as CUBIC does.
func (s *sender) fillGap() {
	if len(s.queue) > 0 {
		s.resendFirst = true
		s.congested = true
		s.windowBytes = max(s.windowBytes*7/10, s.segmentBytes)
	}
}

// rewind takes all that is in flight for lost. Only one segment follows, so a request that asks for this gains little.
func (s *sender) rewind() {
	s.next = s.acked
	s.windowBytes = s.segmentBytes
	s.congested = false
	s.resendFirst = false
}

// A receiver puts a stream's bytes in order.
type receiver struct {
	maxBufferBytes int

	// unread holds the bytes that end at received.
	unread   []byte
	received uint64
	// early holds the pieces beyond received, in order.
	early []piece
	// written is the most that the sender has said that it has written.
	written uint64
	// gapReported means that the sender has been told of the gap at received.
	gapReported bool
}

type piece struct {
	offset uint64
	data   []byte
}

// add takes a segment, and reports whether the stream has grown. A segment that there is no room for is dropped.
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
	if r.gapReported || (offset <= r.received && len(r.early) == 0) {
		return false
	}
	r.gapReported = true
	return true
}

func (r *receiver) consume(n int) {
	r.unread = r.unread[n:]
	if len(r.unread) == 0 {
		r.unread = nil // an idle session keeps no buffer
	}
}

// roundTrip estimates a session's round trip, as in RFC 6298. It times one packet at a time.
type roundTrip struct {
	mean, deviation time.Duration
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

func (r *roundTrip) noteEcho(echo uint64, now time.Time) {
	if r.timed == 0 || echo < r.timed {
		return
	}
	switch sample := now.Sub(r.sentAt); {
	case echo > r.timed: // the packet or its answer was lost
	case r.mean == 0:
		r.mean = sample
		r.deviation = sample / 2
	default:
		r.deviation += ((sample - r.mean).Abs() - r.deviation) / 4
		r.mean += (sample - r.mean) / 8
	}
	r.timed = 0
}

// timeout returns how long to wait for an answer, after so many waits in vain.
func (r *roundTrip) timeout(timeouts int) time.Duration {
	mean := cmp.Or(r.mean, timeoutMargin)
	return min((mean+max(4*r.deviation, timeoutMargin))<<min(timeouts, 8), maxTimeout)
}
