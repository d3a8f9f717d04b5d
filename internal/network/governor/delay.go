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

	least, leastBefore time.Duration // round trips, in this baseMemory and the last
	leastSince         time.Duration

	low, high   time.Duration // round trips since steadySince
	steadySince time.Duration
}

// measure takes a probe's three times, of which the second is by the peer's clock.
func (d *delayMeter) measure(sent, reflected, now time.Duration) (out, back time.Duration, ok bool) {
	if sent > now || sent < now-longestRoundTrip {
		return 0, 0, false
	}
	roundTrip := now - sent
	if !d.known {
		*d = delayMeter{known: true, offset: reflected - sent, least: roundTrip, leastBefore: roundTrip, leastSince: now}
	}
	waited := roundTrip - d.base(now, roundTrip)
	out = clamp(reflected-sent-d.offset, 0, waited)
	d.offset = reflected - sent - out
	return out, waited - out, true
}

// base returns the round trip through empty queues.
func (d *delayMeter) base(now, roundTrip time.Duration) time.Duration {
	if now-d.leastSince > baseMemory {
		d.least, d.leastBefore, d.leastSince = roundTrip, d.least, now
	}
	d.least = min(d.least, roundTrip)

	d.low, d.high = min(d.low, roundTrip), max(d.high, roundTrip)
	switch {
	case d.high-d.low > steadyBand:
		d.low, d.high, d.steadySince = roundTrip, roundTrip, now
	case now-d.steadySince > steadyTime && d.low > min(d.least, d.leastBefore)+newRoute:
		d.least, d.leastBefore = d.low, d.low
	}
	return min(d.least, d.leastBefore)
}
