//go:build linux

package virtual

import (
	"math"
	"time"
)

// These are the constants of RFC 9438, and of Linux's slow start.
const (
	cubicC    = 0.4
	cubicBeta = 0.7
	// renoAlpha is the segments a round trip by which the window must grow to keep up with Reno.
	renoAlpha = 3 * (1 - cubicBeta) / (1 + cubicBeta)

	initialSegments = 10
	// Slow start ends once the window has hystartSegments, and hystartSamples round trips in a row have shown a queue.
	hystartSegments = 16
	hystartSamples  = 8
)

// cubic is TCP's congestion window.
type cubic struct {
	segments, threshold float64
	// peak is the window before it was last cut, and reno what Reno's would be now.
	peak, reno float64
	// epoch is when the window began to grow again, or zero. It is back at its peak after recoveryS.
	epoch     time.Duration
	recoveryS float64

	minRoundTrip  time.Duration
	queuedSamples int
}

func newCubic() cubic {
	return cubic{segments: initialSegments, threshold: math.Inf(1), minRoundTrip: never}
}

func (c *cubic) isStarting() bool { return c.segments < c.threshold }

func (c *cubic) sampleRoundTrip(sample time.Duration) {
	c.minRoundTrip = min(c.minRoundTrip, sample)
	c.queuedSamples++
	if tolerance := min(max(c.minRoundTrip/8, 4*time.Millisecond), 16*time.Millisecond); sample < c.minRoundTrip+tolerance {
		c.queuedSamples = 0
	}
	if c.isStarting() && c.segments >= hystartSegments && c.queuedSamples >= hystartSamples {
		c.threshold = c.segments
	}
}

// grow is called with the segments that an acknowledgement shows to have arrived.
func (c *cubic) grow(delivered int, now time.Duration) {
	if c.isStarting() {
		c.segments = min(c.segments+float64(delivered), c.threshold)
		return
	}
	if c.epoch == 0 {
		c.epoch = now
		c.peak = max(c.peak, c.segments)
		c.recoveryS = math.Cbrt((c.peak - c.segments) / cubicC)
		c.reno = c.segments
	}
	share := float64(delivered) / c.segments
	c.reno += renoAlpha * share
	target := c.peak + cubicC*math.Pow((now-c.epoch+min(c.minRoundTrip, time.Second)).Seconds()-c.recoveryS, 3)
	c.segments = max(c.reno, c.segments+share*min(max(target-c.segments, 0), c.segments/2))
}

// cut is called once for each window in which a segment was lost.
func (c *cubic) cut() {
	if c.segments < c.peak { // Another flow has joined, and this one makes room for it sooner.
		c.peak = c.segments * (1 + cubicBeta) / 2
	} else {
		c.peak = c.segments
	}
	c.threshold = max(2, c.segments*cubicBeta)
	c.segments = c.threshold
	c.epoch = 0
}

// collapse is called at a timeout.
func (c *cubic) collapse(isFirst bool) {
	if isFirst {
		c.cut()
	}
	c.peak = 0
	c.segments = 1
}

// restart halves the window for each timeout's length that the connection has been idle.
func (c *cubic) restart(halvings int) {
	c.threshold = max(c.threshold, c.segments*3/4)
	c.segments = max(math.Ldexp(c.segments, -halvings), min(c.segments, initialSegments))
	c.epoch = 0
}
