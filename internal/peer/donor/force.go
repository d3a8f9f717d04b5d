package donor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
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
	// forceWatchEvery is how often it looks whether the node has been paused.
	forceWatchEvery = 5 * time.Millisecond
	// minSettlePause is added to the time of a pass, to bound the random pause after it. Two donors that mark the same slice at one
	// moment both keep it, so they must fall out of step.
	minSettlePause = 50 * time.Millisecond
)

// errCapChanged ends a forced deletion, since the owner has forced only the cap that it began with.
var errCapChanged = errors.New("another command has changed the setting disk meanwhile")

// A forcing is one call of Force.
type forcing struct {
	donor    *Donor
	capBytes int64
	stop     context.CancelCauseFunc
	found    *survey
	// refused holds the slices that an origin has turned out to lack, and flawed their versions.
	refused    map[manifest.Hash]bool
	flawed     map[manifest.ModelID]bool
	settlement retain.Settlement
	unmark     func()
}

// Force deletes slices until the donor is within a disk cap that has just been set, even if they are the swarm's last copies. Those
// go last, as far as other holders' word can tell. A node that is paused hears no such word, so Force then ends with network.ErrPaused.
func (d *Donor) Force(ctx context.Context, capBytes int64) error {
	d.forcing.Add(1)
	defer d.forcing.Add(-1)
	d.sacrificed.Store(0)
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	f := &forcing{
		donor: d, capBytes: capBytes, stop: stop, found: d.newSurvey(), unmark: func() {},
		refused: make(map[manifest.Hash]bool), flawed: make(map[manifest.ModelID]bool),
	}
	defer f.mark(nil)
	if f.due(ctx) {
		watching.Go(func() { // Even a short pause cuts off the answers that are on their way.
			for ctxtime.Sleep(ctx, forceWatchEvery) {
				f.due(ctx)
			}
		})
		f.mark(d.cfg.Store.List())
		f.makeWayBriefly(ctx)
		f.explore(ctx)
		f.settle(ctx)
	}
	if ctx.Err() == nil {
		d.cfg.Store.Cache.Trim()
	}
	if err := d.DeleteErr(); err != nil && d.forcedBytes() > 0 {
		return err
	}
	return context.Cause(ctx)
}

// due reports whether more is to be deleted. It ends ctx if the cap has changed, or the node has been paused.
func (f *forcing) due(ctx context.Context) bool {
	d := f.donor
	if _, capBytes := d.cfg.Store.Room.Usage(); capBytes != f.capBytes {
		f.stop(errCapChanged)
	}
	over := d.forcedBytes() > 0
	if over && d.cfg.Host.Paused() {
		f.stop(network.ErrPaused)
	}
	return over && ctx.Err() == nil
}

// explore finds out who else has what, and deletes the slices that are sure to keep a source. It asks twice, since slices may only
// seem scarce because somebody is slow to answer, and once more if the tracker was still catching up.
func (f *forcing) explore(ctx context.Context) {
	d := f.donor
	try := func(patience time.Duration) (premature bool) {
		if !f.due(ctx) {
			return false
		}
		premature = d.trackerIsCatchingUp()
		f.found.take(ctx, slices.Collect(d.cfg.Store.AllWithQuarantined), patience)
		premature = premature || d.trackerIsCatchingUp()
		f.deleteSafely(ctx, patience)
		return premature
	}
	try(forceLookupTimeout)
	if try(forcePatience) {
		waiting, cancel := context.WithTimeout(ctx, sweepPatience)
		defer cancel()
		for d.trackerIsCatchingUp() && f.due(ctx) && ctxtime.Sleep(waiting, time.Second/10) {
		}
		try(forcePatience)
	}
}

// settle deletes the rest of the excess, as a retain.Settlement says. Donors whose word keeps changing are heeded for sweepPatience.
func (f *forcing) settle(ctx context.Context) {
	if !f.due(ctx) {
		return
	}
	d := f.donor
	var pause time.Duration
	for began := time.Now(); f.due(ctx) && time.Since(began) < sweepPatience; {
		marks, settled := f.settlement.Mark(f.order(), d.forcedBytes())
		if settled {
			break
		}
		f.mark(marks)
		ctxtime.Sleep(ctx, pause)
		asked := time.Now()
		f.found.askAgain(ctx)
		pause = rand.N(minSettlePause + min(time.Since(asked), forceLookupTimeout))
		f.delete(ctx, f.settlement.Spare(f.order(), d.forcedBytes()))
	}
	f.delete(ctx, f.order())
}

