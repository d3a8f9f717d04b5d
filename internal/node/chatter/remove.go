package chatter

import (
	"context"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

// Remove deletes from this machine the slices of every version of a model, or of NAME@VERSION alone.
// It leaves those that another model or version shares, in any swarm.
func (c *Chatter) Remove(ctx context.Context, model string) (freedBytes int64, err error) {
	if len(c.resolver.versions(model)) == 0 {
		if _, err := c.resolver.choose(ctx, model); err != nil {
			return 0, err
		}
	}
	doomed := c.resolver.versions(model)
	// A model is in use here if its header is, which is the first thing that a chat fetches.
	kept := slices.DeleteFunc(slices.Concat(c.cfg.Metadata.All(), c.cfg.Inventory.OtherSwarms()), func(m *manifest.Manifest) bool {
		return slices.Contains(doomed, m) || !c.cfg.Store.Has(m.Slice(0).Hash)
	})
	err = c.models.whileUnloaded(func() {
		c.idle.forget(doomed...)
		for _, m := range doomed {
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

// Prune deletes the slices of models that the operator has since replaced or withdrawn. Those of other swarms stay.
func (c *Chatter) Prune(ctx context.Context) (freedBytes int64, err error) {
	models, err := c.List(ctx)
	if err != nil {
		return 0, err
	}
	for _, model := range models { // without its manifest, a listed model's slices would look like strays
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
