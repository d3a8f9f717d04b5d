// Package ctxtime has versions of time.Sleep and time.Tick that stop when a context ends.
package ctxtime

import (
	"context"
	"iter"
	"sync"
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

// Watch calls check once in each interval, and returns a context that ends with the first error of that, as its cause. The function
// stop ends the context too, and returns once check is no longer running.
func Watch(ctx context.Context, interval time.Duration, check func(context.Context) error) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		for Sleep(ctx, interval) {
			if err := check(ctx); err != nil {
				cancel(err)
				return
			}
		}
	})
	return ctx, func() { cancel(nil); watching.Wait() }
}
