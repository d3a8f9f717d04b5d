//go:build linux

package virtual

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/virtual/clock"
)

const (
	// wirePerPayload makes a link's rate what a speed test would show: a full
	// packet of 1,500 bytes carries 1,448 of TCP's payload.
	wirePerPayload = 1500.0 / 1448

	// unlimitedMbit is the least rate of a link in the start phase. With no limit at all, and processors that take no
	// time, a governor would learn a rate that no machine could show it.
	unlimitedMbit = 2000
)

// pipe is one direction of a link: random loss, then a drop-tail queue that is served at the link's rate.
// It has no clock, and works out each packet's fate as it enters. It lies in shared memory.
type pipe struct {
	// byteTime is how many nanoseconds the link takes to send one byte.
	byteTime      float64
	buffer, delay time.Duration
	lossShare     float64
	rng           rand.PCG

	// free is when the queue will be empty.
	free time.Duration
	// busy is how long the link has spent sending packets since the last probe.
	busy time.Duration
	// offered and overflowed count the packets that came to the queue, and those that were dropped because it was full.
	offered, overflowed int64
}

func (p *pipe) shape(l plan.Link, mbit float64) {
	p.byteTime = 8e3 / (mbit * wirePerPayload)
	p.buffer = time.Duration(l.BufferMs * float64(time.Millisecond))
	p.delay = delayOf(l)
	p.lossShare = l.LossPercent / 100
}

// delayOf returns a link's delay. None is shorter than a timer's grain, or a window would have no length.
func delayOf(l plan.Link) time.Duration {
	return max(clock.Grain, time.Duration(l.DelayMs*float64(time.Millisecond)))
}

// backlog is how long a packet that came now would wait in the queue.
func (p *pipe) backlog(now time.Duration) time.Duration { return max(0, p.free-now) }

// pass returns when a packet that enters now has been sent, unless it is lost or the queue is full.
func (p *pipe) pass(wireBytes int, now time.Duration) (sent time.Duration, ok bool) {
	if p.lossShare > 0 && float64(p.rng.Uint64()>>11) < p.lossShare*(1<<53) {
		return 0, false
	}
	p.offered++
	if p.backlog(now) > p.buffer {
		p.overflowed++
		return 0, false
	}
	took := time.Duration(float64(wireBytes) * p.byteTime)
	p.free = max(p.free, now) + took
	p.busy += took
	return p.free, true
}
