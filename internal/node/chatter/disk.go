package chatter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// disk says which of a model's slices the chatter has, and whether it has room for more.
type disk struct {
	store *store.Store
	room  *pager.Room
}

// missing returns those of the slices that are not in the chatter's store.
func (d disk) missing(m *manifest.Manifest, indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return d.store.Has(m.Slice(i).Hash) })
}

// toDownload returns those of the slices that neither the chatter nor the same owner's donor has.
func (d disk) toDownload(m *manifest.Manifest, indexes []int) []int {
	return slices.DeleteFunc(d.missing(m, indexes), func(i int) bool { return d.store.Sibling.Has(m.Slice(i).Hash) })
}

// roomFor returns how many bytes of the given slices the chatter could hold. The slices that it can share with
// the same owner's donor count towards its cap, but need no free space on the disk.
func (d disk) roomFor(m *manifest.Manifest, indexes []int) int64 { return d.roomWith(m, indexes, nil) }

// roomWith is like roomFor, but includes the room of some reserved slices, whether or not those have been stored yet.
func (d disk) roomWith(m *manifest.Manifest, indexes []int, reserved map[manifest.Hash]int) int64 {
	adoptableBytes := bytesOf(m, d.missing(m, indexes)) - bytesOf(m, d.toDownload(m, indexes))
	_, capBytes := d.store.Room.Usage()
	roomBytes := d.store.Room.CapacityFor(func(h manifest.Hash) bool { return m.Contains(h) || reserved[h] > 0 })
	return roomBytes + min(adoptableBytes, capBytes-roomBytes)
}

// fitsBeside reports whether the chatter could hold all of m, and keep some other slices, whose sizes are given.
func (d disk) fitsBeside(m *manifest.Manifest, others map[manifest.Hash]int) bool {
	bytes := bytesOf(m, allSlices(m))
	for hash, size := range others {
		if !m.Contains(hash) {
			bytes += int64(size)
		}
	}
	return bytes <= d.roomFor(m, allSlices(m))
}

// reserve returns an error if the slices do not all fit on the disk together, beside those of other pulls. Otherwise it
// claims them until release is called, so that only a chat that has no other room evicts one, and none if it is kept.
func (d disk) reserve(m *manifest.Manifest, indexes []int) (release func(), err error) {
	need := bytesOf(m, indexes)
	others, unreserve := d.room.Reserve(m, indexes)
	var othersBytes int64
	for _, bytes := range others {
		othersBytes += int64(bytes)
	}
	room := d.roomWith(m, indexes, others) - othersBytes
	needsNoFreeSpace := !slices.ContainsFunc(indexes, func(i int) bool {
		return !d.store.Has(m.Slice(i).Hash) || d.store.Imports.Linked(m.Slice(i).Hash)
	})
	if needsNoFreeSpace {
		_, room = d.store.Room.Usage()
	}
	if need > room {
		unreserve()
		if need <= room+othersBytes && !needsNoFreeSpace {
			return nil, fmt.Errorf("%w: the weights of %s that you asked for take %s, but there is no room for them beside the %s that another pull or copy is storing; "+
				"wait for that to end, free some space, or raise --cache", store.ErrFull, m.Name(), units.Bytes(need), units.Bytes(othersBytes))
		}
		return nil, d.store.Room.BlameKept(fmt.Errorf("%w: the weights of %s that you asked for take %s, but the disk and the --cache limit leave room for %s; "+
			"free some space, or raise --cache", store.ErrFull, m.Name(), units.Bytes(need), units.Bytes(max(room, 0))))
	}
	unclaim := d.store.Cache.Hold(retain.Pull, m.HashesOf(indexes)...)
	return func() { unclaim(); unreserve() }, nil
}

// unlinked returns those of the slices that are not read from an imported file.
func (d disk) unlinked(m *manifest.Manifest, indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return d.store.Imports.Linked(m.Slice(i).Hash) })
}

// linked returns the slices of m that are read from an imported file.
func (d disk) linked(m *manifest.Manifest) []int {
	return slices.DeleteFunc(allSlices(m), func(i int) bool { return !d.store.Imports.Linked(m.Slice(i).Hash) })
}

// allImported reports whether every slice of m can be read from an imported file.
func (d disk) allImported(m *manifest.Manifest) bool {
	return !slices.ContainsFunc(allSlices(m), func(i int) bool { return !d.store.Imports.Imported(m.Slice(i).Hash) })
}

// own gives a slice that is read from an imported file a file of its own. If the imported one proves damaged, the slice is left missing.
func (d disk) own(slice manifest.Slice) error {
	if !d.store.Imports.Linked(slice.Hash) {
		return nil
	}
	data, err := d.store.Read(slice, nil)
	if err == nil {
		return d.store.Imports.Copy(slice, data)
	} else if store.Inconclusive(err) {
		return err
	}
	return nil
}

