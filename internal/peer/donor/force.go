package donor

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// forceLookupTimeout is how long a forced deletion waits for each of a tracker's answers, and for other holders' word.
	forceLookupTimeout = 3 * time.Second
	// forcePatience takes its place in a second try, if the first has found too few slices that are safe to delete.
	forcePatience = 20 * time.Second
	// forceSearchTimeout is how long it looks for an anchor's proofs of retired slices.
	forceSearchTimeout = 5 * time.Second
)

// Force deletes slices until the donor is within its disk cap, even if they are the swarm's last copies. Those go last, as far as
// other holders' word can tell.
func (d *Donor) Force(ctx context.Context) {
	d.makeWayBriefly(ctx)
	if d.overCap() {
		d.forceOut(ctx, slices.DeleteFunc(d.forceOrder(ctx, forceLookupTimeout), func(h holding) bool { return !h.place.Safe() }))
	}
	// The rest may only seem scarce, because somebody was slow to answer.
	if d.overCap() {
		d.forceOut(ctx, d.forceOrder(ctx, forcePatience))
	}
	if ctx.Err() == nil {
		d.cfg.Store.Cache.Trim()
	}
}

// forceOut deletes some slices in turn, for as long as the donor is over its cap. It deletes none once the owner has interrupted the
// command, since the search that ordered them may have been cut short.
func (d *Donor) forceOut(ctx context.Context, held []holding) {
	d.removing.Lock()
	defer d.removing.Unlock()
	for _, h := range held {
		if ctx.Err() == nil && d.overCap() {
			d.delete(d.judge(h.Slice.Hash, retain.Force))
		}
	}
}

// forceOrder returns all the donor's slices in the order in which they are to go. Each answer may take as long as patience.
func (d *Donor) forceOrder(ctx context.Context, patience time.Duration) []holding {
	var listed, unlisted []audit.Sample
	var unlistedHashes []manifest.Hash
	for _, hash := range d.cfg.Store.ListWithQuarantined() {
		sample := append(d.samplesOf(hash), audit.Sample{Slice: manifest.Slice{Hash: hash}})[0]
		if d.about(hash).Listed {
			listed = append(listed, sample)
		} else {
			unlisted = append(unlisted, sample)
			unlistedHashes = append(unlistedHashes, hash)
		}
	}
	held := lookUp(ctx, listed, func(ctx context.Context, refs []manifest.Ref) ([][]wire.Source, error) {
		return d.holdersBriefly(ctx, refs, patience)
	})
	// A tracker knows which listed slices a seed has, but can only guess at the others. The map has each slice that it has answered for.
	onSeed := make(map[manifest.Hash]bool)
	for _, h := range held {
		onSeed[h.Slice.Hash] = len(d.donorsAmong(h.holders)) < len(h.holders)
	}
	unanswered := listed[len(held):]
	if d.cfg.Trackers.Led() {
		keepers := d.retiredKeepers(ctx, unlistedHashes, patience)
		for _, s := range unlisted {
			held = append(held, holding{Sample: s, holders: keepers[s.Slice.Hash]})
		}
	} else {
		unanswered = append(unanswered, unlisted...)
	}
	held = append(held, d.askRemembered(ctx, unanswered, patience)...)

	onOrigin := d.versionsOnOrigins(ctx, slices.DeleteFunc(slices.Clone(held), func(h holding) bool { return onSeed[h.Slice.Hash] }), patience)
	return d.inOrder(held, func(h holding) retain.Sources {
		seeded, answered := onSeed[h.Slice.Hash]
		sources := d.sourcesIfProved(h)
		sources.Anchored = seeded || onOrigin[h.Ref.Model]
		sources.Presumed = (!answered && d.about(h.Slice.Hash).Listed) || len(d.anchorsOf(h.Slice.Hash, nil)) > 0
		return sources
	})
}

// versionsOnOrigins returns the versions of some slices that a web server, or for a retired version a seed, still has. It has one
// slice of each proved.
func (d *Donor) versionsOnOrigins(ctx context.Context, held []holding, patience time.Duration) map[manifest.ModelID]bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	samples := make(map[manifest.ModelID]audit.Sample)
	for _, h := range held {
		if d.about(h.Slice.Hash).Ours() {
			samples[h.Ref.Model] = h.Sample
		}
	}
	var (
		mu     sync.Mutex
		found  = make(map[manifest.ModelID]bool)
		asking sync.WaitGroup
	)
	for version, sample := range samples {
		var seeds []wire.Source
		if !d.cfg.Trackers.Led() || !d.about(sample.Slice.Hash).Listed {
			seeds = d.rememberedSeeds()
		}
		for _, a := range d.anchorsOf(sample.Slice.Hash, seeds) {
			asking.Go(func() {
				proofs, _ := d.askForOne(ctx, a, sample) // An origin that does not answer is not known to have the version.
				mu.Lock()
				defer mu.Unlock()
				found[version] = found[version] || len(proofs) > 0
			})
		}
	}
	asking.Wait()
	return found
}

// makeWayBriefly is like makeWay, but returns after forceSearchTimeout, even if another search is holding it up.
func (d *Donor) makeWayBriefly(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, forceSearchTimeout)
	go func() {
		defer cancel()
		d.makeWay(ctx)
	}()
	<-ctx.Done()
}

// holdersBriefly is like trackerclient.Client.Holders, but goes on only for as long as the trackers answer promptly, and returns
// the lists that it has by then.
func (d *Donor) holdersBriefly(ctx context.Context, refs []manifest.Ref, patience time.Duration) (lists [][]wire.Source, _ error) {
	for batch := range slices.Chunk(refs, wire.MaxLookupRefs) {
		lookup, cancel := context.WithTimeout(ctx, patience)
		found, err := d.cfg.Trackers.Holders(lookup, batch)
		cancel()
		if err != nil {
			return lists, err
		}
		lists = append(lists, found...)
	}
	return lists, nil
}
