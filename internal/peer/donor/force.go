package donor

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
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

// ErrLastCopies means that Force has stopped before the slices that nobody else has proved.
var ErrLastCopies = errors.New("nobody has proved another copy of the slices that are left, so they may be the swarm's last")

// A forcing is one call of Force.
type forcing struct {
	donor    *Donor
	capBytes int64
	// sacrifices means that the cap is to be met even with last copies.
	sacrifices bool
	// offline means that it is to be met although nobody can be asked.
	offline    bool
	stop       context.CancelCauseFunc
	found      *survey
	proofs     *proofSearch
	settlement retain.Settlement
	// ordered is the memory that each call of orderBy uses again.
	ordered []retain.Candidate
	unmark  func()
}

// Force deletes slices until the donor is within a disk cap that has just been set. Each needs a proof, which any other donor may give,
// so Force may end with ErrLastCopies, or with network.ErrPaused if the node is paused.
//
// If sacrifices is set it waits only briefly for proofs, and then deletes the rest too, even if the node was paused at the start. The
// last copies go last, as far as other holders' word can tell.
func (d *Donor) Force(ctx context.Context, capBytes int64, sacrifices bool) error {
	d.forcing.Add(1)
	defer d.forcing.Add(-1)
	d.sacrificed.Store(0)

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	f := &forcing{donor: d, capBytes: capBytes, sacrifices: sacrifices, stop: stop, found: d.newSurvey(), unmark: func() {}}
	f.proofs = newProofSearch(f.found)
	f.offline = sacrifices && d.cfg.Host.Paused()
	defer f.mark(nil)
	switch {
	case !f.due(ctx):
	case f.offline:
		f.found.choose(slices.Collect(d.cfg.Store.AllWithQuarantined))
		f.sacrificeRest(ctx)
	default:
		f.shrink(ctx)
	}
	if ctx.Err() == nil {
		d.cfg.Store.Cache.Trim()
	}
	switch {
	case d.forcedBytes() <= 0, ctx.Err() != nil && d.DeleteErr() == nil:
		return context.Cause(ctx)
	case sacrifices:
		return d.DeleteErr()
	}
	return cmp.Or(d.Obstacle(), ErrLastCopies)
}

// shrink deletes the excess with the help of the other holders.
func (f *forcing) shrink(ctx context.Context) {
	// Even a short pause cuts off the answers that are on their way.
	_, unwatch := ctxtime.Watch(ctx, forceWatchEvery, func(ctx context.Context) error { f.due(ctx); return nil })
	defer unwatch()
	f.mark(f.donor.cfg.Store.List())
	f.makeWayBriefly(ctx)
	f.explore(ctx)
	if !f.due(ctx) {
		return
	}
	if !f.sacrifices {
		f.settle(ctx, ctx)
		f.proveRest(ctx)
		return
	}
	proving, cancel := context.WithTimeout(ctx, forcePatience)
	defer cancel()
	f.settle(ctx, proving)
	f.proofs.delete(proving, f.orderBy(f.proofs.adjust), f.proofs.anyHolders)
	f.sacrificeRest(ctx)
}

