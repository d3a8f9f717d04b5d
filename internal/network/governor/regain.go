package governor

import (
	"math"
	"time"
)

// A queue at the peers can pass for one in this node's link, and so lower its capacity. Only a full load raises that again. But
// the scheduler asks for less, and is asked for less, because of that very capacity. So one that goes untested is forgotten.
const (
	// usualMemory is how long a link must be full at a lower capacity for that to become its usual one.
	usualMemory = 8 * time.Second
	// regainAfter is how long a link must be without a queue before it returns to its usual capacity.
	regainAfter = 500 * time.Millisecond
	// lightShare is the share of a capacity below which a load does not test it.
	lightShare = 0.75
)

// regain follows the link's usual capacity at each tick, and returns to that while the link is lightly used and has no queue.
func (c *controller) regain(now time.Duration) {
	if c.queue-c.rivals.queue > c.target {
		c.queuedAt = now
	}
	isQuiet := now-c.queuedAt > regainAfter && !c.shallow.known(now)
	switch {
	case c.capacity >= c.usual:
		c.usual = min(c.capacity, max(c.usual, c.line.peak))
	case c.rateOver(regainAfter, now) > lightShare*c.capacity:
		c.usual *= math.Pow(c.capacity/c.usual, TickEvery.Seconds()/usualMemory.Seconds())
	case isQuiet && c.capacity < lightShare*c.usual:
		c.capacity = min(c.capacity*recovery, c.usual)
		c.fullAt = c.capacity
		c.regained = true
	}
}

// noteRealLimit records heavy loss, or a long queue that stands. If that follows a return to the usual capacity, the link has
// really become slower, and is not flooded again.
func (c *controller) noteRealLimit() {
	if c.regained {
		c.regained = false
		c.usual = 0
	}
}

// isLight reports whether a downlink delivers so much less than it can that a brief queue is hardly its own.
func (c *controller) isLight(drain float64) bool {
	return drain < lightShare*min(c.capacity, c.line.burstPeak)
}
