package chatter

import (
	"context"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// Remove deletes the slices of every version of a model, or of one version if model is NAME@VERSION. It keeps the
// slices that another model or version on this machine has too, even one of another swarm.
func (c *Chatter) Remove(ctx context.Context, model string) (freedBytes int64, err error) {
	if len(c.resolver.versions(model)) == 0 {
		if _, err := c.resolver.choose(ctx, model); err != nil {
			return 0, err
		}
	}
	removed := c.resolver.versions(model)
	// A model counts as being on this machine if its first slice is, since every chat fetches that slice first.
	kept := slices.DeleteFunc(slices.Concat(c.cfg.Metadata.All(), c.cfg.Inventory.OtherSwarms()), func(m *manifest.Manifest) bool {
		return slices.Contains(removed, m) || !c.cfg.Store.Has(m.Slice(0).Hash)
	})
	err = c.models.whileUnloaded(func() {
		c.idle.forget(removed...)
		for _, m := range removed {
			for i := range m.Len() {
				slice := m.Slice(i)
				if !c.cfg.Store.Have(slice.Hash).Empty() && !inventory.AnyContains(kept, slice.Hash) {
					freedBytes += c.cfg.Store.FreeableBytes(slice.Hash)
					c.cfg.Store.Remove(slice.Hash)
				}
			}
			c.cfg.Metadata.Forget(m.ID())
		}
	})
	return freedBytes, err
}

// Prune deletes the slices of the versions that the operator has replaced or withdrawn. It keeps the slices of other
// swarms.
func (c *Chatter) Prune(ctx context.Context) (freedBytes int64, err error) {
	models, err := c.List(ctx)
	if err != nil {
		return 0, err
	}
	// Fetch every listed model's manifest first. Without its manifest, a model's slices would seem to belong to no
	// model, and be deleted.
	for _, model := range models {
		if model.Retired != "" {
			continue
		}
		if _, err := c.resolver.currentManifest(ctx, model.Name); err != nil {
			return 0, err
		}
	}
	err = c.models.whileUnloaded(func() {
		for _, hash := range c.cfg.Store.List() {
			if len(c.cfg.Metadata.Refs(hash)) == 0 && !inventory.AnyContains(c.cfg.Inventory.OtherSwarms(), hash) {
				freedBytes += c.cfg.Store.FreeableBytes(hash)
				c.cfg.Store.Remove(hash)
			}
		}
		for _, r := range c.cfg.Metadata.Retired() {
			c.cfg.Metadata.Forget(r.ID())
		}
	})
	return freedBytes, err
}
