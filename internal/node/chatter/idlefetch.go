package chatter

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// idleRetry is how long a worker waits before it tries again to fetch the slices that it could not get.
	idleRetry = 10 * time.Second
	// idleTimeout ends the prefetching of a model, once the user has neither chosen it nor chatted with it for this long.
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
		// Whoever is asked for the rest of a model sees which experts earlier chats have used.
		if !c.cfg.Private {
			defer c.filler.Allow(m)()
		}
	}
	inUse, stop := i.whileInUse(ctx)
	defer stop()
	for listed && c.cfg.Inventory.Listed(m) && len(c.disk.missing(m, allSlices(m))) > 0 {
		c.cfg.Exchange.Discover(id)
		c.fetcher.fetchIdly(inUse, m, m.DenseSlices())
		if !ctxtime.Sleep(inUse, idleRetry) {
			break
		}
	}
	if ctx.Err() == nil {
		i.edit(func(i *idler) { i.goals.Likely = 0 })
	}
}

// whileInUse returns a context that ends when the chosen model has not been used for idleTimeout.
func (i *idler) whileInUse(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer cancel()
		for left := i.timeLeft(); left > 0 && ctxtime.Sleep(ctx, left); {
			left = i.timeLeft()
		}
	})
	return ctx, func() { cancel(); watcher.Wait() }
}

// timeLeft returns for how much longer the chosen model counts as being in use.
func (i *idler) timeLeft() time.Duration {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.turns > 0 {
		return idleTimeout
	}
	return idleTimeout - time.Since(i.goals.UsedAt)
}

