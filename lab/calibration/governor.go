package calibration

import (
	"cmp"
	"math"
	"time"
)

// These constants model how package governor sets a link's rate, leaving out its probes and its noise.
const (
	// A volunteer's uplink starts at firstPoliteBytesPerS, a server's at firstGreedyBytesPerS, and any downlink at firstDownBytesPerS.
	firstPoliteBytesPerS = 10e6 / 8
	firstGreedyBytesPerS = 30e6 / 8
	firstDownBytesPerS   = 50e6 / 8

	// The rate may lead what the link has lately carried by minHeadroom, and by maxHeadroom more
	// once the link has been used for calmTime without a queue.
	minHeadroom = 0.04
	maxHeadroom = 0.75
	calmTime    = 1200 * time.Millisecond

	// While a queue stands, the rate falls towards what the link carries, by at most e-fold in each cutTime.
	cutTime = 110 * time.Millisecond

	// The rate grows by at most e-fold in each climbTime, as measured with a round trip of 60 ms.
	climbTime = 280 * time.Millisecond

	// A queue is noticed once it has stood for noticeTime. A rate that is still climbing towards
	// an unknown capacity overshoots it, until the queue has stood for overshootTime.
	noticeTime    = 50 * time.Millisecond
	overshootTime = 150 * time.Millisecond

	// outgrown is the multiple of its measured capacity that a link must carry for that measurement to be discarded.
	outgrown = 1.3

	// tick is the step of the real governor.
	tick = 25 * time.Millisecond
)

// Governor is a model of the rates that the product's governor finds for one direction of a link. Links without packets cannot run the
// real one. The model is told only what a node can observe: how many bytes passed, and whether they had to queue in its link.
// It paces nothing.
type Governor struct {
	// BytesPerS is the rate that the governor allows.
	BytesPerS float64
	// CapacityBytesPerS is the rate at which the link has been seen to queue, or zero if it has not.
	CapacityBytesPerS float64
	// CarriedBytesPerS is the rate at which bytes were passing, as of the last span in which any did.
	CarriedBytesPerS float64

	queuedFor time.Duration
	// calm grows from 0, just after the link last queued, to 1. The higher it is, the faster the rate may rise.
	calm      float64
	steppedAt time.Duration

	// heldBytes have crossed the link already, but the real governor would still be pacing them. They crossed at linkBytesPerS.
	heldBytes, linkBytesPerS float64

	// step is the span that was last observed.
	step interval
}

// interval is a span of time, with what remains after it of each quantity that decays. Most spans are alike, so that is worked out once.
type interval struct {
	span    time.Duration
	seconds float64
	// load, cut and climb are what remains with the time constants LoadSpan, cutTime and climbTime.
	load, cut, climb float64
}

func newInterval(span time.Duration) interval {
	return interval{span, span.Seconds(), remaining(span, LoadSpan), remaining(span, cutTime), remaining(span, climbTime)}
}

// NewDownGovernor returns the model for a downlink that has carried nothing yet.
func NewDownGovernor() Governor { return Governor{BytesPerS: firstDownBytesPerS, calm: 1} }

// NewUpGovernor returns the model for an uplink that has carried nothing yet.
func NewUpGovernor(server bool) Governor {
	if server {
		return Governor{BytesPerS: firstGreedyBytesPerS, calm: 1}
	}
	return Governor{BytesPerS: firstPoliteBytesPerS, calm: 1}
}

// Observe takes the bytes that passed in the span that ends now, and whether the link was full.
// It need not be called for spans in which nothing passed.
func (g *Governor) Observe(now, span time.Duration, bytes float64, full bool) {
	if idle := now - span - g.steppedAt; idle > 0 {
		g.rest(idle)
	}
	g.steppedAt = now
	if g.step.span != span {
		g.step = newInterval(span)
	}

	// The real governor would have let no more than its rate into the link, and so would have learnt no faster.
	bytesPerS := bytes / g.step.seconds
	g.heldBytes += bytes
	g.linkBytesPerS = bytesPerS
	g.carry(&g.step)

	if overran := full && bytesPerS <= g.BytesPerS*1.01; !overran {
		g.queuedFor = 0
		g.grow(&g.step)
		return
	}
	g.heldBytes = 0
	g.queuedFor += span
	switch {
	case g.CapacityBytesPerS == 0 && g.queuedFor < overshootTime:
		g.grow(&g.step)
	case g.queuedFor >= noticeTime:
		g.BytesPerS = max(bytesPerS, g.BytesPerS*g.step.cut)
		g.CapacityBytesPerS = bytesPerS + (cmp.Or(g.CapacityBytesPerS, bytesPerS)-bytesPerS)*g.step.cut
		g.calm *= g.step.cut
	}
}

// rest passes a time in which the link carried nothing. The real governor would have spent it on the bytes that it had held back.
func (g *Governor) rest(idle time.Duration) {
	if idle >= tick && g.heldBytes > 0 {
		for step := newInterval(tick); idle >= tick && g.heldBytes > 0; idle -= tick {
			g.carry(&step)
			g.grow(&step)
		}
	}
	g.CarriedBytesPerS *= remaining(idle, LoadSpan)
	g.queuedFor = 0
}

// carry lets through as many of the held bytes as the governor and the link allow in a span.
func (g *Governor) carry(step *interval) {
	bytes := min(g.heldBytes, min(g.BytesPerS, g.linkBytesPerS)*step.seconds)
	g.heldBytes -= bytes
	bytesPerS := bytes / step.seconds
	g.CarriedBytesPerS = bytesPerS + (g.CarriedBytesPerS-bytesPerS)*step.load
}

// grow raises the rate after a span in which no queue was noticed.
func (g *Governor) grow(step *interval) {
	if inUse := g.CarriedBytesPerS > g.BytesPerS/2; inUse {
		g.calm = min(1, g.calm+step.seconds/calmTime.Seconds())
	}
	wanted := g.CarriedBytesPerS * (1 + minHeadroom + maxHeadroom*g.calm*g.calm)
	// The real governor hears of each rise only a round trip and a measurement later, which bounds how fast it climbs.
	g.BytesPerS = max(g.BytesPerS, min(wanted, g.BytesPerS/step.climb))
	if g.CarriedBytesPerS > outgrown*g.CapacityBytesPerS {
		g.CapacityBytesPerS = 0
	}
}

// remaining returns how much is left after some time of a quantity that falls e-fold in each memory.
func remaining(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}
