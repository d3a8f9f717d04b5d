package chatter

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// idleRetry is how long a worker waits before it tries again to fetch the slices that it could not get.
	idleRetry = 10 * time.Second
	// idleTimeout ends the prefetching of a model, once the user has not chosen it and none of its slices has arrived
	// for this long.
	idleTimeout = 10 * time.Minute
)

// fetchLikely fetches what a chat with a model will probably need. It takes the dense weights from any source, but the
// popular experts only from volunteers. If the chats show that they need most of the model, the filler fetches the
// rest too.
func (i *idler) fetchLikely(ctx context.Context, id manifest.ModelID) {
	c := i.chatter
	m, listed := c.cfg.Metadata.Model(id)
	if listed && len(c.disk.missing(m, allSlices(m))) > 0 {
		defer c.prefetcher.Start(id)()
		defer c.filler.Allow(m)()
	}
	lacked := 0
	gainedAt := time.Now()
	for listed && c.cfg.Inventory.Listed(m) {
		lacks := len(c.disk.missing(m, allSlices(m)))
		if lacks < lacked {
			gainedAt = time.Now()
		}
		lacked = lacks
		timedOut := time.Since(gainedAt) > idleTimeout && i.sinceChosen() > idleTimeout
		if lacks == 0 || timedOut {
			break
		}
		c.cfg.Exchange.Discover(id)
		c.fetcher.fetchIdly(ctx, m, m.DenseSlices())
		if !ctxtime.Sleep(ctx, idleRetry) {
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

// fetchWhole fetches all of a model, however long that takes. If the operator replaces the model, it stops, and does
// not fetch the new version.
func (i *idler) fetchWhole(ctx context.Context, id manifest.ModelID) {
	c := i.chatter
	for m, listed := c.cfg.Metadata.Model(id); listed; listed = c.cfg.Inventory.Listed(m) {
		c.fetcher.fetchIdly(ctx, m, c.fetcher.byPopularity(ctx, m))
		if len(c.disk.missing(m, allSlices(m))) == 0 && c.cfg.Store.Sync(ctx) == nil {
			c.cfg.Log.Info("the whole model is on this machine", "model", m.Name())
			break
		}
		if !ctxtime.Sleep(ctx, idleRetry) {
			return
		}
	}
	i.edit(func(i *idler) { delete(i.goals.Whole, id) })
}

// byPopularity returns the indexes of all of a model's slices, beginning with those that chats commonly use.
func (f *fetcher) byPopularity(ctx context.Context, m *manifest.Manifest) []int {
	ctx, cancel := context.WithTimeout(ctx, idleRetry)
	defer cancel()
	hot, _ := f.hotSet(ctx, m) // The error is ignored. With no tracker to say which slices are popular, any order will do.
	return append(hot, slices.DeleteFunc(allSlices(m), func(i int) bool {
		_, found := slices.BinarySearch(hot, i)
		return found
	})...)
}

// fetchIdly tries once to fetch each missing slice, at the lowest priority. It goes on only while the store has free
// room for all of them, so that nothing is evicted.
func (f *fetcher) fetchIdly(ctx context.Context, m *manifest.Manifest, indexes []int) {
	var group errgroup.Group
	group.SetLimit(pullBatches)
	indexes = f.disk.missing(m, indexes)
	for batch := range slices.Chunk(indexes, pullBatchSlices) {
		group.Go(func() error {
			if ctx.Err() != nil || !f.cfg.Store.Fits(bytesOf(m, f.disk.missing(m, indexes))) {
				return nil
			}
			return f.Fetch(ctx, wire.ClassExtra, m.RefsOf(batch)...)
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		f.cfg.Log.Debug("some slices could not be fetched in the background, and will be tried again", "model", m.Name(), "error", err)
	}
}
