package node

import (
	"context"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// adopt takes what it can of the slices from the sibling's disk, and returns those that are still to be fetched.
func (n *Node) adopt(ctx context.Context, refs []manifest.Ref, evict bool) (rest []manifest.Ref) {
	if n.cfg.SiblingDir == "" {
		return refs
	}
	models := n.metadata.All() // a donor may still have slices of a version that is no longer listed
	return slices.DeleteFunc(slices.Clone(refs), func(ref manifest.Ref) bool {
		i := slices.IndexFunc(models, func(m *manifest.Manifest) bool { return m.ID() == ref.Model && int64(ref.Index) < int64(m.Len()) })
		return i >= 0 && ctx.Err() == nil && n.store.Adopt(models[i].Slice(int(ref.Index)), evict)
	})
}

// donorFetcher is the exchange as a donor uses it. It looks in the owner's cache first.
type donorFetcher struct{ node *Node }

// Fetch leaves a private cache alone: an order that was carried out without a download would tell what the chats have used.
func (f donorFetcher) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	n := f.node
	if n.cfg.SiblingDir != "" && !mayBePrivate(n.cfg.SiblingDir) {
		refs = n.adopt(ctx, refs, false)
	}
	return n.exchange.Fetch(ctx, class, refs...)
}

// toDownload returns those of the slices that are neither in this node's store nor in its sibling's.
func (n *Node) toDownload(m *manifest.Manifest, indexes []int) []int {
	return slices.DeleteFunc(n.missing(m, indexes), func(i int) bool { return n.store.SiblingHas(m.Slice(i).Hash) })
}

// roomFor returns how many bytes of a model the node could hold. What it can adopt takes none of the disk.
func (n *Node) roomFor(m *manifest.Manifest, indexes []int) int64 {
	adoptableBytes := bytesOf(m, n.missing(m, indexes)) - bytesOf(m, n.toDownload(m, indexes))
	_, capBytes := n.store.Usage()
	roomBytes := n.roomBytes()
	return roomBytes + min(adoptableBytes, capBytes-roomBytes)
}
