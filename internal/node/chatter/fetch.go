package chatter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/pager"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A pull fetches several batches of slices at once, so that the downlink stays busy while it waits for the last slice
// of one batch.
const (
	pullBatchSlices = 32
	pullBatches     = 4
)

// fetcher gets slices for chats and pulls. It takes a slice from the same owner's donor if it can, and otherwise
// downloads it through the exchange.
type fetcher struct {
	pager.Exchange
	cfg  *Config
	disk disk
	// pulling counts what pulls, imports and exports have yet to get.
	pulling backlog
	// saving counts the pulls and imports that have all their slices, and are waiting for the disk to sync them.
	saving atomic.Int32
	// gaveUpAt is when a download last failed for want of a holder, or nil if none has.
	gaveUpAt atomic.Pointer[time.Time]
}

// Fetch returns when the slices are in the store. If no peer sends a slice, the error also gives the likely reason,
// such as a pause or trackers that do not answer.
func (f *fetcher) Fetch(ctx context.Context, class wire.Class, refs ...manifest.Ref) error {
	// A slice that is fetched in the background must not evict another.
	evict := class != wire.ClassExtra
	if spared := pager.SparedBy(ctx); spared != nil && evict {
		return f.fetchSparing(ctx, class, spared, refs)
	}
	return f.fetch(ctx, class, evict, refs)
}

// fetchSparing makes room for the slices before it fetches them, and again if another download has taken that room.
func (f *fetcher) fetchSparing(ctx context.Context, class wire.Class, spared pager.Spared, refs []manifest.Ref) (err error) {
	const tries = 16
	for range tries {
		if err := f.cfg.Store.Cache.MakeRoom(f.slicesOf(refs), spared); err != nil {
			return err
		}
		if err = f.fetch(ctx, class, false, refs); !errors.Is(err, store.ErrFull) {
			break
		}
	}
	return err
}

func (f *fetcher) slicesOf(refs []manifest.Ref) (found []manifest.Slice) {
	for _, m := range f.cfg.Metadata.All() {
		for _, ref := range refs {
			if ref.Model == m.ID() {
				found = append(found, m.Slice(int(ref.Index)))
			}
		}
	}
	return found
}

func (f *fetcher) fetch(ctx context.Context, class wire.Class, evict bool, refs []manifest.Ref) error {
	refs = f.cfg.Inventory.Adopt(ctx, refs, evict)
	if len(refs) == 0 {
		return nil
	}
	wanted := func() []manifest.Slice { return f.slicesOf(refs) }
	if paused := f.cfg.Paused(); paused != nil {
		// A drive that is slow to wake is the only source.
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(f.cfg.Patience, exchange.DefaultPatience))
		defer cancel()
		f.cfg.Store.Imports.AwaitDrives(ctx, wanted)
		if len(f.cfg.Inventory.Adopt(ctx, refs, evict)) == 0 {
			return nil
		}
		return fmt.Errorf("%w of the weights that this machine lacks: %w", exchange.ErrNoHolder, paused)
	}
	// If such a drive wakes during the download, the exchange hears of its slices from the store.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go f.cfg.Store.Imports.AwaitDrives(ctx, wanted)
	download := f.cfg.Exchange.FetchWithoutEvicting
	if evict {
		download = f.cfg.Exchange.Fetch
	}
	err := persist(ctx, func() error { return download(f.countingWait(ctx), class, refs...) })
	if _, noHolder := errors.AsType[*exchange.NoHolderError](err); !noHolder {
		return err
	}
	f.gaveUpAt.Store(new(time.Now()))
	if trouble := cmp.Or(f.cfg.Paused(), f.cfg.Trackers.Trouble()); trouble != nil {
		return fmt.Errorf("%w: %w", trouble, err)
	}
	return err
}

// countingWait has a turn's first download count the time that it was queued for room, if another download gave up meanwhile. Otherwise
// each of the queued turns would use a whole patience in turn.
func (f *fetcher) countingWait(ctx context.Context) context.Context {
	wait := pager.TakeWait(ctx)
	if gaveUpAt := f.gaveUpAt.Load(); wait == nil || gaveUpAt == nil || gaveUpAt.Before(wait.From) {
		return ctx
	}
	return exchange.HavingWaited(ctx, wait.To.Sub(wait.From))
}

