package node

import (
	"context"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Remove deletes from this machine the slices of every version of a model, or of NAME@VERSION alone.
// It leaves those that another model or version shares, in any swarm.
func (n *Node) Remove(ctx context.Context, model string) (freedBytes int64, err error) {
	if len(n.versions(model)) == 0 {
		if _, err := n.choose(ctx, model); err != nil {
			return 0, err
		}
	}
	doomed := n.versions(model)
	// A model is in use here if its header is, which is the first thing that a chat fetches.
	kept := slices.DeleteFunc(slices.Concat(n.metadata.All(), n.otherSwarms()), func(m *manifest.Manifest) bool {
		return slices.Contains(doomed, m) || !n.store.Has(m.Slice(0).Hash)
	})
	err = n.models.whileUnloaded(func() {
		n.idle.forget(doomed...)
		for _, m := range doomed {
			for i := range m.Len() {
				slice := m.Slice(i)
				if !n.store.Have(slice.Hash).Empty() && !anyHas(kept, slice.Hash) {
					freedBytes += n.store.FreeableBytes(slice.Hash)
					n.store.Remove(slice.Hash)
				}
			}
			n.metadata.Forget(m.ID())
		}
	})
	return freedBytes, err
}

// Prune deletes the slices of models that the operator has since replaced or withdrawn. Those of other swarms stay.
func (n *Node) Prune(ctx context.Context) (freedBytes int64, err error) {
	models, err := n.List(ctx)
	if err != nil {
		return 0, err
	}
	for _, model := range models { // without its manifest, a listed model's slices would look like strays
		if model.Retired != "" {
			continue
		}
		if _, err := n.currentManifest(ctx, model.Name); err != nil {
			return 0, err
		}
	}
	err = n.models.whileUnloaded(func() {
		for _, hash := range n.store.List() {
			if len(n.metadata.Refs(hash)) == 0 && !anyHas(n.otherSwarms(), hash) {
				freedBytes += n.store.FreeableBytes(hash)
				n.store.Remove(hash)
			}
		}
		for _, r := range n.metadata.Retired() {
			n.metadata.Forget(r.ID())
		}
	})
	return freedBytes, err
}

// anyHas reports whether a slice is part of any of the models.
func anyHas(models []*manifest.Manifest, slice manifest.Hash) bool {
	return slices.ContainsFunc(models, func(m *manifest.Manifest) bool { return m.Contains(slice) })
}
