//go:build linux

package member

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

// emptyCache takes a second over every ask, and notes the guesses that it is told of.
type emptyCache struct {
	engine.Cache
	guessed []int
}

func (*emptyCache) Ready([]int) bool { return false }

func (*emptyCache) Acquire(context.Context, []int) (func(), error) {
	time.Sleep(time.Second)
	return func() {}, nil
}

func (c *emptyCache) Expect(_ context.Context, needed, guessed []int) []int {
	c.guessed = guessed
	return slices.Concat(needed, guessed)
}

func TestAReplyThatWaitsDraftsItsNextTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const dense, experts, tokenTime = 1, 100, 100 * time.Millisecond
		cache := &emptyCache{}
		d := newDrafting(cache, &Drafts{Layers: 2, Experts: experts}, dense, tokenTime)
		next := []int{10, 11, 12, 13, 14, 15}
		d.beginTurn(plan.Need{{Slices: []int{0}}, {Layer: 1, Slices: []int{0}}, {Pass: 1, Layer: 1, Slices: []int{1}}, {Pass: 2, Slices: next}}, 1)
		for _, slice := range []int{0, dense, dense + experts} {
			d.Acquire(t.Context(), []int{slice})
		}
		if len(cache.guessed) > 0 {
			t.Errorf("the prompt guessed %v", cache.guessed)
		}

		began := time.Now()
		d.Acquire(t.Context(), []int{dense})
		d.Acquire(t.Context(), []int{dense + experts + 1})
		if right := slices.DeleteFunc(next, func(e int) bool { return !slices.Contains(cache.guessed, dense+e) }); len(right) < 4 {
			t.Errorf("the draft guessed %v, and only %v of the next token's experts", cache.guessed, right)
		}
		d.Acquire(t.Context(), []int{dense + experts + 2})
		if took, want := time.Since(began), 3*time.Second+tokenTime/2; took != want {
			t.Errorf("three waits, and one layer computed again, took %v, want %v", took, want)
		}
	})
}
