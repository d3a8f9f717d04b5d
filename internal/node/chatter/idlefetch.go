package chatter

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// idleRetry is how soon what could not be fetched is tried again.
	idleRetry = 10 * time.Second
	// A model stops being prefetched when its user has left it alone, and nothing more of it has come, for idleTimeout.
	idleTimeout = 10 * time.Minute
)

// fetchLikely fetches what a chat with a model is likely to need: the dense weights from anyone, and
// the popular experts from volunteers, as the scheduler picks them from the swarm's counts.
// If its chats show that they will need most of it, the filler fetches the rest too.
func (i *idler) fetchLikely(ctx context.Context, id manifest.ModelID) {
	c := i.chatter
	m, listed := c.cfg.Metadata.Model(id)
	if listed && len(c.disk.missing(m, allSlices(m))) > 0 {
		defer c.prefetcher.Start(id)()
		defer c.filler.Allow(m)()
	}
	lacked, gainedAt := 0, time.Now()
	for listed && c.cfg.Inventory.Listed(m) {
		lacks := len(c.disk.missing(m, allSlices(m)))
		if lacks < lacked {
			gainedAt = time.Now()
		}
		lacked = lacks
		if lacks == 0 || (time.Since(gainedAt) > idleTimeout && i.sinceChosen() > idleTimeout) {
			break
		}
		c.cfg.Exchange.Discover(id)
		c.fetchIdly(ctx, m, m.DenseSlices())
		if !sleep(ctx, idleRetry) {
			return
		}
	}
	i.edit(func(i *idler) { i.goals.Likely = 0 })
}

func (i *idler) sinceChosen() time.Duration {
	i.mu.Lock()
	defer i.mu.Unlock()
	return time.Since(i.chosenAt)
}

// fetchWhole fetches all of a model, however long that takes. It does not follow the model to a new version.
func (i *idler) fetchWhole(ctx context.Context, id manifest.ModelID) {
	c := i.chatter
	for m, listed := c.cfg.Metadata.Model(id); listed; listed = c.cfg.Inventory.Listed(m) {
		c.fetchIdly(ctx, m, c.byPopularity(ctx, m))
		if len(c.disk.missing(m, allSlices(m))) == 0 && c.cfg.Store.Sync(ctx) == nil {
			c.cfg.Log.Info("the whole model is on this machine", "model", m.Name())
			break
		}
		if !sleep(ctx, idleRetry) {
			return
		}
	}
	i.edit(func(i *idler) { delete(i.goals.Whole, id) })
}

// byPopularity returns all of a model's slices, first those that chats commonly use.
func (c *Chatter) byPopularity(ctx context.Context, m *manifest.Manifest) []int {
	ctx, cancel := context.WithTimeout(ctx, idleRetry)
	defer cancel()
	hot, _ := c.fetcher.hotSet(ctx, m) // without a tracker, any order will do
	return append(hot, slices.DeleteFunc(allSlices(m), func(i int) bool {
		_, found := slices.BinarySearch(hot, i)
		return found
	})...)
}

// fetchIdly makes one attempt at each missing slice, at the lowest class. It goes on only while
// there is free room for all of them, so that it evicts nothing.
func (c *Chatter) fetchIdly(ctx context.Context, m *manifest.Manifest, indexes []int) {
	var group errgroup.Group
	group.SetLimit(pullBatches)
	indexes = c.disk.missing(m, indexes)
	for batch := range slices.Chunk(indexes, pullBatchSlices) {
		group.Go(func() error {
			if ctx.Err() != nil || !c.cfg.Store.Fits(bytesOf(m, c.disk.missing(m, indexes))) {
				return nil
			}
			refs := make([]manifest.Ref, len(batch))
			for k, i := range batch {
				refs[k] = m.Ref(i)
			}
			return c.fetcher.Fetch(ctx, wire.ClassExtra, refs...)
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		c.cfg.Log.Debug("fetching in the background", "model", m.Name(), "error", err)
	}
}

// sleep reports whether the time passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
