package node

import (
	"context"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Remove deletes a model's slices from this machine, except those that another model shares.
func (n *Node) Remove(ctx context.Context, model string) (freedBytes int64, err error) {
	m, err := n.manifest(ctx, model)
	if err != nil {
		return 0, err
	}
	elsewhere := func(ref manifest.Ref) bool {
		other, ok := n.library.Model(ref.Model)
		// A model is in use here if its header is, which is the first thing that a chat fetches.
		return ok && other != m && n.store.Has(other.Slice(0).Hash)
	}
	err = n.models.whileUnloaded(func() {
		for i := range m.Len() {
			slice := m.Slice(i)
			if n.store.Have(slice.Hash).Empty() || slices.ContainsFunc(n.library.Refs(slice.Hash), elsewhere) {
				continue
			}
			n.store.Remove(slice.Hash)
			freedBytes += int64(slice.Bytes)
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
		if _, err := n.manifest(ctx, model.Name); err != nil {
			return 0, err
		}
	}
	err = n.models.whileUnloaded(func() {
		before, _ := n.store.Usage()
		for _, hash := range n.store.List() {
			if len(n.library.Refs(hash)) == 0 {
				n.store.Remove(hash)
			}
		}
		after, _ := n.store.Usage()
		freedBytes = before - after
	})
	return freedBytes, err
}
