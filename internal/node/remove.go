package node

import (
	"context"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Remove deletes from this machine the slices of every version of a model, or of NAME@VERSION alone.
// It leaves those that another model or version shares.
func (n *Node) Remove(ctx context.Context, model string) (freedBytes int64, err error) {
	if len(n.versions(model)) == 0 {
		if _, err := n.choose(ctx, model); err != nil {
			return 0, err
		}
	}
	doomed := n.versions(model)
	// A model is in use here if its header is, which is the first thing that a chat fetches.
	kept := slices.DeleteFunc(n.metadata.All(), func(m *manifest.Manifest) bool {
		return slices.Contains(doomed, m) || !n.store.Has(m.Slice(0).Hash)
	})
	err = n.models.whileUnloaded(func() {
		n.idle.forget(doomed...)
		for _, m := range doomed {
			for i := range m.Len() {
				slice := m.Slice(i)
				shares := func(other *manifest.Manifest) bool { return len(other.Refs(slice.Hash)) > 0 }
				if !n.store.Have(slice.Hash).Empty() && !slices.ContainsFunc(kept, shares) {
					n.store.Remove(slice.Hash)
					freedBytes += int64(slice.Bytes)
				}
			}
			n.metadata.Forget(m.ID())
		}
	})
	return freedBytes, err
}

// Prune deletes the slices of models that the operator has since replaced or withdrawn.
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
		before, _ := n.store.Usage()
		for _, hash := range n.store.List() {
			if len(n.metadata.Refs(hash)) == 0 {
				n.store.Remove(hash)
			}
		}
		for _, r := range n.metadata.Retired() {
			n.metadata.Forget(r.ID())
		}
		after, _ := n.store.Usage()
		freedBytes = before - after
	})
	return freedBytes, err
}
