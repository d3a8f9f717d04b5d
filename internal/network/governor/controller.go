package governor

import (
	"slices"
	"time"
)

const mbit = 1e6 / 8 // bytes a second

// A policy is the settings of one controller.
type policy struct {
	target               time.Duration // the queue to keep
	firstRate, leastRate float64

	// competes is set if a queue that others keep is accepted. Otherwise it drives the rate down to the least.
	competes bool
}

const firstDownRate = 50 * mbit

func uplinkPolicy(m Manner) policy {
	if m == Greedy {
		return policy{target: 25 * time.Millisecond, firstRate: 30 * mbit, leastRate: 1 * mbit, competes: true}
	}
	return policy{target: 10 * time.Millisecond, firstRate: 10 * mbit, leastRate: 0.6 * mbit}
}

// A downlink always competes, because its owner may be waiting for a reply.
func downlinkPolicy(m Manner) policy {
	if m == Greedy {
		return policy{target: 40 * time.Millisecond, firstRate: firstDownRate, leastRate: 1 * mbit, competes: true}
	}
	return policy{target: 12 * time.Millisecond, firstRate: firstDownRate, leastRate: 1 * mbit, competes: true}
}

const (
	// The queue is to reach its target in twice the time that it takes to see a change, or in leastSettleTime.
	leastSettleTime = 300 * time.Millisecond
	// rateSpan is the time over which a rate is measured.
	rateSpan = 100 * time.Millisecond

	// In one tick the rate falls to no less than steepestCut, and climbs back to a known capacity by recovery.
	steepestCut = 0.8
	recovery    = 1.15

	// The rate may lead what the link has carried by mostHeadroom, once no queue has been seen for fullCalm.
	mostHeadroom = 0.75
	fullCalm     = 1200 * time.Millisecond

	longestPause = 200 * time.Millisecond
)

// A controller steers one direction of the node's link.
//
// While a queue stands, what leaves it is what the link has for us. The controller allows
// that rate, plus or minus what brings the queue to its target. While none stands, the
// longer that lasts, the further it lets the rate lead what the link has carried.
type controller struct {
	policy
	rate      float64       // bytes a second
	capacity  float64       // the rate that the link has lately been seen to bear
	fullAt    float64       // the capacity when the link was last full
	queue     time.Duration // the latest reading
	calm      time.Duration // of use without a queue
	congested time.Duration // since the queue was last within the target

	consensus consensus
	shallow   shallowBuffer
	rivals    rivalQueue

	totals   []total   // of the last second or so
	readings []reading // likewise, in order of time
}

// A total is the bytes that had been carried by some time.
type total struct {
	at    time.Duration
	bytes int64
}

const historyTicks = 48

func newController(p policy) controller {
	return controller{policy: p, rate: p.firstRate, capacity: p.firstRate, calm: fullCalm, totals: []total{{}}}
}

// steer sets the rate from the queue, and from the rate at which our bytes were leaving it.
func (c *controller) steer(now time.Duration, r reading, drain float64) {
	c.queue = r.queue
	c.note(r)
	if c.congested > longestPause && c.isDeep(r.queue) {
		c.shallow = shallowBuffer{} // it was a deep one's loss, reported before its queue was
	}
	if !c.shallow.known(now) {
		c.aimAt(c.target, now, r, drain)
		return
	}
	if !c.competes {
		c.shallow.watch(now, r, c.rate, drain)
	}
	c.aimAt(c.shallow.target, now, r, drain)
	c.rate = clamp(c.rate, c.leastRate, c.shallow.ceiling(now))
}

