package ctxtime

import (
	"context"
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
