package synth

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// A pacer makes a turn take as long to compute as a real model's would.
//
// Sleeping in every layer would wake the process hundreds of times a second. So the pacer adds up
// the simulated compute time, and sleeps only where the delay can be observed: before a slice is
// requested from the swarm, and before a token is emitted. It keeps a deadline and not a duration,
// so timers that fire late do not make the turn drift.
type pacer struct {
	// due is the time at which a real model would have finished the computing done so far.
	due time.Time
}

func (p *pacer) addTime(d time.Duration) { p.due = p.due.Add(d) }

// wait sleeps until a real model would have finished the computing done so far.
func (p *pacer) wait(ctx context.Context) error {
	if remaining := time.Until(p.due); remaining > 0 {
		ctxtime.Sleep(ctx, remaining)
	}
	return context.Cause(ctx)
}

// stalled records that the time since began was spent waiting for weights. It moves the deadline by
// that much, so that the wait does not count as compute time.
func (p *pacer) stalled(began time.Time) { p.addTime(time.Since(began)) }

// overlapped is like stalled, for work that a real engine could do while it computes. It moves the
// deadline only by the part of that work that ran past it.
func (p *pacer) overlapped(began time.Time) {
	p.addTime(min(time.Since(began), max(time.Since(p.due), 0)))
}