func (c *controller) aimAt(target, now time.Duration, r reading, drain float64) {
	if c.competes && c.rivals.watch(now, r.queue, target, drain, c.rate <= c.leastRate) {
		c.calm = fullCalm
	}
	queue := r.queue - c.rivals.queue
	settle := max(leastSettleTime, 2*(r.roundTrip+rateSpan))
	wanted := drain * (1 + (target-queue).Seconds()/settle.Seconds())
	inUse := drain > c.rate/2

	if queue > target {
		c.congested += TickEvery
		c.calm = c.calm * 3 / 4
		if inUse {
			c.capacity += (drain - c.capacity) * TickEvery.Seconds() / c.capacityMemory(now).Seconds()
			c.fullAt = c.capacity
		}
		c.rate = max(wanted, c.rate*steepestCut, c.leastRate)
		return
	}

	c.congested = 0
	if queue < target/2 {
		if inUse {
			c.calm = min(c.calm+TickEvery*leastSettleTime/settle, fullCalm)
		}
		c.rate = max(c.rate, min(c.rate*recovery, c.capacity))
	}
	c.capacity = max(c.capacity, min(drain, c.rate))
	calm := c.calm.Seconds() / fullCalm.Seconds()
	room := min(1, 1.5*(target-queue).Seconds()/target.Seconds())
	c.rate = max(c.rate, wanted+drain*mostHeadroom*calm*calm*room)
}

// measuredCapacity returns the link's capacity, or zero if the link has not been full at anything like that rate.
func (c *controller) measuredCapacity() float64 {
	const outgrown = 1.3
	if c.capacity > outgrown*c.fullAt {
		return 0
	}
	return c.capacity
}

// capacityMemory returns how slowly congestion is to change what we believe of the link.
// A short spell may only be Wi-Fi or a busy processor pausing, which says nothing of its rate.
func (c *controller) capacityMemory(now time.Duration) time.Duration {
	if c.congested < longestPause && !c.shallow.known(now) {
		return 2 * time.Second
	}
	return 300 * time.Millisecond
}

// carried notes the bytes since the last tick.
func (c *controller) carried(now time.Duration, bytes int) {
	c.totals = appendRecent(c.totals, total{now, c.totals[len(c.totals)-1].bytes + int64(bytes)})
}

// note keeps a reading, unless it is older than the last.
func (c *controller) note(r reading) {
	if len(c.readings) == 0 || r.at > c.readings[len(c.readings)-1].at {
		c.readings = appendRecent(c.readings, r)
	}
}

func appendRecent[T any](history []T, v T) []T {
	if len(history) == historyTicks {
		history = slices.Delete(history, 0, 1)
	}
	return append(history, v)
}

// rateUpTo returns the rate of the bytes that were counted just before a time. For a
// downlink, where they are counted after the queue, that is the rate at which it drains.
func (c *controller) rateUpTo(at time.Duration) float64 { return c.rateOver(rateSpan, at) }

func (c *controller) rateOver(span, upTo time.Duration) float64 {
	return (c.bytesBy(upTo) - c.bytesBy(upTo-span)) / span.Seconds()
}

// drainBefore is for an uplink, where bytes are counted before the queue. Those that were
// sent between two probes left the queue between them too.
func (c *controller) drainBefore(r reading) float64 {
	earlier := reading{queue: r.queue, at: r.at - rateSpan}
	for _, old := range c.readings {
		if old.at <= r.at-rateSpan && old.at > r.at-3*rateSpan {
			earlier = old
		}
	}
	span := r.at - earlier.at
	took := max(span+r.queue-earlier.queue, span/4)
	return (c.bytesBy(r.at) - c.bytesBy(earlier.at)) / took.Seconds()
}

func (c *controller) bytesBy(at time.Duration) float64 {
	i := slices.IndexFunc(c.totals, func(t total) bool { return t.at > at })
	switch i {
	case -1:
		return float64(c.totals[len(c.totals)-1].bytes)
	case 0:
		return float64(c.totals[0].bytes)
	}
	a, b := c.totals[i-1], c.totals[i]
	return float64(a.bytes) + float64(b.bytes-a.bytes)*(at-a.at).Seconds()/(b.at-a.at).Seconds()
}
