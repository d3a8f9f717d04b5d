//go:build linux

package member

import (
	"context"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// slowWeights has slice 0, and takes three seconds over an ask for any other.
type slowWeights struct{ engine.Weights }

func (slowWeights) Ready(ask []int) bool { return slices.Max(ask) == 0 }

func (w slowWeights) Acquire(_ context.Context, ask []int) (func(), error) {
	if !w.Ready(ask) {
		time.Sleep(3 * time.Second)
	}
	return func() {}, nil
}

func TestStopwatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Stopwatch{Weights: slowWeights{}}
		time.AfterFunc(time.Second, func() { s.Arrived(1, 9) })
		for _, ask := range [][]int{{0}, {0, 1, 2}, {0, 3}} {
			s.Acquire(t.Context(), ask)
		}
		want := []Miss{{Slice: 1, WaitS: 1}, {Slice: 2, WaitS: 3}, {Slice: 3, WaitS: 3, Lone: true}}
		if got := s.Lap().Misses; !reflect.DeepEqual(got, want) || s.Lap().Misses != nil {
			t.Errorf("got %v, want %v", got, want)
		}
	})
}
