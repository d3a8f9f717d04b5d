package governor

import "time"

const (
	// The least round trip is forgotten after one or two baseMemory, in case the route has changed.
	baseMemory = 3 * time.Minute

	// A round trip that is well above the least, and stays within steadyBand for steadyTime,
	// is a new route: no queue stands so still.
	steadyBand = 4 * time.Millisecond
	steadyTime = 6 * time.Second
	newRoute   = 30 * time.Millisecond

	longestRoundTrip = 5 * time.Second
)

// A delayMeter finds how long probes to one peer wait in queues, in each direction.
//
// The two waits add up to the round trip less the least one seen, which needs only our
// own clock. The peer's clock says how to divide that sum. Its offset from ours is
// adjusted whenever either wait would come out negative. So a clock that drifts, jumps
// or lies can move delay from one direction to the other, and cannot invent any.
type delayMeter struct {
	known  bool
	offset time.Duration // the peer's reading less ours, for a probe that does not wait on its way out
	base   baseRoundTrip
}

// measure takes a probe's three times, of which the second is by the peer's clock.
func (d *delayMeter) measure(sent, reflected, now time.Duration) (out, back time.Duration, ok bool) {
	if sent > now || sent < now-longestRoundTrip {
		return 0, 0, false
	}
	roundTrip := now - sent
	if !d.known {
		d.known = true
		d.offset = reflected - sent
	}
	waited := roundTrip - d.base.update(now, roundTrip)
	out = clamp(reflected-sent-d.offset, 0, waited)
	d.offset = reflected - sent - out
	return out, waited - out, true
}

// A baseRoundTrip is the round trip to one peer through empty queues.
type baseRoundTrip struct {
	known       bool
	least       time.Duration // of the round trips since leastSince
	leastBefore time.Duration // of those in the baseMemory before that
	leastSince  time.Duration

	low, high   time.Duration // of the round trips since steadySince
	steadySince time.Duration
}

// update takes a new round trip, and returns the base.
func (b *baseRoundTrip) update(now, roundTrip time.Duration) time.Duration {
	if !b.known {
		*b = baseRoundTrip{known: true, least: roundTrip, leastBefore: roundTrip, leastSince: now}
	}
	if now-b.leastSince > baseMemory {
		b.leastBefore = b.least
		b.least = roundTrip
		b.leastSince = now
	}
	b.least = min(b.least, roundTrip)

	b.low = min(b.low, roundTrip)
	b.high = max(b.high, roundTrip)
	switch {
	case b.high-b.low > steadyBand:
		b.low = roundTrip
		b.high = roundTrip
		b.steadySince = now
	case now-b.steadySince > steadyTime && b.low > min(b.least, b.leastBefore)+newRoute:
		b.least = b.low
		b.leastBefore = b.low
	}
	return min(b.least, b.leastBefore)
}