// verify reads those of the slices that the store has, and drops the damaged ones. An error means that one could not
// be checked.
func (d disk) verify(ctx context.Context, m *manifest.Manifest, indexes []int) error {
	for _, i := range indexes {
		// When one copy of a slice is dropped, the store may turn to another, in an imported file.
		for hash := m.Slice(i).Hash; d.store.Has(hash); {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			err := d.store.Verify(hash)
			if store.Inconclusive(err) {
				return err
			} else if err == nil {
				break
			}
		}
	}
	return nil
}

// settleDoubts verifies those of the slices that lie in an imported file which has been written since, so that what is missing
// is known before any room is planned.
func (d disk) settleDoubts(ctx context.Context, m *manifest.Manifest, indexes []int) error {
	d.store.Imports.Relink()
	return d.verify(ctx, m, slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return !d.store.Imports.Doubtful(m.Slice(i).Hash) }))
}

// lost is like missing, but first drops the slices whose files have been deleted or cut short. It reads no weights.
func (d disk) lost(m *manifest.Manifest, indexes []int) []int {
	d.store.Imports.Relink()
	for _, i := range indexes {
		_ = d.store.CheckName(m.Slice(i).Hash) // A file that cannot be looked at just now stays in the store.
	}
	return d.missing(m, indexes)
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

// tendCache runs every half minute until the node stops. The cache can be over its cap because it started so, or
// because chats were using the slices when the cap was lowered. Each pass also trims the saved conversations, saves the order of
// use, and frees the disk space of slices that the same owner's donor has too.
func (c *Chatter) tendCache() {
	c.trimContexts()
	for range ctxtime.Tick(c.ctx, tendEvery) {
		c.trimContexts()
		c.cfg.Store.Cache.Trim()
		c.cfg.Store.Cache.SaveOrder()
		c.cfg.Store.Sibling.Deduplicate(c.ctx)
	}
}

const tendEvery = 30 * time.Second

// tendHoldings keeps what the chatter says that it has in line with its files, until the node stops. It looks again soon after a
// read has failed, since a tracker whose audit that was names this node to nobody until it passes another.
func (c *Chatter) tendHoldings() {
	s := c.cfg.Store
	for s.Imports.Recheck(c.ctx); ctxtime.Sleep(c.ctx, time.Second); s.Imports.Recheck(c.ctx) {
		select {
		case <-c.ctx.Done():
			return
		case <-s.Checker.Rot():
		case <-time.After(tendEvery):
		}
		s.Cache.Rescan()
		s.Imports.Relink()
	}
}

// CheckCache returns an error if a cap is too small for the kept versions, or for the weights that a chatter has of some model, in any
// swarm: its dense weights and one expert. Such a cap has probably been mistyped, and would delete nearly everything. The chatter
// in dataDir, whose store is in slicesDir, need not be running. A cap of zero means no cap. The slices that are imported too
// count only if they are kept, since otherwise deleting their copies loses nothing.
func CheckCache(dataDir, slicesDir string, capBytes int64, imported func(manifest.Hash) bool) error {
	if capBytes == 0 {
		return nil
	}
	files, filesErr := store.Survey(slicesDir)
	models, modelsErr := swarmdir.InUse(dataDir, "")
	if err := errors.Join(filesErr, modelsErr); err != nil {
		return fmt.Errorf("cannot tell whether the weights on this machine fit a cache of %v: %w", units.Bytes(capBytes), err)
	}
	if err := KeptRecord(dataDir).checkFit(slicesDir, models, files, capBytes, imported); err != nil {
		return err
	}
	cached := make(map[manifest.Hash]int64)
	for _, f := range files {
		if !imported(f.Slice.Hash) {
			cached[f.Slice.Hash] = int64(f.Slice.Bytes)
		}
	}
	for _, m := range models {
		var denseBytes, expertBytes int64
		for i := range m.Len() {
			if bytes := cached[m.Slice(i).Hash]; i < m.Dense() {
				denseBytes += bytes
			} else {
				expertBytes = max(expertBytes, bytes)
			}
		}
		if minBytes := denseBytes + expertBytes; capBytes < minBytes {
			return fmt.Errorf("a disk cap of %v is too small for model %q, which is on this machine and needs at least %v; "+
				"raise it, with a unit such as GB, or first delete the model with `kestrel rm`", units.Bytes(capBytes), m.Name(), units.Bytes(minBytes))
		}
	}
	for _, bytes := range cached {
		if capBytes < bytes {
			return fmt.Errorf("a disk cap of %v is too small for the weights on this machine; raise it, with a unit such as GB", units.Bytes(capBytes))
		}
	}
	return nil
}
