package governor

import "time"

// A policy's figures suit a link of some Mbit/s. On a thinner one, its first rate floods the link, its lowest rate may be more
// than the link carries, a single packet takes longer than its target, and probes are a large part of the load. So all of these
// follow what the link has been seen to deliver. See journal/no-floor-above-the-link.md.
const (
	// lineSpan is the time over which a link's steady rate is measured. The thinnest link carries a few packets in it.
	lineSpan = time.Second

	// floorShare is the most that the lowest rate may be of what the link has delivered. The rest is left to the acknowledgements
	// of the node's own download, and to other people.
	floorShare = 0.25
	// minFloor is the lowest rate on any link, in bytes a second.
	minFloor = 0.024 * mbit

	// A link has become slower if it delivers less than refusedShare of what it is given, for refusedTime, behind a long queue.
	refusedShare = 0.8
	refusedTime  = 3 * lineSpan

	// overrunLoss is the share of lost packets that shows a thin link to be flooded, though its buffer is too small to show a queue.
	overrunLoss = 0.2
)

// A line measures what one direction of the link itself can deliver. A controller's capacity is only what other traffic leaves of that.
type line struct {
	offered, delivered byteHistory
	// peak is the highest rate at which weights have crossed the link for a lineSpan, in bytes a second. It is zero until one has passed.
	peak float64
	// burstPeak is the same for a rateSpan. It is known sooner, but bunched acknowledgements inflate it.
	burstPeak float64
	// tried means that the link has been given weights, so that what it has delivered says something of it.
	tried bool

	// spanBegan is when the present lineSpan began.
	spanBegan time.Duration
	// queuedSince is when a lineSpan last ended without a long queue.
	queuedSince time.Duration
}

// try notes that the link is being given weights.
func (l *line) try(now time.Duration) {
	if !l.tried {
		l.tried = true
		l.spanBegan = now
	}
}

// note takes the bytes that the link was given during one tick, and those that it delivered.
func (l *line) note(now time.Duration, offered, delivered int, longQueue bool) {
	l.delivered.count(now, delivered)
	l.burstPeak = max(l.burstPeak, l.delivered.rateUpTo(now))
	l.offered.count(now, offered)
	span := now - l.spanBegan
	if span < lineSpan || !l.tried {
		return
	}
	rate := max(l.delivered.rateOver(span, now), minFloor)
	l.peak = max(l.peak, rate)
	l.spanBegan = now
	if !longQueue {
		l.queuedSince = now
	}
	if now-l.queuedSince >= refusedTime {
		if lately := l.delivered.rateOver(refusedTime, now); lately < refusedShare*l.offered.rateOver(refusedTime, now) {
			l.peak = max(lately, minFloor)
			l.burstPeak = l.peak
		}
	}
}

// lineRate returns the rate of the link itself, in bytes a second. Until the link has been full, it is taken to be fast.
func (c *controller) lineRate() float64 {
	if c.fullAt == 0 {
		return max(c.line.peak, c.firstRate)
	}
	return max(c.line.peak, c.capacity, minFloor)
}

// knownCapacity is like measuredCapacity, but goes on reporting a thin link's capacity as that grows. Peers would otherwise take the
// link for a typical one.
// It reports none that is still the first guess, which a brief queue has hardly changed.
func (c *controller) knownCapacity() float64 {
	switch {
	case c.isThin():
		return c.capacity
	case c.capacity <= c.firstRate && c.capacity > 2*c.line.burstPeak:
		return 0
	default:
		return c.measuredCapacity()
	}
}

// isThin reports whether the link has been full, and carries much less than its first rate.
func (c *controller) isThin() bool { return c.fullAt > 0 && c.capacity < c.firstRate/2 }

// fit returns a policy whose target and lowest rate suit the controller's link.
func (c *controller) fit(p policy) policy {
	p.target = max(p.target, seconds(packetBytes/c.lineRate()))
	if c.line.peak > 0 {
		p.minRate = clamp(floorShare*c.line.peak, minFloor, p.minRate)
	}
	return p
}

// maxDrain returns the fastest that weights can be leaving a long queue. A drain that is worked out from the bytes sent is far
// too high if the buffer overflows, or if the queue is much longer than the time between two probes.
func (c *controller) maxDrain(now time.Duration) float64 {
	if span := now - c.shortAt; span > lineSpan/2 {
		return c.line.delivered.rateOver(min(span, lineSpan), now)
	}
	return c.line.burstPeak
}

// disbelieve drops a capacity that the link has never come near, once a long queue has stood in it. That capacity was only
// the first guess, and averaging it away would take many seconds. Overhead is the rate of all but the weights.
func (c *controller) disbelieve(overhead float64) {
	carried := max(c.line.burstPeak+overhead, minFloor)
	queueStands := c.congested > longestPause && c.isDeep(c.queue)
	fullOfOverhead := overhead > 0 && c.congested > lineSpan
	if (c.line.tried || fullOfOverhead) && queueStands && c.capacity > 2*carried {
		c.setCapacity(carried)
	}
}

// overrun handles heavy loss on a link that has never carried half of its first rate. Its buffer may hold less than a packet,
// or have been full whenever its peers were probed.
func (c *controller) overrun(lossShare, overhead float64) {
	carried := max(c.line.burstPeak, minFloor) + overhead
	isSure := lossShare > overrunLoss
	if c.isThin() && c.line.peak > 0 && c.capacity > c.line.peak+overhead {
		carried = c.line.peak + overhead
		isSure = lossShare > randomLoss
	}
	if c.line.tried && isSure && carried < c.firstRate/2 {
		// Peers can feign loss, so however often it recurs it leaves half of what the link has carried.
		c.setCapacity(min(c.capacity, carried*(1-lossShare/2)))
		c.rate = max(min(c.rate, c.capacity), c.minRate)
		c.calm = 0
	}
}

// disbelieveAtLoss is like disbelieve, for a downlink whose buffer is too small to show a long queue. Its sources report the
// loss, and could feign it. So it never takes the capacity below what the link has delivered.
func (c *controller) disbelieveAtLoss(lossShare float64) {
	if c.line.tried && lossShare > overrunLoss && c.rate > 1.5*c.line.burstPeak {
		c.setCapacity(c.line.burstPeak)
		c.rate = max(c.capacity, c.minRate)
		c.calm = 0
	}
}

func (c *controller) setCapacity(bytesPerS float64) {
	c.capacity = bytesPerS
	c.fullAt = bytesPerS
	c.usual = bytesPerS
}
