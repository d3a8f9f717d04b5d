package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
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

	err = n.inBatches(ctx, m, n.missing(m, wanted), func(ctx context.Context, batch []int) error {
		return n.fetchMissing(ctx, m, batch)
	})
	if err != nil {
		return Model{}, err
	}
	return n.describe(m), n.store.Sync(ctx)
}

// inBatches calls do for several batches of the slices at once, and counts the rest as awaited meanwhile.
// The batches under way always fit in the store together.
func (n *Node) inBatches(ctx context.Context, m *manifest.Manifest, indexes []int, do func(context.Context, []int) error) error {
	largest := 1
	for _, i := range indexes {
		largest = max(largest, m.SliceBytes(i))
	}
	fit := int(min(n.roomBytes()/int64(largest), pullBatches*pullBatchSlices))

	n.pulling.add(len(indexes), bytesOf(m, indexes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(max(fit, 1), pullBatches))
	for batch := range slices.Chunk(indexes, max(fit/pullBatches, 1)) {
		group.Go(func() error {
			defer n.pulling.add(-len(batch), -bytesOf(m, batch))
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return do(ctx, batch)
		})
	}
	return group.Wait()
}

// fetchMissing fetches those of the slices that are not here. Others' chats go first, since nobody is waiting
// on these for the next word.
func (n *Node) fetchMissing(ctx context.Context, m *manifest.Manifest, indexes []int) error {
	var refs []manifest.Ref
	for _, i := range n.missing(m, indexes) {
		refs = append(refs, m.Ref(i))
	}
	if len(refs) == 0 {
		return nil
	}
	return n.fetcher().Fetch(ctx, wire.ClassPrefetch, refs...)
}

// readSlice returns a verified slice, in buf if it fits. It fetches one that is missing, or turns out to be damaged.
func (n *Node) readSlice(ctx context.Context, m *manifest.Manifest, i int, buf []byte) (data []byte, err error) {
	const tries = 3
	defer n.store.Pin(m.Slice(i).Hash)()
	for range tries {
		if err := n.fetchMissing(ctx, m, []int{i}); err != nil {
			return nil, err
		}
		data, err = n.store.Read(m.Slice(i), buf)
		if !errors.Is(err, store.ErrRotten) && !errors.Is(err, store.ErrMissing) {
			break
		}
	}
	return data, err
}

// hotSet returns the dense slices, and the experts that the swarm's chatters commonly use.
func (n *Node) hotSet(ctx context.Context, m *manifest.Manifest) ([]int, error) {
	hot := m.DenseSlices()
	demand, err := n.trackers.Demand(ctx, m.ID())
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
	copied := slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return n.store.Linked(m.Slice(i).Hash) })
	if need, room := bytesOf(m, copied), n.roomFor(m, copied); need > room {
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
