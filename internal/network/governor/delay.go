package governor

import "time"

const (
	// baseMemory is how long the shortest round trip is remembered, in case the route
	// changes. It is forgotten after one to two such periods.
	baseMemory = 3 * time.Minute

	// A round trip that exceeds the shortest by newRoute, and stays within steadyBand for
	// steadyTime, is taken for a route change, because no queue is so steady.
	steadyBand = 4 * time.Millisecond
	steadyTime = 6 * time.Second
	newRoute   = 30 * time.Millisecond

	longestRoundTrip = 5 * time.Second
)

// A delayMeter finds how long probes to one peer wait in queues, in each direction.
//
// The two waits add up to the round trip less the shortest one seen, which needs only our own clock. The peer's clock
// says how to divide that sum. Its offset from ours is adjusted whenever either wait would come out negative. So a clock
// that drifts, jumps or lies can move delay from one direction to the other, and cannot invent any.
type delayMeter struct {
	known bool
	// since is when the peer first replied.
	since time.Duration
	// offset is the peer's timestamp minus ours, for a probe that meets no queue on its way to the peer.
	offset time.Duration
	base   baseRoundTrip
}

// measure returns a probe's queueing delay in each direction, given when it was sent, when
// the peer answered it (by the peer's clock) and the time now.
func (d *delayMeter) measure(sent, reflected, now time.Duration) (out, back time.Duration, ok bool) {
	if sent > now || sent < now-longestRoundTrip {
		return 0, 0, false
	}
	roundTrip := now - sent
	if !d.known {
		d.known = true
		d.since = now
		d.offset = reflected - sent
	}
	waited := roundTrip - d.base.update(now, roundTrip)
	out = clamp(reflected-sent-d.offset, 0, waited)
	d.offset = reflected - sent - out
	return out, waited - out, true
}

// A baseRoundTrip is the round trip to one peer through empty queues.
type baseRoundTrip struct {
	known bool
	// min is the shortest round trip since minSince.
	min time.Duration
	// minBefore is the shortest round trip in the baseMemory before minSince.
	minBefore time.Duration
	minSince  time.Duration

	// low and high are the shortest and the longest round trips since the round trip last became steady, at steadySince.
	low, high   time.Duration
	steadySince time.Duration
	// nextSmallStep is when a route that is longer by less than newRoute may next be accepted.
	nextSmallStep time.Duration
}

// acceptSmallStep takes a steady round trip for the base, however little it exceeds that. The caller has been slowing down for
// steadyTime to no effect, so the delay is not its own queue. It may be that of another node behind the same router, and the
// two would then outbid each other. So this happens no more often than the base is forgotten anyway.
func (b *baseRoundTrip) acceptSmallStep(now time.Duration) {
	isSteady := b.known && now-b.steadySince > steadyTime
	if isSteady && now >= b.nextSmallStep && b.low > min(b.min, b.minBefore)+steadyBand {
		b.min = b.low
		b.minBefore = b.low
		b.nextSmallStep = now + baseMemory
	}
}

// update records a new round trip, and returns the estimate of the round trip through empty queues.
func (b *baseRoundTrip) update(now, roundTrip time.Duration) time.Duration {
	if !b.known {
		*b = baseRoundTrip{known: true, min: roundTrip, minBefore: roundTrip, minSince: now}
	}
	if now-b.minSince > baseMemory {
		b.minBefore = b.min
		b.min = roundTrip
		b.minSince = now
	}
	b.min = min(b.min, roundTrip)

	b.low = min(b.low, roundTrip)
	b.high = max(b.high, roundTrip)
	switch {
	case b.high-b.low > steadyBand:
		b.low = roundTrip
		b.high = roundTrip
		b.steadySince = now
	case now-b.steadySince > steadyTime && b.low > min(b.min, b.minBefore)+newRoute:
		b.min = b.low
		b.minBefore = b.low
	}
	return min(b.min, b.minBefore)
}