// due reports whether more is to be deleted. It ends ctx if the cap has changed, or the node has been paused.
func (f *forcing) due(ctx context.Context) bool {
	d := f.donor
	if _, capBytes := d.cfg.Store.Room.Usage(); capBytes != f.capBytes {
		f.stop(errCapChanged)
	}
	over := d.forcedBytes() > 0
	if over && d.cfg.Host.Paused() && !f.offline {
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

// settle deletes spare slices, as a retain.Settlement says. Donors whose word keeps changing are heeded for sweepPatience. Once proving
// has ended, their word is enough.
func (f *forcing) settle(ctx, proving context.Context) {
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
		spare := f.settlement.Spare(f.order(), d.forcedBytes())
		f.proofs.delete(proving, spare, f.proofs.anyHolders)
		if f.sacrifices && proving.Err() != nil {
			f.sacrifice(ctx, spare)
		}
	}
}

// proveRest deletes whatever else anybody proves. A holder refuses a slice that it has marked, so this donor takes its own marks away,
// and asks again for a while. That is longer if a holder is undecided, since it may be a forced donor that is still exploring.
func (f *forcing) proveRest(ctx context.Context) {
	d := f.donor
	f.mark(nil)
	clear(f.proofs.failures)
	for progressAt := time.Now(); f.due(ctx) && d.DeleteErr() == nil; f.found.askAgain(ctx) {
		excessBytes := d.forcedBytes()
		fruitless := time.Since(progressAt)
		f.proofs.delete(ctx, f.orderBy(f.proofs.adjust), f.proofs.anyHolders)
		if d.forcedBytes() < excessBytes {
			progressAt = time.Now()
			fruitless = 0
		}
		if d.forcedBytes() <= 0 || fruitless >= f.patienceForRest() {
			return
		}
		ctxtime.Sleep(ctx, minSettlePause+rand.N(time.Second))
	}
}

// patienceForRest returns how long it is worth asking again for the slices that are left.
func (f *forcing) patienceForRest() (patience time.Duration) {
	for _, c := range f.orderBy(f.proofs.adjust) {
		i, _ := f.found.position(c.Slice.Hash)
		if len(mentionsOf(f.found.undecided, i)) > 0 {
			return forceSearchTimeout + forceLookupTimeout + forcePatience
		}
		if len(f.found.witnessesIn(i, f.found.kept, f.found.uncounted, f.found.stale)) > 0 {
			patience = forceLookupTimeout
		}
	}
	return patience
}

// mark makes the donor vouch for all but some slices (witness.go).
func (f *forcing) mark(hashes []manifest.Hash) {
	defer f.unmark() // The earlier marks go last, so that no slice is unmarked in between.
	f.unmark = f.donor.cfg.Trackers.Deleting(hashes...)
}

// order is orderBy, for all that has been heard and refused so far.
func (f *forcing) order() []retain.Candidate {
	return f.orderBy(func(hash manifest.Hash, version manifest.ModelID, sources retain.Sources) retain.Sources {
		return f.settlement.Discount(hash, f.proofs.adjust(hash, version, sources))
	})
}

// orderBy returns the surveyed slices that still have files of the donor's own, in the order in which they are to go, once adjust has
// changed their sources. It overwrites its last result.
func (f *forcing) orderBy(adjust func(manifest.Hash, manifest.ModelID, retain.Sources) retain.Sources) []retain.Candidate {
	d := f.donor
	now := d.situation()
	f.ordered = slices.Grow(f.ordered[:0], len(f.found.hashes))
	for i, hash := range f.found.hashes {
		if hasFileOf(d.cfg.Store, hash) {
			s := f.found.sample(i)
			sources := adjust(hash, s.Ref.Model, f.found.sources(i, s.Ref.Model))
			f.ordered = append(f.ordered, retain.Candidate{Slice: s.Slice, Place: now.Place(d.about(hash), sources)})
		}
	}
	slices.SortFunc(f.ordered, func(a, b retain.Candidate) int { return a.Place.Compare(b.Place) })
	return f.ordered
}

// hasFileOf reports whether a store has a file of its own, sound or damaged, for a slice.
func hasFileOf(files *store.Store, hash manifest.Hash) bool {
	sound := files.Has(hash) && !files.Imports.Linked(hash)
	return sound || files.Quarantine.Has(hash)
}

// sacrificeRest deletes the rest of the excess with no proof. It first verifies the files that the donor has not read since it started,
// or it might keep damaged ones in place of sound last copies.
func (f *forcing) sacrificeRest(ctx context.Context) {
	d := f.donor
	var unchecked []manifest.Hash
	for _, hash := range f.found.hashes {
		if d.cfg.Trackers.AwaitsCheck(hash) && d.cfg.Store.Has(hash) {
			unchecked = append(unchecked, hash)
		}
	}
	if f.due(ctx) && len(unchecked) > 0 && d.cfg.Store.Checker.CheckOnly(ctx, unchecked) == nil {
		d.cfg.Trackers.Checked(unchecked...)
	}
	f.sacrifice(ctx, f.order())
}

// sacrifice deletes some slices in turn with no proof, for as long as that is due.
func (f *forcing) sacrifice(ctx context.Context, candidates []retain.Candidate) {
	d := f.donor
	d.removing.Lock()
	defer d.removing.Unlock()
	for _, c := range candidates {
		deleted := f.due(ctx) && d.delete(d.judge(c.Slice.Hash, retain.Sacrifice))
		if deleted && !c.Place.Safe() {
			d.sacrificed.Add(1)
		}
	}
}

// trackerIsCatchingUp reports whether lookups are answered only by trackers that may not have heard from every donor yet.
func (d *Donor) trackerIsCatchingUp() bool { return d.cfg.Trackers.InTouch() && !d.cfg.Trackers.Led() }

// Sacrificed returns how many slices the latest call of Force has deleted with no proof of another copy.
func (d *Donor) Sacrificed() int64 { return d.sacrificed.Load() }

// forcedBytes returns how much Force has yet to delete. No copy goes for the sake of a download, which is given up instead.
func (d *Donor) forcedBytes() int64 { return d.cfg.Store.Room.FinishedExcessBytes() }

// deleteSafely deletes the slices that an anchor proves within patience, and those that need no proof.
func (f *forcing) deleteSafely(ctx context.Context, patience time.Duration) {
	hopeful := f.orderBy(func(hash manifest.Hash, version manifest.ModelID, sources retain.Sources) retain.Sources {
		i, _ := f.found.position(hash)
		sources.Anchored = len(f.proofs.anchors(i, version)) > 0
		return sources
	})
	hopeful = slices.DeleteFunc(hopeful, func(c retain.Candidate) bool { return !c.Place.Safe() })
	if f.sacrifices {
		harmless := 0 // Those come first, and a large donor has no memory for a second list.
		for harmless < len(hopeful) && hopeful[harmless].Place.LosesNothing() {
			harmless++
		}
		f.sacrifice(ctx, hopeful[:harmless])
	}
	proving, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	f.proofs.delete(proving, hopeful, f.proofs.anchors) // What is not proved goes later, if it must.
	clear(f.proofs.failures)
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
