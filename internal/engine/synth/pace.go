package synth

import (
	"context"
	"time"
)

// A pacer makes a turn take as long to compute as a real model's would.
//
// Sleeping in every layer would wake a process hundreds of times a second. So
// compute time is run up as a debt, and slept off only where the difference
// could be seen: before the swarm is asked for something, and before a token is
// emitted. The debt is a deadline, so late timers do not add up.
type pacer struct {
	due time.Time // when the compute so far will be over
}

func (p *pacer) owe(d time.Duration) { p.due = p.due.Add(d) }

// pay sleeps off the debt.
func (p *pacer) pay(ctx context.Context) error {
	if debt := time.Until(p.due); debt > 0 {
		timer := time.NewTimer(debt)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// stalled keeps the time since began, which went on waiting for weights, from
// counting as compute.
func (p *pacer) stalled(began time.Time) { p.owe(time.Since(began)) }

// overlapped is like stalled for work that can be done beside the compute. Only what outlasted the debt counts.
func (p *pacer) overlapped(began time.Time) {
	p.owe(min(time.Since(began), max(time.Since(p.due), 0)))
}
