//go:build linux

package kernel

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/lab/plan"
)

const (
	// wirePerPayload makes a link's rate what a speed test would show: a full
	// packet of 1,500 bytes carries 1,448 of TCP's payload.
	wirePerPayload = 1500.0 / 1448

	// longestBatch is the most of a link's time whose packets arrive together.
	longestBatch = time.Millisecond
)

// flight is a batch on its way through the links.
type flight struct {
	batch
	from, to *site
	// due is when the batch comes out of the pipe that it is in.
	due time.Duration
}

// pipe is one direction of a link: random loss, then a drop-tail queue that is
// served at the link's rate, then the delay. It has no clock, and works out each
// packet's fate as it enters. Until it is shaped it passes everything at once.
type pipe struct {
	// byteTime is how many nanoseconds the link takes to send one byte.
	byteTime      float64
	buffer, delay time.Duration
	lossShare     float64
	rng           *rand.Rand

	// free is when the pipe's queue will be empty.
	free time.Duration
	// flights holds the batches in the pipe, in the order in which they come out.
	flights []flight
	// head is the index of the first entry of flights that has yet to come out of the pipe.
	head int

	// busy is how long the link has spent sending packets since the last probe.
	busy time.Duration
	// offered and overflowed count the packets that came to the queue, and those that were dropped because it was full.
	offered, overflowed int64
}

func (p *pipe) shape(l plan.Link, mbit float64) {
	p.byteTime = 8e3 / (mbit * wirePerPayload)
	p.buffer = time.Duration(l.BufferMs * float64(time.Millisecond))
	p.delay = time.Duration(l.DelayMs * float64(time.Millisecond))
	p.lossShare = l.LossPercent / 100
}

// backlog is how long a packet that came now would wait in the queue.
func (p *pipe) backlog(now time.Duration) time.Duration { return max(0, p.free-now) }

// enter takes in a batch that was sent at some time between earliest and latest.
// The queue counts from the first, so that reading late causes no overflow, and
// the delay from the second, so that no packet is ever early.
func (p *pipe) enter(f flight, earliest, latest time.Duration) {
	p.free = max(p.free, earliest)
	first := 0
	began := p.free
	launch := func(end int) {
		if end > first {
			p.flights = append(p.flights, flight{f.part(first, end), f.from, f.to, max(p.free, latest) + p.delay})
		}
		first = end
		began = p.free
	}
	packets := f.packets()
	for i := range packets {
		switch {
		case !p.admit(f.wireBytes(i), latest):
			launch(i)
			first = i + 1
		case p.free-began >= longestBatch:
			launch(i + 1)
		}
	}
	launch(packets)
}

// admit queues one packet, unless it is lost or the queue is full.
func (p *pipe) admit(wireBytes int, now time.Duration) bool {
	if p.lossShare > 0 && p.rng.Float64() < p.lossShare {
		return false
	}
	p.offered++
	if p.backlog(now) > p.buffer {
		p.overflowed++
		return false
	}
	took := time.Duration(float64(wireBytes) * p.byteTime)
	p.free += took
	p.busy += took
	return true
}

// leave returns the next flight that is due by now, if any.
func (p *pipe) leave(now time.Duration) (f flight, ok bool) {
	if p.head == len(p.flights) || p.flights[p.head].due > now {
		return flight{}, false
	}
	f = p.flights[p.head]
	p.head++
	if 2*p.head >= len(p.flights) {
		left := copy(p.flights, p.flights[p.head:])
		clear(p.flights[left:])
		p.flights = p.flights[:left]
		p.head = 0
	}
	return f, true
}
