package node

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A pull keeps several batches under way, so that the downlink stays full while each one's last slice arrives.
const (
	pullBatchSlices = 32
	pullBatches     = 4
)

// Pull fetches a model ahead of any chat: all of it, or the dense weights and the experts that most chats use.
func (n *Node) Pull(ctx context.Context, model string, all bool) (Model, error) {
	ctx, cancel := n.within(ctx)
	defer cancel()
	m, err := n.currentManifest(ctx, model)
	if err != nil {
		return Model{}, err
	}
	wanted := allSlices(m)
	if !all {
		wanted, err = n.hotSet(ctx, m)
		if err != nil {
			return Model{}, fmt.Errorf("asking which experts are popular: %w", err)
		}
	}
	release, err := n.makeRoom(m, wanted)
	if err != nil {
		return Model{}, err
	}
	defer release()

	missing := n.missing(m, wanted)
	n.pulling.add(len(missing), bytesOf(m, missing))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(pullBatches)
	for batch := range slices.Chunk(missing, pullBatchSlices) {
		group.Go(func() error {
			defer n.pulling.add(-len(batch), -bytesOf(m, batch))
			if groupCtx.Err() != nil {
				return context.Cause(groupCtx)
			}
			refs := make([]manifest.Ref, len(batch))
			for j, i := range batch {
				refs[j] = m.Ref(i)
			}
			// Others' chats go first: nobody is waiting on a pull for the next word.
			return n.fetcher().Fetch(groupCtx, wire.ClassPrefetch, refs...)
		})
	}
	if err := group.Wait(); err != nil {
		return Model{}, err
	}
	return n.describe(m), n.store.Sync(ctx)
}

// hotSet returns the dense slices, and the experts that the swarm's chatters commonly use.
func (n *Node) hotSet(ctx context.Context, m *manifest.Manifest) ([]int, error) {
	hot := m.DenseSlices()
	demand, err := n.directory.Demand(ctx, m.ID())
	for _, d := range demand {
		if i := int(d.Index); m.Dense() <= i && i < m.Len() {
			hot = append(hot, i)
		}
	}
	slices.Sort(hot)
	return slices.Compact(hot), err
}

// makeRoom checks that the slices fit on this machine together, and keeps them from evicting each other until release.
func (n *Node) makeRoom(m *manifest.Manifest, indexes []int) (release func(), err error) {
	if need, room := bytesOf(m, indexes), n.roomBytes(); need > room {
		return nil, fmt.Errorf("that much of %s takes %s, but the disk and its cap leave room for %s",
			m.Name(), units.Bytes(need), units.Bytes(room))
	}
	return n.store.Pin(hashesOf(m, indexes)...), nil
}

func (n *Node) missing(m *manifest.Manifest, indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return n.store.Has(m.Slice(i).Hash) })
}

func allSlices(m *manifest.Manifest) []int {
	indexes := make([]int, m.Len())
	for i := range indexes {
		indexes[i] = i
	}
	return indexes
}

func bytesOf(m *manifest.Manifest, indexes []int) (total int64) {
	for _, i := range indexes {
		total += int64(m.SliceBytes(i))
	}
	return total
}

func hashesOf(m *manifest.Manifest, indexes []int) []manifest.Hash {
	hashes := make([]manifest.Hash, len(indexes))
	for j, i := range indexes {
		hashes[j] = m.Slice(i).Hash
	}
	return hashes
}
