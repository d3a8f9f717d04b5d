package lean

import "time"

// Loss is recovered from as in TCP with selective acknowledgements, and congestion is met as in Reno.
const (
	firstCongestionWindow = 10 // segments
	leastCongestionWindow = 2

	// A segment is lost once one that was sent this much later has arrived.
	reorderLimit = 3

	// A sender that hears nothing waits at least timeoutMargin longer than a round trip. The
	// wait doubles each time, up to longestTimeout.
	timeoutMargin  = ackDelay + 200*time.Millisecond
	longestTimeout = 4 * time.Second
)

// roundTrip estimates a link's round trip, as in RFC 6298.
type roundTrip struct{ mean, deviation time.Duration }

func (r *roundTrip) note(sample time.Duration) {
	r.deviation += ((sample - r.mean).Abs() - r.deviation) / 4
	r.mean += (sample - r.mean) / 8
}

func (r *roundTrip) timeout() time.Duration { return r.mean + max(4*r.deviation, timeoutMargin) }

// A sender decides which of a stream's segments to send. It does no I/O.
type sender struct {
	queue []segment // from the first that is not acknowledged
	first uint32    // the number of that one
	limit uint32    // the first that the receiver has no room for

	sends    uint64 // so far, counting repeats
	inFlight int
	due      time.Time // when those in flight are given up; zero if there are none
	timeouts int       // since a round trip was last measured

	congestionWindow float64
	recovering       uint64 // the send that was latest when the window last shrank; zero in slow start
}

type segment struct {
	data     []byte
	state    segmentState
	repeated bool
	send     uint64 // its latest
	sentAt   time.Time
}

type segmentState uint8

const (
	waiting segmentState = iota
	inFlight
	arrived
)

// push queues a segment.
func (s *sender) push(data []byte) {
	if len(s.queue) == 0 { // what was learnt of the path may be stale
		s.congestionWindow, s.recovering = firstCongestionWindow, 0
	}
	s.queue = append(s.queue, segment{data: data})
}

func (s *sender) full() bool { return len(s.queue) >= window }

// next returns a segment to send now, if there is one. The first may go although the
// receiver has no room for it, so that a lost report of new room does not stop the stream.
func (s *sender) next(now time.Time, rt *roundTrip) (seq uint32, data []byte, ok bool) {
	if s.inFlight >= int(s.congestionWindow) {
		return 0, nil, false
	}
	for i := range s.queue {
		seg, seq := &s.queue[i], s.first+uint32(i)
		if i > 0 && seq >= s.limit {
			break
		}
		if seg.state != waiting {
			continue
		}
		s.sends++
		s.inFlight++
		*seg = segment{data: seg.data, state: inFlight, repeated: seg.send > 0, send: s.sends, sentAt: now}
		if s.due.IsZero() {
			s.due = now.Add(s.timeout(rt))
		}
		return seq, seg.data, true
	}
	return 0, nil, false
}

func (s *sender) timeout(rt *roundTrip) time.Duration {
	return min(rt.timeout()<<min(s.timeouts, 8), longestTimeout)
}

// acknowledge takes the receiver's word for what has arrived.
func (s *sender) acknowledge(a *ack, now time.Time, rt *roundTrip) {
	s.limit = max(s.limit, a.limit)
	var latest segment // the last sent of those that are newly acknowledged
	for i := range s.queue {
		seg := &s.queue[i]
		if seg.state == arrived || seg.send == 0 || !a.covers(s.first+uint32(i)) {
			continue
		}
		if seg.send > latest.send {
			latest = *seg
		}
		s.land(seg, arrived)
		s.grow()
	}
	if latest.send == 0 {
		return
	}
	if !latest.repeated { // or else it is not known which send is answered, and the timeout may be too short (Karn)
		rt.note(now.Sub(latest.sentAt))
		s.timeouts = 0
	}
	for i := range s.queue {
		if seg := &s.queue[i]; seg.state == inFlight && seg.send+reorderLimit <= latest.send {
			s.lose(seg)
		}
	}
	for len(s.queue) > 0 && s.queue[0].state == arrived {
		s.queue[0] = segment{}
		s.queue, s.first = s.queue[1:], s.first+1
	}
	if len(s.queue) == 0 {
		s.queue = nil // an idle stream keeps no buffer
	}
	s.due = time.Time{}
	if s.inFlight > 0 {
		s.due = now.Add(s.timeout(rt))
	}
}

// expire gives up on all that are in flight, if nothing has been acknowledged for too long.
func (s *sender) expire(now time.Time) {
	if !passed(s.due, now) {
		return
	}
	for i := range s.queue {
		if seg := &s.queue[i]; seg.state == inFlight {
			s.land(seg, waiting)
		}
	}
	s.timeouts++
	s.due, s.congestionWindow, s.recovering = time.Time{}, leastCongestionWindow, 0
}

func (s *sender) land(seg *segment, state segmentState) {
	if seg.state == inFlight {
		s.inFlight--
	}
	seg.state = state
}

func (s *sender) grow() {
	step := 1.0
	if s.recovering > 0 {
		step /= s.congestionWindow
	}
	s.congestionWindow = min(s.congestionWindow+step, window)
}

// lose has a segment sent again. The window shrinks once for all that were in flight together.
func (s *sender) lose(seg *segment) {
	const kept = 0.7 // as in CUBIC
	s.land(seg, waiting)
	if seg.send > s.recovering {
		s.congestionWindow, s.recovering = max(kept*s.congestionWindow, leastCongestionWindow), s.sends
	}
}
