package donor

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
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
	// ordered is the memory that each call of orderBy uses again.
	ordered []retain.Candidate
	unmark  func()
}

// Force deletes slices until the donor is within a disk cap that has just been set, even if they are the swarm's last copies. Those
// go last, as far as other holders' word can tell. A node that is paused hears no such word, so Force then ends with network.ErrPaused.
func (d *Donor) Force(ctx context.Context, capBytes int64) error {
	d.forcing.Add(1)
	defer d.forcing.Add(-1)
	d.sacrificed.Store(0)

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	f := &forcing{
		donor: d, capBytes: capBytes, stop: stop, found: d.newSurvey(), unmark: func() {},
		refused: make(map[manifest.Hash]bool), flawed: make(map[manifest.ModelID]bool),
	}
	defer f.mark(nil)
	if f.due(ctx) {
		// Even a short pause cuts off the answers that are on their way.
		_, unwatch := ctxtime.Watch(ctx, forceWatchEvery, func(ctx context.Context) error { f.due(ctx); return nil })
		defer unwatch()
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
		f.found.take(ctx, append(d.cfg.Store.List(), d.cfg.Store.Quarantine.List()...), patience)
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

// order is orderBy, for all that has been heard and refused so far.
func (f *forcing) order() []retain.Candidate {
	return f.orderBy(func(hash manifest.Hash, version manifest.ModelID, sources retain.Sources) retain.Sources {
		sources.Probable = sources.Probable && !f.flawed[version]
		sources.Presumed = sources.Presumed && !f.refused[hash]
		return f.settlement.Discount(hash, sources)
	})
}

// orderBy returns the surveyed slices that still have files of the donor's own, in the order in which they are to go, once adjust has
// changed their sources. It overwrites its last result.
func (f *forcing) orderBy(adjust func(manifest.Hash, manifest.ModelID, retain.Sources) retain.Sources) []retain.Candidate {
	d := f.donor
	files := d.cfg.Store
	now := d.situation()
	f.ordered = slices.Grow(f.ordered[:0], len(f.found.hashes))
	for i, hash := range f.found.hashes {
		if sound := files.Has(hash) && !files.Imports.Linked(hash); sound || files.Quarantine.Has(hash) {
			s := f.found.sample(i)
			sources := adjust(hash, s.Ref.Model, f.found.sources(i, s.Ref.Model))
			f.ordered = append(f.ordered, retain.Candidate{Slice: s.Slice, Place: now.Place(d.about(hash), sources)})
		}
	}
	slices.SortFunc(f.ordered, func(a, b retain.Candidate) int { return a.Place.Compare(b.Place) })
	return f.ordered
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
	now := d.situation()
	hopeful := f.orderBy(func(_ manifest.Hash, _ manifest.ModelID, sources retain.Sources) retain.Sources {
		sources.Anchored = sources.Probable
		return sources
	})
	proving, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for batch := range slices.Chunk(hopeful, wire.MaxHashedSpots) {
		var plan []retain.Deletion
		var needNoProof []retain.Candidate
		for _, c := range batch {
			i, _ := found.position(c.Slice.Hash)
			ref := found.sample(i).Ref
			if now.Place(d.about(c.Slice.Hash), found.sources(i, ref.Model)).Safe() {
				needNoProof = append(needNoProof, c)
			} else if origin, _ := found.originOf(i, ref.Model); c.Place.Safe() && proving.Err() == nil {
				plan = append(plan, retain.Deletion{Ref: ref, Slice: c.Slice, Anchors: []retain.Anchor{origin}})
			}
		}
		for _, e := range errandsOf(plan) {
			e.refuses = func(hash manifest.Hash) { f.refused[hash] = true }
			_, _ = d.deleteProved(proving, e, retain.Force, witnessTimeout) // What is not proved goes later, if it must.
		}
		for _, deletion := range plan {
			f.flawed[deletion.Ref.Model] = f.flawed[deletion.Ref.Model] || f.refused[deletion.Slice.Hash]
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
