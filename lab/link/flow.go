//go:build linux

package link

import "time"

// flow is one direction of a connection, while it has segments under way.
type flow struct {
	flowID
	route route

	segments []transit
	// sent is how many of the segments have left the sender, and are in flight.
	sent int
	// queued is the link capacity, in bytes, that the unsent segments will take.
	queued float64

	// bytesPerS is the rate at which the flow sent in the last step.
	bytesPerS float64
	// blocked means that a Write is waiting for room in the flow's queue.
	blocked bool
	// waiting means that the flow is counted in node.waiting, for each node on its route.
	waiting bool
	// closing means that the writer has closed the connection, so no more segments will come.
	closing bool
	// free is the earliest time at which the flow can send its next byte.
	free time.Duration
}

type flowID struct {
	conn uint64
	from int32
}

// transit is a segment on its way.
type transit struct {
	size size
	end  int64
	// left is how many bytes of link capacity the segment still needs before it has been sent.
	left float64
	// at is when the segment was written or, once it has been sent, when it will arrive.
	at time.Duration
}

func (f *flow) add(p segment, cost float64) {
	if f.sent == len(f.segments) {
		f.free = max(f.free, p.at)
	}
	f.segments = append(f.segments, transit{size: p.size, end: p.end, left: cost, at: p.at})
	f.queued += cost
	f.blocked = f.blocked || p.blocked
	f.closing = f.closing || p.last
}

// send takes the given number of bytes off the queue. They leave at f.bytesPerS, and no later than now.
// Each segment that they complete arrives delay later.
func (f *flow) send(bytes float64, now, delay time.Duration) {
	const epsilon = 1e-3 // Rounding may leave this fraction of a byte unsent.
	f.queued -= bytes
	for ; f.sent < len(f.segments); f.sent++ {
		t := &f.segments[f.sent]
		if t.left > bytes+epsilon {
			t.left -= bytes
			f.free = now
			return
		}
		bytes -= t.left
		f.free = max(t.at, min(now, max(f.free, t.at)+transferTime(t.left, f.bytesPerS)))
		t.at = f.free + delay
	}
	f.queued = 0
}

// hold keeps the flow from sending or delivering anything before now.
func (f *flow) hold(now time.Duration) {
	f.bytesPerS = 0
	f.free = max(f.free, now)
	for i := range f.segments[:f.sent] {
		f.segments[i].at = max(f.segments[i].at, now)
	}
}

// arrivals counts the segments that have arrived by then.
func (f *flow) arrivals(then time.Duration) (n int) {
	for n < f.sent && f.segments[n].at <= then {
		n++
	}
	return n
}

// forget removes the first n segments.
func (f *flow) forget(n int) {
	f.segments = f.segments[:copy(f.segments, f.segments[n:])]
	f.sent -= n
}

// drop discards everything that the flow has queued or in flight.
func (f *flow) drop() {
	f.segments = f.segments[:0]
	f.sent = 0
	f.queued = 0
	f.blocked = false
	f.closing = false
}

// transferTime returns how long bytes take to send at bytesPerS, up to a limit of an hour.
func transferTime(bytes, bytesPerS float64) time.Duration {
	if bytes <= 0 {
		return 0
	}
	return time.Duration(min(bytes/bytesPerS, time.Hour.Seconds()) * float64(time.Second))
}
