package store

import (
	"container/list"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store/compare"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
)

func (c *Cache) models(evict bool) []*manifest.Manifest {
	if !evict || c.store.opts.Models == nil {
		return nil
	}
	return c.store.opts.Models()
}

// beside has the plan choose on a copy of the order of use, and returns a function that compares the old rules' choice.
func (c *Cache) beside(need retain.Need, whollyOrNot bool) func(*[]*entry) {
	facts := c.store.facts()
	real := facts.Finished
	if need.Met() || compare.File == "" {
		return func(*[]*entry) {}
	}
	facts.Finished = list.New()
	facts.Finished.PushBackList(real)
	permits, left := facts.Evict(need)
	if whollyOrNot && !left.Met() {
		permits = nil
	}
	return func(victims *[]*entry) {
		var old, plan, oldOrder, planOrder []manifest.Hash
		for _, e := range *victims {
			old = append(old, e.slice.Hash)
		}
		for _, p := range permits {
			plan = append(plan, p.Hash())
		}
		for a, b := real.Front(), facts.Finished.Front(); a != nil; a, b = a.Next(), b.Next() {
			oldOrder = append(oldOrder, a.Value.(*entry).slice.Hash)
			planOrder = append(planOrder, b.Value.(*entry).slice.Hash)
		}
		compare.Note(fmt.Sprint("cache-evicts-", len(old) > 0), []any{old, oldOrder}, []any{plan, planOrder})
	}
}
