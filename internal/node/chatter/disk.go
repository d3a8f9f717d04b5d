package chatter

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// disk says which of a model's slices the chatter has, and whether it has room for more.
type disk struct {
	store *store.Store
	// dir is the chatter's data folder, which is on the same disk as the store.
	dir string
}

// missing returns those of the slices that are not in the chatter's store.
func (d disk) missing(m *manifest.Manifest, indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return d.store.Has(m.Slice(i).Hash) })
}

// toDownload returns those of the slices that neither the chatter nor the same owner's donor has.
func (d disk) toDownload(m *manifest.Manifest, indexes []int) []int {
	return slices.DeleteFunc(d.missing(m, indexes), func(i int) bool { return d.store.SiblingHas(m.Slice(i).Hash) })
}

// roomBytes returns how many bytes of slices the chatter could hold if it first deleted all that it has.
func (d disk) roomBytes() int64 {
	used, capBytes := d.store.Usage()
	free, err := store.FreeBytes(d.dir)
	if err != nil {
		// The disk's free space cannot be measured, so only the cap counts. If the disk turns out to be full, the
		// store will report that.
		return capBytes
	}
	return min(capBytes, used+max(0, free-d.store.HeadroomBytes()))
}

// roomFor returns how many bytes of the given slices the chatter could hold. The slices that it can share with
// the same owner's donor count towards its cap, but need no free space on the disk.
func (d disk) roomFor(m *manifest.Manifest, indexes []int) int64 {
	adoptableBytes := bytesOf(m, d.missing(m, indexes)) - bytesOf(m, d.toDownload(m, indexes))
	_, capBytes := d.store.Usage()
	roomBytes := d.roomBytes()
	return roomBytes + min(adoptableBytes, capBytes-roomBytes)
}

// makeRoom returns an error if the slices do not all fit on the disk together. Otherwise it pins them, so that none is
// evicted until release is called.
func (d disk) makeRoom(m *manifest.Manifest, indexes []int) (release func(), err error) {
	copied := slices.DeleteFunc(slices.Clone(indexes), func(i int) bool { return d.store.Linked(m.Slice(i).Hash) })
	need := bytesOf(m, copied)
	if room := d.roomFor(m, copied); need > room {
		return nil, fmt.Errorf("the weights of %s that you asked for take %s, but the disk and the --cache limit leave room for %s; free some space, or raise --cache",
			m.Name(), units.Bytes(need), units.Bytes(room))
	}
	return d.store.Pin(m.HashesOf(indexes)...), nil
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

// trimCache deletes slices every half minute while the cache is over its cap, until ctx ends. The cache can be over it
// because it started so, or because chats were using the slices when the cap was lowered. The first pass is delayed,
// so that a command that fails because of a mistyped cap deletes nothing. Each pass also frees the disk space of
// slices that the same owner's donor has too.
func (d disk) trimCache(ctx context.Context) {
	for range ctxtime.Tick(ctx, 30*time.Second) {
		d.store.Trim()
		d.store.Deduplicate(ctx)
	}
}
