package rollcall

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// copiesAtOnce is how many spare copies a donor fetches at once. Repairs may take as many again, so that they never wait for those.
const copiesAtOnce = 8

// A copier fetches a donor's share of the latest plan. It checks the room again before each copy, since the plan may be another
// donor's, and the owner may have lowered a limit.
type copier struct {
	meta   *metadata.Store
	keeper Keeper
	wake   chan struct{}

	mu    sync.Mutex
	share []wire.Assignment
	rules placement.Unled
	// fetching holds the size of each slice that is being fetched.
	fetching map[manifest.Ref]int64
}

func newCopier(meta *metadata.Store, keeper Keeper) *copier {
	return &copier{meta: meta, keeper: keeper, wake: make(chan struct{}, 1), fetching: make(map[manifest.Ref]int64)}
}

// replace drops the copies that have not been begun, and takes a new list.
func (c *copier) replace(share []wire.Assignment, rules placement.Unled) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.share = share
	c.rules = rules
	c.signal()
}

func (c *copier) signal() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *copier) run(ctx context.Context) {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.wake:
		}
		for a, ok := c.next(); ok; a, ok = c.next() {
			fetches.Go(func() {
				c.keeper.Fetch(ctx, a)
				c.mu.Lock()
				defer c.mu.Unlock()
				delete(c.fetching, a.Ref)
				c.signal()
			})
		}
	}
}

// next returns a copy that may be begun now, and counts it as begun.
func (c *copier) next() (a wire.Assignment, ok bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for ; len(c.share) > 0; c.share = c.share[1:] {
		a = c.share[0]
		slice, listed := c.meta.Slice(a.Ref)
		offer := c.keeper.Offer()
		_, begun := c.fetching[a.Ref]
		wanted := listed && offer.Standing == wire.Keeping && !slices.Contains(offer.Unwanted, a.Ref.Model)
		if begun || !wanted || c.keeper.Keeps(slice) {
			continue
		}
		slots := copiesAtOnce
		if a.Class == wire.ClassRepair {
			slots *= 2
		}
		roomBytes := offer.FreeBytes - c.rules.KeptBytes(a.Class, offer.DiskBytes)
		// A slice that has begun to arrive is counted twice, so a copy that does not fit now is tried again after the others.
		for _, bytes := range c.fetching {
			roomBytes -= bytes
		}
		switch fits := roomBytes >= int64(slice.Bytes); {
		case fits && len(c.fetching) < slots:
			c.fetching[a.Ref] = int64(slice.Bytes)
			c.share = c.share[1:]
			return a, true
		case len(c.fetching) > 0:
			return a, false
		}
	}
	return a, false
}
