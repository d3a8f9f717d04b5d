package chatter

import (
	"cmp"
	"context"
	"fmt"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
)

// pullPasses is how many times a pull or a copy goes over the slices, if some keep vanishing before it ends.
const pullPasses = 4

// Pull downloads a model before any chat needs it. If all is false, it downloads only the dense weights and the
// experts that most chats use, and otherwise the version is kept, with its projector. The model may be staged.
// It reads the slices that are here already, and fetches the damaged ones again. It copies those of a kept version out of any
// imported file, unless they do not fit.
func (c *Chatter) Pull(ctx context.Context, model string, all bool) (inventory.Model, error) {
	ctx, cancel := c.within(ctx)
	defer cancel()
	m, err := c.resolver.orStaged(c.resolver.currentManifest)(ctx, model)
	if err != nil {
		return inventory.Model{}, err
	}
	if err := c.pull(ctx, m, all); err != nil {
		return inventory.Model{}, err
	}
	if all {
		parts, err := c.resolver.partsOf(ctx, m)
		for _, part := range parts[1:] {
			err = cmp.Or(err, c.pull(ctx, part, true))
		}
		if err != nil {
			return inventory.Model{}, fmt.Errorf("%s is on this machine, but cannot see pictures offline: %w", m.Name(), err)
		}
	}
	return c.describe(m), nil
}

func (c *Chatter) pull(ctx context.Context, m *manifest.Manifest, all bool) error {
	wanted := allSlices(m)
	if !all {
		wanted = c.fetcher.hotSet(ctx, m)
	}
	c.disk.lost(m, wanted)
	if err := c.disk.settleDoubts(ctx, m, wanted); err != nil {
		return err
	}
	owned := wanted
	if !all {
		owned = c.disk.unlinked(m, wanted)
	}
	release, err := c.disk.reserve(m, owned)
	copiesImports := all && err == nil
	if all && err != nil {
		owned = c.disk.unlinked(m, wanted)
		release, err = c.disk.reserve(m, owned)
	}
	if err != nil {
		return err
	}
	defer release()
	if err := pager.CheckCap(m, c.cfg.Store); err != nil {
		return err
	}
	c.markOwned(m)
	if copiesImports || (all && !c.disk.allImported(m)) {
		if err := c.keeper.keep(m); err != nil {
			return err
		}
	}

	return c.complete(ctx, m, wanted, func(left []int) error {
		// Half of the cache is left to chats, since a slice that is on its way cannot be evicted.
		return c.fetcher.inBatches(ctx, m, left, c.cfg.Store.Room.CapacityBytes()/2, func(ctx context.Context, batch []int) error {
			if err := c.disk.verify(ctx, m, batch); err != nil {
				return err
			}
			return c.disk.room.Yield(ctx, func() error {
				for _, i := range batch {
					if !copiesImports || ctx.Err() != nil {
						break
					}
					if err := c.disk.own(m.Slice(i)); err != nil {
						return err
					}
				}
				return c.fetcher.fetchMissing(ctx, m, batch)
			})
		})
	})
}

// complete calls get for the wanted slices, and again for any that are gone by the time it returns. It returns nil only
// when all that a restart needs is safely on the disk: the slices, the manifest and the catalogue.
func (c *Chatter) complete(ctx context.Context, m *manifest.Manifest, wanted []int, get func(left []int) error) error {
	left := wanted
	for pass := 1; ; pass++ {
		if err := get(left); err != nil {
			_ = c.cfg.Metadata.RewriteIfDamaged(m) // The slices that did come are of use only with the manifest.
			return err
		}
		// A slice that cannot be synced is dropped, so the error matters only if one of the wanted slices is gone.
		c.fetcher.saving.Add(1)
		syncErr := c.cfg.Store.Save(ctx, m.HashesOf(wanted))
		c.fetcher.saving.Add(-1)
		if err := cmp.Or(context.Cause(ctx), c.ctx.Err()); err != nil {
			return err
		}
		left = c.disk.lost(m, wanted)
		switch {
		case len(left) == 0:
			return c.saveManifest(m)
		case pass == pullPasses && syncErr != nil:
			return syncErr
		case pass == pullPasses:
			return fmt.Errorf("%d slices of %s were deleted or evicted while the others were being stored; try again, or raise --cache", len(left), m.Name())
		case pass > 1 && !c.disk.room.AwaitQuiet(ctx): // Chats are taking the room that these slices need.
			return context.Cause(ctx)
		}
	}
}

// saveManifest makes sure that a model's manifest and the catalogue are intact on the disk.
func (c *Chatter) saveManifest(m *manifest.Manifest) error {
	if err := c.cfg.Metadata.RewriteIfDamaged(m); err != nil {
		return fmt.Errorf("%s will not work offline, because %w", m.Name(), err)
	}
	return nil
}
