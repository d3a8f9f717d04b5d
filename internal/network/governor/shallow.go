package governor

import (
	"math"
	"slices"
	"time"
)

const (
	// A buffer is shallow if it overflows at no more than shallowDepth times the target.
	shallowDepth = 2.5

	// It lowers the target, to no less than leastTarget, and for twice as long each time that it is found.
	leastTarget      = 3 * time.Millisecond
	leastShallowTime = 2 * time.Minute
	mostShallowTime  = 10 * time.Minute

	// Giving way, the rate drops to yieldShare of what was getting through, and is back there after regainTime.
	// One reading may be noise, so what was getting through is taken to be at least longestStep of the rate.
	yieldShare  = 0.97
	longestStep = 0.9
	regainTime  = 2 * time.Second
)

// A shallowBuffer is what a controller knows of a buffer that is too small for its target.
//
// Another upload cannot build a queue in such a buffer for us to give way to: while we keep the link
// full, each attempt to speed up loses it a packet. So a polite node leaves a little of that link free. It steps
// back at every sign of a queue, and returns more slowly than TCP grows. Alone, that costs it a few percent.
type shallowBuffer struct {
	target, until, lasts time.Duration

	yieldedAt   time.Duration
	yieldedRate float64
}

func (b *shallowBuffer) known(now time.Duration) bool { return now < b.until }

func (p policy) isDeep(queue time.Duration) bool {
	return queue.Seconds() > shallowDepth*p.target.Seconds()
}

// overflow notes heavy loss. If our own queue stood meanwhile, its buffer is too shallow for the target.
func (c *controller) overflow(now time.Duration) {
	var queues []time.Duration
	for _, r := range c.readings {
		if r.at > now-r.roundTrip-2*lossSpan {
			queues = append(queues, r.queue)
		}
	}
	slices.Sort(queues)
	if len(queues) == 0 || queues[len(queues)/2] < leastTarget {
		return
	}
	depth := queues[len(queues)-1]
	if c.isDeep(depth) {
		return // the queue itself has told us
	}
	b := &c.shallow
	if !b.known(now) {
		b.lasts = clamp(2*b.lasts, leastShallowTime, mostShallowTime)
	}
	b.target, b.until = clamp(depth/2, leastTarget, c.target), now+b.lasts
	c.calm = 0
}

// watch steps back if a reading shows a queue, once the last step has had time to show.
func (b *shallowBuffer) watch(now time.Duration, r reading, rate, drain float64) {
	if r.queue > b.target && now-b.yieldedAt > r.roundTrip+rateSpan {
		b.yieldedAt, b.yieldedRate = now, clamp(drain, rate*longestStep, rate)*yieldShare
	}
}

// ceiling returns the highest rate that leaves others room to grow.
// It rises hardly at all at first, and then so steeply that it is gone within a few regainTimes.
func (b *shallowBuffer) ceiling(now time.Duration) float64 {
	if b.yieldedRate == 0 {
		return math.Inf(1)
	}
	return b.yieldedRate / math.Pow(yieldShare, math.Pow((now-b.yieldedAt).Seconds()/regainTime.Seconds(), 4))
}
