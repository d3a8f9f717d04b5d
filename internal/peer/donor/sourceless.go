package donor

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Room that is kept for a slice which nobody can send is room that a repair may need.

// sourceCheckEvery is how often a donor that keeps such room asks whether the slices still have a source.
const sourceCheckEvery = 2 * time.Second

var errNoSource = errors.New("nobody has a slice that was ordered, and the room may be needed for a repair")

// fetchWhileSourced is like Fetcher.Fetch, but gives up early if the donor is full, nothing arrives, and a slice has no source.
// It also gives up if the donor is over its cap.
func (d *Donor) fetchWhileSourced(ctx context.Context, class wire.Class, refs []manifest.Ref) error {
	sourcesOf := func(ctx context.Context, refs []manifest.Ref) ([][]wire.Source, error) {
		return d.cfg.Trackers.Lookup(ctx, refs, class) // Unlike Holders, this names chatters too.
	}
	chunks := d.chunksOf(refs)
	ctx, stop := ctxtime.Watch(ctx, sourceCheckEvery, func(ctx context.Context) error {
		if d.overCap() { // The owner has lowered the cap.
			return store.ErrFull
		}
		before := chunks
		chunks = d.chunksOf(refs)
		inTheWay := chunks == before && d.isFull(d.cfg.Metadata.Catalog())
		// Holders is asked too, because Lookup gives remembered peers in place of a tracker's answer.
		lost := inTheWay && d.sourcelessShare(ctx, refs, d.cfg.Trackers.Holders) > 0
		if lost && d.sourcelessShare(ctx, refs, sourcesOf) > 0 {
			return errNoSource
		}
		return nil
	})
	defer stop()
	return d.cfg.Fetcher.Fetch(ctx, class, refs...)
}

// chunksOf counts the chunks that the store has of some slices.
func (d *Donor) chunksOf(refs []manifest.Ref) (n int) {
	for _, ref := range refs {
		slice, _ := d.cfg.Metadata.Slice(ref) // A slice that has just been withdrawn has none.
		n += d.cfg.Store.Have(slice.Hash).Len()
	}
	return n
}

// sourcelessShare returns the share of some slices, among those that the donor lacks, that no peer or web server has.
// It is zero unless a tracker says so.
func (d *Donor) sourcelessShare(ctx context.Context, refs []manifest.Ref, sourcesOf holdersFunc) float64 {
	refs = slices.DeleteFunc(slices.Clone(refs), d.keeps)
	if len(refs) == 0 || !d.cfg.Trackers.Led() {
		return 0
	}
	lists, _ := sourcesOf(ctx, refs)
	sourceless := 0
	for i, sources := range lists {
		onPeer := slices.ContainsFunc(sources, func(s wire.Source) bool { return s.Whole })
		if entry, _ := d.cfg.Metadata.Catalog().Model(refs[i].Model); !onPeer && entry.URL == "" {
			sourceless++
		}
	}
	return float64(sourceless) / float64(len(refs))
}
