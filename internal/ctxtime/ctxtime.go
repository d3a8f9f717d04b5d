// Package ctxtime has versions of time.Sleep and time.Tick that stop when a context ends.
package ctxtime

import (
	"context"
	"iter"
	"time"
)

// Sleep waits for d and returns true, or returns false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// Tick yields the time once in each interval, until ctx ends. It skips the ticks that a slow loop has missed.
func Tick(ctx context.Context, interval time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for ticks := time.Tick(interval); ; {
			select {
			case now := <-ticks:
				if !yield(now) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}
