package ctxtime

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestSleepEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		began := time.Now()
		if !Sleep(ctx, 2*time.Second) || time.Since(began) != 2*time.Second {
			t.Errorf("a sleep of 2s was cut short, or took %v", time.Since(began))
		}
		if Sleep(ctx, time.Hour) || time.Since(began) != 3*time.Second {
			t.Errorf("a sleep outlived its context of 3s, or ended after %v", time.Since(began))
		}
	})
}

func TestTickEndsWithItsContextOrItsLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 7*time.Second)
		defer cancel()
		if ticks := slices.Collect(Tick(ctx, 2*time.Second)); len(ticks) != 3 {
			t.Errorf("got %d ticks of 2s in 7s, want 3", len(ticks))
		}
		for range Tick(t.Context(), time.Second) {
			break
		}
	})
}

func TestWatchEndsItsContextWithTheFirstError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		checks := 0
		ctx, stop := Watch(t.Context(), time.Second, func(context.Context) error {
			if checks++; checks == 3 {
				return ErrStalled
			}
			return nil
		})
		<-ctx.Done()
		stop()
		if !errors.Is(context.Cause(ctx), ErrStalled) || time.Since(began) != 3*time.Second {
			t.Errorf("the context ended with %v after %v", context.Cause(ctx), time.Since(began))
		}
	})
}

func TestStoppingAWatchWaitsForItsCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		running := false
		_, stop := Watch(t.Context(), time.Second, func(ctx context.Context) error {
			running = true
			<-ctx.Done()
			time.Sleep(time.Second)
			running = false
			return nil
		})
		time.Sleep(2 * time.Second)
		stop()
		if running {
			t.Error("the check is still running")
		}
	})
}
