//go:build linux

// Package packetlink is what kernel links and virtual links share, so that a link means the same on both: its queues,
// and what can be counted of encrypted packets. Its types hold no pointer, and so may lie in shared memory.
package packetlink

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/lab/link"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

const (
	// ProbeEvery is how often a link's added delay is sampled.
	ProbeEvery = 100 * time.Millisecond

	// inUseShare is how busy either direction of a link must have been since
	// the last probe, for the link to be in use.
	inUseShare = 0.1

	// wirePerPayload makes a link's rate what a speed test would show: a full
	// packet of 1,500 bytes carries 1,448 of TCP's payload.
	wirePerPayload = 1500.0 / 1448
)

// A Queue is one direction of a link: random loss, then a drop-tail queue that is served at the link's rate. It has no clock,
// and works out each packet's fate as it enters. Until it is shaped it passes everything at once.
type Queue struct {
	// Delay is the link's own, which the caller adds.
	Delay time.Duration
	// Free is when the queue will be empty.
	Free time.Duration
	// Offered and Overflowed count the packets that came to the queue, and those that were dropped because it was full.
	Offered, Overflowed int64

	// byteTime is how many nanoseconds the link takes to send one byte.
	byteTime  float64
	buffer    time.Duration
	lossShare float64
	rng       rand.PCG
	// busy is how long the link has spent sending packets since the last probe.
	busy time.Duration
}

// Seed fixes which packets are lost.
func (q *Queue) Seed(from *rand.Rand) { q.rng.Seed(from.Uint64(), from.Uint64()) }

// Shape gives the queue a link's buffer, delay and loss, and a rate.
func (q *Queue) Shape(l plan.Link, mbit float64) {
	q.byteTime = 8e3 / (mbit * wirePerPayload)
	q.buffer = time.Duration(l.BufferMs * float64(time.Millisecond))
	q.Delay = time.Duration(l.DelayMs * float64(time.Millisecond))
	q.lossShare = l.LossPercent / 100
}

// ResetCounts sets Offered and Overflowed to zero.
func (q *Queue) ResetCounts() {
	q.Offered = 0
	q.Overflowed = 0
}

// backlog is how long a packet that came now would wait in the queue.
func (q *Queue) backlog(now time.Duration) time.Duration { return max(0, q.Free-now) }

// Admit queues one packet, unless it is lost or the queue is full. The packet has then been sent at Free.
// The link may begin on it at earliest, and the queue's length is judged at now.
func (q *Queue) Admit(wireBytes int, earliest, now time.Duration) bool {
	if q.lossShare > 0 && float64(q.rng.Uint64()>>11) < q.lossShare*(1<<53) {
		return false
	}
	q.Offered++
	if q.backlog(now) > q.buffer {
		q.Overflowed++
		return false
	}
	took := time.Duration(float64(wireBytes) * q.byteTime)
	q.Free = max(q.Free, earliest) + took
	q.busy += took
	return true
}

// Probe adds to delays how much longer than on an idle link a small packet would now take out and back, if the
// link has been in use in the span since the last probe.
func Probe(delays []time.Duration, up, down *Queue, span, now time.Duration) []time.Duration {
	if max(up.busy, down.busy).Seconds() >= inUseShare*span.Seconds() {
		delays = append(delays, up.backlog(now)+down.backlog(now))
	}
	up.busy = 0
	down.busy = 0
	return delays
}

// Report returns what a link's queues have done, given the delays that its probes found.
func Report(delays []time.Duration, up, down *Queue, now time.Duration) link.Queues {
	return link.Queues{
		AddedDelays: delays,
		Packets:     up.Offered + down.Offered, Overflowed: up.Overflowed + down.Overflowed,
		UpBacklog: up.backlog(now), DownBacklog: down.backlog(now),
	}
}
