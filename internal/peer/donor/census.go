package donor

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// relookTimeout is how long a proved deletion waits for a tracker to say who else still has the slice.
const relookTimeout = 2 * time.Second

// slicesInHand is how many slices a donor works on at a time, where it need not compare them all. Each takes over a kilobyte meanwhile.
const slicesInHand = 4096

// batches yields a store's slices in a random order, at most n at a time.
func batches(s *store.Store, n int) iter.Seq[[]manifest.Hash] {
	return func(yield func([]manifest.Hash) bool) {
		var batch []manifest.Hash
		for hash := range s.All {
			if batch = append(batch, hash); len(batch) == n {
				if !yield(batch) {
					return
				}
				batch = nil
			}
		}
		if len(batch) > 0 {
			yield(batch)
		}
	}
}

// A holding is one of this donor's slices, and what is known of the other copies.
type holding struct {
	audit.Sample
	holders []wire.Source
	// place is set by inOrder.
	place retain.Place
}

func hashesOf(held []holding) []manifest.Hash {
	hashes := make([]manifest.Hash, len(held))
	for i, h := range held {
		hashes[i] = h.Slice.Hash
	}
	return hashes
}

// A holdersFunc returns the other holders of each of some slices, or of the first few if it fails.
type holdersFunc func(context.Context, []manifest.Ref) ([][]wire.Source, error)

// lookUp returns the holdings of the samples for which a tracker answers, which are the first ones.
func lookUp(ctx context.Context, samples []audit.Sample, holders holdersFunc) (held []holding) {
	refs := make([]manifest.Ref, len(samples))
	for i, s := range samples {
		refs[i] = s.Ref
	}
	lists, _ := holders(ctx, refs)
	for i, list := range lists {
		held = append(held, holding{Sample: samples[i], holders: list})
	}
	return held
}

// inOrder sorts holdings into the order in which they are to go.
func (d *Donor) inOrder(held []holding, sourcesOf func(holding) retain.Sources) []holding {
	now := d.situation()
	for i, h := range held {
		held[i].place = now.Place(d.about(h.Slice.Hash), sourcesOf(h))
	}
	slices.SortFunc(held, func(a, b holding) int { return a.place.Compare(b.place) })
	return held
}

// sourcesIfProved returns the sources of a slice that is to go only on an anchor's proof.
func (d *Donor) sourcesIfProved(h holding) retain.Sources {
	return retain.Sources{Anchored: true, Doubled: d.cfg.Store.Imports.Imported(h.Slice.Hash), Donors: d.donorsAmong(h.holders)}
}

func (d *Donor) donorsAmong(holders []wire.Source) (ids []wire.PeerID) {
	for _, h := range holders {
		if !d.isSeed(h.ID) {
			ids = append(ids, h.ID)
		}
	}
	return ids
}

// A census is what one round of shedding knows of the other copies. A round may last minutes, in which other donors shed too.
// It is safe for concurrent use. In a nil census, nothing ever changes.
type census struct {
	donor *Donor

	mu   sync.Mutex
	held map[manifest.Hash]holding
	// outdated means that some slice has become scarcer, or been refused, since the last call of remaining.
	outdated bool
	// scarcer holds the slices that have become so since then. Several anchors may prove the same one.
	scarcer map[manifest.Hash]bool
}

func newCensus(d *Donor, held []holding) *census {
	c := &census{donor: d, held: make(map[manifest.Hash]holding, len(held)), scarcer: make(map[manifest.Hash]bool)}
	for _, h := range held {
		c.held[h.Slice.Hash] = h
	}
	return c
}

// lookAgain returns those of some slices that have become scarcer since they were planned, or all if ctx has ended. It records only
// such changes, so that a round comes to an end even if the trackers disagree.
func (c *census) lookAgain(ctx context.Context, samples []audit.Sample) map[manifest.Hash]bool {
	if c == nil {
		return nil
	}
	d := c.donor
	lookup, cancel := context.WithTimeout(ctx, relookTimeout)
	defer cancel()
	fresh := d.inOrder(lookUp(lookup, samples, d.cfg.Trackers.Holders), d.sourcesIfProved)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, h := range fresh {
		if hash := h.Slice.Hash; h.place.ScarcerThan(c.held[hash].place) {
			c.scarcer[hash] = true
			c.held[hash] = h
			c.outdated = true
		}
	}
	scarcer := make(map[manifest.Hash]bool)
	for _, s := range samples {
		scarcer[s.Slice.Hash] = c.scarcer[s.Slice.Hash] || ctx.Err() != nil
	}
	return scarcer
}

// outdate makes the round plan again.
func (c *census) outdate() {
	if c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.outdated = true
	}
}

// remaining returns the holdings that still have their files, in their new order, or nil unless the census is outdated.
func (c *census) remaining() (held []holding) {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.outdated {
		return nil
	}
	c.outdated = false
	clear(c.scarcer)
	files := c.donor.cfg.Store
	for hash, h := range c.held {
		if files.Has(hash) && !files.Imports.Linked(hash) {
			held = append(held, h)
		}
	}
	slices.SortFunc(held, func(a, b holding) int { return a.place.Compare(b.place) })
	return held
}