// mark makes the donor vouch for all but some slices (witness.go).
func (f *forcing) mark(hashes []manifest.Hash) {
	defer f.unmark() // The earlier marks go last, so that no slice is unmarked in between.
	f.unmark = f.donor.cfg.Trackers.Deleting(hashes...)
}

// order returns the surveyed slices that still have files of the donor's own, in the order in which they are to go.
func (f *forcing) order() (order []retain.Candidate) {
	files := f.donor.cfg.Store
	sourcesOf := func(h holding) retain.Sources {
		sources := f.found.sources(h)
		sources.Probable = sources.Probable && !f.flawed[h.Ref.Model]
		sources.Presumed = sources.Presumed && !f.refused[h.Slice.Hash]
		return f.settlement.Discount(h.Slice.Hash, sources)
	}
	for _, h := range f.donor.inOrder(f.found.held, sourcesOf) {
		sound := files.Has(h.Slice.Hash) && !files.Imports.Linked(h.Slice.Hash)
		if sound || files.Quarantine.Has(h.Slice.Hash) {
			order = append(order, retain.Candidate{Slice: h.Slice, Place: h.place})
		}
	}
	return order
}

// delete deletes some slices in turn, for as long as that is due.
func (f *forcing) delete(ctx context.Context, candidates []retain.Candidate) {
	d := f.donor
	d.removing.Lock()
	defer d.removing.Unlock()
	for _, c := range candidates {
		deleted := f.due(ctx) && d.delete(d.judge(c.Slice.Hash, retain.Force))
		if deleted && c.Place.MayBeLast() {
			d.sacrificed.Add(1)
		}
	}
}

// trackerIsCatchingUp reports whether lookups are answered only by trackers that may not have heard from every donor yet.
func (d *Donor) trackerIsCatchingUp() bool { return d.cfg.Trackers.InTouch() && !d.cfg.Trackers.Led() }

// Sacrificed returns how many slices the latest call of Force has deleted without hearing of another copy.
func (d *Donor) Sacrificed() int64 { return d.sacrificed.Load() }

// forcedBytes returns how much Force has yet to delete. No copy goes for the sake of a download, which is given up instead.
func (d *Donor) forcedBytes() int64 { return d.cfg.Store.Room.FinishedExcessBytes() }

// deleteSafely deletes slices that are sure to keep a source. One that an origin only probably has needs a proof of its own, which is
// sought for as long as patience.
func (f *forcing) deleteSafely(ctx context.Context, patience time.Duration) {
	d := f.donor
	found := f.found
	sure := make(map[manifest.Hash]bool)
	for _, h := range d.inOrder(found.held, found.sources) {
		sure[h.Slice.Hash] = h.place.Safe()
	}
	hopeful := d.inOrder(found.held, func(h holding) retain.Sources {
		sources := found.sources(h)
		_, sources.Anchored = found.originOf(h)
		return sources
	})
	proving, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for batch := range slices.Chunk(hopeful, wire.MaxHashedSpots) {
		var plan []retain.Deletion
		var needNoProof []retain.Candidate
		for _, h := range batch {
			if sure[h.Slice.Hash] {
				needNoProof = append(needNoProof, retain.Candidate{Slice: h.Slice, Place: h.place})
			} else if origin, _ := found.originOf(h); h.place.Safe() && proving.Err() == nil {
				plan = append(plan, retain.Deletion{Ref: h.Ref, Slice: h.Slice, Anchors: []retain.Anchor{origin}})
			}
		}
		for _, e := range errandsOf(plan) {
			e.refuses = func(hash manifest.Hash) { f.refused[hash] = true }
			_, _ = d.deleteProved(proving, e, retain.Force, witnessTimeout) // What is not proved goes later, if it must.
		}
		for _, h := range batch {
			f.flawed[h.Ref.Model] = f.flawed[h.Ref.Model] || f.refused[h.Slice.Hash]
		}
		f.delete(ctx, needNoProof)
	}
}

// makeWayBriefly is like makeWay, but returns after forceSearchTimeout, even if another search is holding it up.
// It first notes who keeps the retired slices, since a holder may fall silent during the search.
func (f *forcing) makeWayBriefly(ctx context.Context) {
	d := f.donor
	ctx, cancel := context.WithTimeout(ctx, forceSearchTimeout)
	f.found.hear(d.retiredInventories(ctx, d.cfg.Store.List(), inventoryPatience))
	go func() {
		defer cancel()
		d.makeWay(ctx)
	}()
	<-ctx.Done()
}