// fetchWhole fetches all of a model, however long that takes. If the operator replaces the model with a version that has
// mostly the same weights, it goes on with that one. Otherwise it waits, in case the version is listed again, and IdleGoal
// says why. A catalogue or a manifest that has been lost does not end the goal.
func (i *idler) fetchWhole(ctx context.Context, id manifest.ModelID) {
	c := i.chatter
	for warned := false; ; {
		changed := c.cfg.Metadata.Changed()
		catalog := c.cfg.Metadata.Catalog()
		entry, listed := catalog.Model(id)
		if listed && i.finishWhole(ctx, catalog.ManifestKey(entry), id) {
			c.cfg.Log.Info("the whole model is on this machine", "model", entry.Name)
			break
		}
		if !listed && catalog.Version > 0 {
			all := c.cfg.Metadata.All()
			at := slices.IndexFunc(all, func(m *manifest.Manifest) bool { return m.ID() == id })
			if at < 0 || (i.ownIdly(ctx, all[at]) == nil && len(c.disk.missing(all[at], allSlices(all[at]))) == 0) {
				break
			}
			if next := i.successor(ctx, all[at]); next != nil {
				c.markOwned(next)
				i.edit(func(i *idler) { i.goals.follow(id, next.ID()) })
				id = next.ID()
				continue
			}
			if !warned && ctx.Err() == nil {
				warned = true
				c.cfg.Log.Warn("a download in the background has stopped", "model", inventory.FullName(all[at]), "reason", c.retiredReason(all[at]))
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-time.After(idleRetry):
		}
	}
	i.edit(func(i *idler) { delete(i.goals.Whole, id) })
}

// successor returns the listed version of a retired model, if most of its weights are the same. A user who has asked for
// the one has not agreed to download different weights. Nor has a private one agreed to show the new version's sources which it has.
func (i *idler) successor(ctx context.Context, old *manifest.Manifest) *manifest.Manifest {
	c := i.chatter
	if _, replaced := c.cfg.Metadata.Catalog().Named(old.Name()); !replaced || c.cfg.Private {
		return nil
	}
	next, err := c.resolver.listedManifest(ctx, old.Name())
	if err != nil || !mostlySame(old, next) {
		return nil
	}
	return next
}

// mostlySame reports whether an old version has at least half of the next one's weights.
func mostlySame(old, next *manifest.Manifest) bool {
	changed := slices.DeleteFunc(allSlices(next), func(i int) bool { return old.Contains(next.Slice(i).Hash) })
	return 2*bytesOf(next, changed) <= next.Bytes()
}

// lacksCatalog is why a version that metadata.Store.Reinstated reports cannot be fetched.
const lacksCatalog = "this machine has heard of a stolen key, but has yet to get the operator's new list of models"

// retiredReason tells the user why a version that is no longer listed is not being fetched.
func (c *Chatter) retiredReason(m *manifest.Manifest) string {
	if c.cfg.Metadata.Reinstated(m.Hash()) {
		return lacksCatalog
	}
	reason := "the operator has " + c.cfg.Inventory.Fate(m) + " this version"
	if _, replaced := c.cfg.Metadata.Catalog().Named(m.Name()); replaced {
		reason += "; to fetch the new one, run `kestrel pull --background " + m.Name() + "`"
	}
	return reason
}

// finishWhole tries once to fetch the rest of a model, and reports whether all of it has then been verified on the disk.
func (i *idler) finishWhole(ctx context.Context, key string, id manifest.ModelID) bool {
	c := i.chatter
	m, err := c.resolver.listedManifest(ctx, key)
	if err != nil || m.ID() != id {
		return false
	}
	parts, err := c.resolver.partsOf(ctx, m)
	// A projector that the swarm no longer has is not waited for.
	complete := err == nil || errors.Is(err, trackerclient.ErrUnknownModel)
	for _, part := range slices.Backward(parts) { // A model that is shown as complete then has its projector too.
		if part != m {
			c.markOwned(part)
		}
		// The goal may come from an earlier Kestrel, or from the version that this one has replaced.
		if i.keepIdly(part) != nil {
			complete = false
			continue
		}
		c.fetcher.fetchIdly(ctx, part, c.fetcher.byPopularity(ctx, part))
		complete = i.ownIdly(ctx, part) == nil && len(c.disk.missing(part, allSlices(part))) == 0 && complete
	}
	return complete && !slices.ContainsFunc(parts, func(part *manifest.Manifest) bool { return !i.isSafe(ctx, part) })
}

// isSafe syncs and reads all of a version, and reports whether it is intact on the disk.
func (i *idler) isSafe(ctx context.Context, m *manifest.Manifest) bool {
	c := i.chatter
	all := allSlices(m)
	if c.cfg.Store.Save(ctx, m.HashesOf(all)) != nil || c.disk.verify(ctx, m, all) != nil {
		return false
	}
	return len(c.disk.missing(m, all)) == 0 && c.saveManifest(m) == nil
}

// keepIdly keeps a version that is to be fetched in the background, if the rest of it fits. It leaves alone one that is all imported
// and has no room for a copy.
func (i *idler) keepIdly(m *manifest.Manifest) error {
	c := i.chatter
	missingBytes := bytesOf(m, c.disk.missing(m, allSlices(m)))
	staysImported := c.disk.allImported(m) && !c.cfg.Store.Room.Fits(bytesOf(m, c.disk.linked(m)))
	switch {
	case staysImported || c.cfg.Store.Cache.Kept().Has(m):
		return nil
	case missingBytes > 0 && !c.cfg.Store.Room.Fits(missingBytes):
		return store.ErrFull
	}
	return c.keeper.keep(m)
}

// toOwnIdly returns the slices of m that are read from imported files, if the store has free room for them beside the missing ones.
func (d disk) toOwnIdly(m *manifest.Manifest) []int {
	linked := d.linked(m)
	if len(linked) == 0 || !d.store.Room.Fits(bytesOf(m, linked)+bytesOf(m, d.missing(m, allSlices(m)))) {
		return nil
	}
	return linked
}

// ownIdly copies a version's slices out of any imported files, for as long as that evicts nothing.
func (i *idler) ownIdly(ctx context.Context, m *manifest.Manifest) error {
	c := i.chatter
	for _, n := range c.disk.toOwnIdly(m) {
		if ctx.Err() != nil || !c.cfg.Store.Room.Fits(int64(m.SliceBytes(n))) {
			return cmp.Or(context.Cause(ctx), store.ErrFull)
		}
		if err := c.disk.own(m.Slice(n)); err != nil {
			return err
		}
	}
	return nil
}

// byPopularity returns the indexes of all of a model's slices, beginning with those that chats commonly use.
func (f *fetcher) byPopularity(ctx context.Context, m *manifest.Manifest) []int {
	ctx, cancel := context.WithTimeout(ctx, idleRetry)
	defer cancel()
	hot := f.hotSet(ctx, m)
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
			if ctx.Err() != nil || !f.cfg.Inventory.Obtainable(m) || !f.cfg.Store.Room.Fits(bytesOf(m, f.disk.missing(m, indexes))) {
				return nil
			}
			return f.Fetch(ctx, wire.ClassExtra, m.RefsOf(batch)...)
		})
	}
	if err := group.Wait(); err != nil && ctx.Err() == nil {
		f.cfg.Log.Debug("some slices could not be fetched in the background, and will be tried again", "model", m.Name(), "error", err)
	}
}
