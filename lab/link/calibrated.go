//go:build linux

package link

import (
	"math"
	"time"

	"github.com/kestrel-commons/kestrel/lab/calibration"
)

// Kind is a kind of emulation.
type Kind uint8

const (
	// Emulated links share their rates evenly and at once, and lose nothing.
	Emulated Kind = iota
	// Calibrated links add the overheads, queues and losses of real ones, as package calibration describes them.
	Calibrated
)

// queueLimit is the most traffic that a connection takes in without blocking.
func (k Kind) queueLimit() time.Duration {
	if k == Calibrated {
		return calibration.SendBuffer
	}
	return calibration.EmulatedSendBuffer
}

// usableShare is the share of a link's nominal rate that carries frames.
func (k Kind) usableShare() float64 {
	if k == Calibrated {
		return calibration.UsableShare
	}
	return 1
}

// minRoom is the smallest share of a pipe's rate that is left for data, however many acknowledgements it carries.
const minRoom = 0.1

// load is the rate that a pipe has lately carried. It stays zero unless the links are calibrated.
type load struct {
	bytesPerS float64
	at        time.Duration
}

func (l *load) rate(now time.Duration) float64 {
	if l.bytesPerS > 0 && now > l.at {
		l.bytesPerS *= math.Exp(-float64(now-l.at) / float64(calibration.LoadSpan))
		l.at = now
	}
	return l.bytesPerS
}

func (l *load) add(now time.Duration, bytes float64) {
	l.bytesPerS = l.rate(now) + bytes/calibration.LoadSpan.Seconds()
	l.at = now
}

// roomPerS is a pipe's rate, less the acknowledgements of what goes the other way.
func (a *arbiter) roomPerS(p pipe) float64 {
	rate := a.bytesPerS(p)
	return max(rate-calibration.AckShare*a.loads[p.opposite()].rate(a.now), minRoom*rate)
}

// queueDelay is the wait in a pipe's queue.
func (a *arbiter) queueDelay(p pipe) time.Duration {
	return calibration.QueueDelay(a.loads[p].rate(a.now)/a.roomPerS(p), a.nodes[p/2].buffer)
}

// sendCalibrated sends what f was granted. Queues and lost packets delay it.
func (a *arbiter) sendCalibrated(f *flow, c *claim, now time.Duration) {
	delay := a.delay(f.route)
	for _, p := range c.pipes[:c.hops] {
		a.loads[p].add(a.now, c.got)
		delay += a.queueDelay(p)
	}
	f.warmBytes += c.got
	first := f.sent
	f.send(c.got, now, delay)
	for i := range f.segments[first:f.sent] {
		t := &f.segments[first+i]
		t.at += calibration.RecoveryDelay(a.rng, a.loss(f.route), t.size.cost(a.scale), f.bytesPerS, 2*delay)
	}
}

// topBytesPerS is the most that a connection along r can carry, whatever its links' rates.
func (s *shared) topBytesPerS(r route, warmBytes float64) float64 {
	if s.kind != Calibrated {
		return math.Inf(1)
	}
	return calibration.TopBytesPerS(warmBytes, 2*s.delay(r))
}

// loss is the share of packets that are lost along r.
func (s *shared) loss(r route) float64 {
	loss := calibration.PathLoss(s.nodes[r.from.id].loss, s.nodes[r.to.id].loss)
	if r.relayed() {
		relay := s.nodes[r.via.id].loss
		loss = calibration.PathLoss(loss, calibration.PathLoss(relay, relay))
	}
	return loss
}

// cost is the bytes of each link along r that some frames take up.
func (s *shared) cost(r route, frames size) float64 {
	return frames.cost(s.scale) * calibration.SentPerDelivered(s.loss(r))
}
