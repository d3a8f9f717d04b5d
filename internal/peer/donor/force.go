package donor

import (
	"context"
	"errors"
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
)

// errCapChanged ends a forced deletion, since the owner has forced only the cap that it began with.
var errCapChanged = errors.New("another command has changed the setting disk meanwhile")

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
	mayGoOn := func() bool {
		if _, now := d.cfg.Store.Room.Usage(); now != capBytes {
			stop(errCapChanged)
		}
		if d.cfg.Host.Paused() && d.forcedBytes() > 0 {
			stop(network.ErrPaused)
		}
		return ctx.Err() == nil
	}
	if !mayGoOn() {
		return context.Cause(ctx)
	}
	watching.Go(func() { // Even a short pause cuts off the answers that are on their way.
		for ctxtime.Sleep(ctx, forceWatchEvery) && mayGoOn() {
		}
	})
	forceOut := func(held []holding) {
		d.removing.Lock()
		defer d.removing.Unlock()
		for _, h := range held {
			due := d.forcedBytes() > 0 && mayGoOn()
			if due && d.delete(d.judge(h.Slice.Hash, retain.Force)) && h.place.MayBeLast() {
				d.sacrificed.Add(1)
			}
		}
	}

	d.makeWayBriefly(ctx)
	refused := make(map[manifest.Hash]bool)
	var found *survey
	premature := false
	try := func(patience time.Duration) {
		if premature = d.trackerIsCatchingUp(); d.forcedBytes() > 0 && mayGoOn() {
			found = d.survey(ctx, d.cfg.Store.ListWithQuarantined(), patience)
			premature = premature || d.trackerIsCatchingUp()
			d.forceOutSafely(ctx, found, patience, refused, forceOut)
		}
	}
	try(forceLookupTimeout)
	try(forcePatience) // Slices may only have seemed scarce because somebody was slow to answer.
	if premature {
		waiting, cancel := context.WithTimeout(ctx, sweepPatience)
		for d.trackerIsCatchingUp() && d.forcedBytes() > 0 && ctxtime.Sleep(waiting, time.Second/10) {
		}
		cancel()
		try(forcePatience)
	}
	if found != nil {
		flawed := make(map[manifest.ModelID]bool)
		for _, h := range found.held {
			flawed[h.Ref.Model] = flawed[h.Ref.Model] || refused[h.Slice.Hash]
		}
		forceOut(d.inOrder(found.held, func(h holding) retain.Sources {
			sources := found.sources(h)
			sources.Probable = sources.Probable && !flawed[h.Ref.Model]
			sources.Presumed = sources.Presumed && !refused[h.Slice.Hash]
			return sources
		}))
	}
	if ctx.Err() == nil {
		d.cfg.Store.Cache.Trim()
	}
	if err := d.DeleteErr(); err != nil && d.forcedBytes() > 0 {
		return err
	}
	return context.Cause(ctx)
}

// trackerIsCatchingUp reports whether lookups are answered only by trackers that may not have heard from every donor yet.
func (d *Donor) trackerIsCatchingUp() bool { return d.cfg.Trackers.InTouch() && !d.cfg.Trackers.Led() }

// Sacrificed returns how many slices the latest call of Force has deleted without hearing of another copy.
func (d *Donor) Sacrificed() int64 { return d.sacrificed.Load() }

// forcedBytes returns how much Force has yet to delete. No copy goes for the sake of a download, which is given up instead.
func (d *Donor) forcedBytes() int64 { return d.cfg.Store.Room.FinishedExcessBytes() }

// forceOutSafely deletes slices that are sure to keep a source. One that an origin only probably has needs a proof of its own, which is
// sought for as long as patience. It adds to refused the slices that the origin turns out to lack.
func (d *Donor) forceOutSafely(ctx context.Context, found *survey, patience time.Duration, refused map[manifest.Hash]bool, forceOut func([]holding)) {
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
		var needNoProof []holding
		for _, h := range batch {
			if sure[h.Slice.Hash] {
				needNoProof = append(needNoProof, h)
			} else if origin, _ := found.originOf(h); h.place.Safe() && proving.Err() == nil {
				plan = append(plan, retain.Deletion{Ref: h.Ref, Slice: h.Slice, Anchors: []retain.Anchor{origin}})
			}
		}
		for _, e := range errandsOf(plan) {
			e.refuses = func(hash manifest.Hash) { refused[hash] = true }
			_, _ = d.deleteProved(proving, e, retain.Force, witnessTimeout) // What is not proved goes later, if it must.
		}
		forceOut(needNoProof)
	}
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