// Prefetch starts fetching slices that a chat is likely to need. It leaves out those that the same owner's donor has,
// since a chat can take them from the disk at any time.
//
// A private chatter fetches none. Whoever chooses the list would see which of them it has, and could so test a guess at a prompt.
func (f *fetcher) Prefetch(model manifest.ModelID, likely []wire.Demand) {
	if f.cfg.Private {
		return
	}
	f.Exchange.Prefetch(model, slices.DeleteFunc(slices.Clone(likely), func(d wire.Demand) bool {
		slice, known := f.cfg.Metadata.Slice(manifest.Ref{Model: model, Index: d.Index})
		return known && !f.cfg.Store.Has(slice.Hash) && f.cfg.Store.Sibling.Has(slice.Hash)
	}))
}

// inBatches splits the slices into batches, and calls do for several batches at once. The batches in progress together
// take at most budgetBytes, or else are a single slice. Progress counts each slice as awaited until its batch is done.
func (f *fetcher) inBatches(ctx context.Context, m *manifest.Manifest, indexes []int, budgetBytes int64, do func(context.Context, []int) error) error {
	fit := int(min(budgetBytes/largestOf(m, indexes), pullBatches*pullBatchSlices))

	f.pulling.add(len(indexes), bytesOf(m, indexes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(max(fit, 1), pullBatches))
	for batch := range slices.Chunk(indexes, max(fit/pullBatches, 1)) {
		group.Go(func() error {
			defer f.pulling.add(-len(batch), -bytesOf(m, batch))
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return do(ctx, batch)
		})
	}
	return group.Wait()
}

func largestOf(m *manifest.Manifest, indexes []int) int64 {
	largest := 1
	for _, i := range indexes {
		largest = max(largest, m.SliceBytes(i))
	}
	return int64(largest)
}

// fetchMissing fetches those of the slices that are not in the store. It asks at a lower priority than a chat does,
// since no user is waiting on these slices for the next word of a reply.
func (f *fetcher) fetchMissing(ctx context.Context, m *manifest.Manifest, indexes []int) error {
	refs := m.RefsOf(f.disk.missing(m, indexes))
	if len(refs) == 0 {
		return nil
	}
	return f.Fetch(ctx, wire.ClassPrefetch, refs...)
}

// readSlice returns the verified bytes of a slice, in buf if they fit. It fetches the slice if that is missing or
// damaged.
func (f *fetcher) readSlice(ctx context.Context, m *manifest.Manifest, i int, buf []byte) (data []byte, err error) {
	const tries = 3
	defer f.cfg.Store.Cache.Hold(retain.Pin, m.Slice(i).Hash)()
	for range tries {
		if err := f.fetchMissing(ctx, m, []int{i}); err != nil {
			return nil, err
		}
		data, err = f.cfg.Store.Read(m.Slice(i), buf)
		if !errors.Is(err, store.ErrRotten) && !errors.Is(err, store.ErrMissing) {
			break
		}
	}
	return data, err
}

// hotSet returns the indexes of the dense slices and of the experts that the swarm's chatters commonly use. If no
// tracker answers, or the chatter is private (see Prefetch), it goes by the usage profile that the operator published, if there is one.
func (f *fetcher) hotSet(ctx context.Context, m *manifest.Manifest) []int {
	hot := m.DenseSlices()
	demand, err := f.cfg.Trackers.Demand(ctx, m.ID())
	if err != nil || f.cfg.Private {
		demand = nil
		// A profile that cannot be decoded counts as empty.
		profile, _ := popularity.Decode(f.cfg.Metadata.Profiles.Of(m.ID()), m.Len())
		for i, chats := range profile.Uses {
			if chats > 0 {
				hot = append(hot, i)
			}
		}
	}
	for _, d := range demand {
		if i := int(d.Index); m.Dense() <= i && i < m.Len() {
			hot = append(hot, i)
		}
	}
	slices.Sort(hot)
	return slices.Compact(hot)
}

// backlog counts the slices and bytes that pulls still need. The exchange counts only what chats are waiting for.
type backlog struct{ slices, bytes atomic.Int64 }

func (b *backlog) add(slices int, bytes int64) {
	b.slices.Add(int64(slices))
	b.bytes.Add(bytes)
}
