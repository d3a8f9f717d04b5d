package governor

import "time"

// A controller steers by rates that are averaged over rateSpan, and so takes a second to climb from its first rate to that
// of a fast link. But on such a link, one tick holds enough packets to measure a rate. So until a link first saturates, and
// while it shows no queue, it may carry maxHeadroom more than it has delivered in the last tick. The controller's own
// rate is left alone, and applies again at the first sign of a queue. journal/fast-links.md has the measurements.
const (
	// minStartupRate is the bytes a second above which one tick's count is trusted.
	minStartupRate = 40 * mbit
	// startupQueue is the queueing delay at which a link may be about to saturate.
	startupQueue = 2 * time.Millisecond
)

// startupRates returns the rate that the last tick justifies for the uplink, and for the downlink.
// Either may be zero.
func (g *Governor) startupRates(now time.Duration, ups, downs []reading) (up, down float64) {
	var acknowledged, received float64
	for _, p := range g.peers {
		acknowledged += p.acks.delivered.latest
		if p.in.busy() {
			received += min(p.in.latest, p.told)
		}
	}
	if len(ups) > 0 && !g.upLoss.heavy(now) {
		up = g.up.startupRate(now, min(acknowledged, g.upRate()))
	}
	if len(downs) > 0 && !g.downLoss.heavy(now) {
		down = g.down.startupRate(now, received)
	}
	return up, down
}

func (c *controller) startupRate(now time.Duration, delivered float64) float64 {
	mayBeFull := c.fullAt > 0 || c.queue > startupQueue || c.shallow.known(now)
	if mayBeFull || delivered < minStartupRate {
		return 0
	}
	return delivered * (1 + maxHeadroom)
}

// upRate returns the bytes a second that all connections together may send.
func (g *Governor) upRate() float64 { return g.lessOverhead(max(g.up.rate, g.startupUp)) }

// lessOverhead returns what is left of an uplink's rate for writes.
func (g *Governor) lessOverhead(rate float64) float64 {
	return max(rate-g.overhead.rate, min(rate, g.up.minRate))
}
