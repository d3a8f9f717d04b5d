package donor

import (
	"context"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An owner who lowers the disk cap, or raises the headroom, gets the space back, even if some slices are then left with fewer than
// wire.Floor copies. The trackers repair those. The donor deletes the slices with the most other copies first.
//
// This is called shedding, and it is done in rounds. Each slice to be deleted needs the proof of one anchor (package retain). While
// there is none the donor keeps its files and fetches nothing, and tries again in each round.
//
// The slices of a withdrawn or replaced model go first, as they do for an order (makeway.go).

const (
	capCheckEvery = time.Second
	// maxShedPause bounds the random pause after each round of deleting slices to get under the disk cap. It keeps two donors that
	// each need the other to prove a copy from colliding again.
	maxShedPause = 6 * time.Second
	warnEvery    = time.Hour
	// headroomSlackBytes is how far the disk's free space may fall below the headroom before the donor sheds. A file takes a little
	// more room than its slice, so with no slack the last slice to fit would be deleted and fetched for ever.
	headroomSlackBytes = 256 << 10
	// sweepPatience is how long a donor that is over its cap waits to learn whether some of its slices are obsolete, before it
	// deletes listed ones in their place. It is longer than a tracker takes to catch up.
	sweepPatience = 3 * time.Minute
	// stuckPausePerSlice lengthens the pause after a round that has deleted nothing, up to maxStuckPause. Each round looks up
	// every slice, and an anchor may be away for days.
	stuckPausePerSlice = time.Millisecond
	maxStuckPause      = 20 * time.Second

	// witnessTimeout is how long a witness may take to accept a connection, and then over each slice.
	witnessTimeout = 8 * time.Second
	// challengeTimeout ends a challenge while what has been proved is still fresh. A witness that has failed once may take all of
	// that time over one slice, in case its disk is only slow.
	challengeTimeout = audit.Timeout - 5*time.Second
	witnessesAtOnce  = 16
)

// A holding is one of this donor's slices, and what is known of the other copies.
type holding struct {
	audit.Sample
	holders []wire.Source
}

// ExcessBytes returns how many bytes the donor stores beyond its disk cap, or beyond what leaves the headroom free.
func (d *Donor) ExcessBytes() int64 {
	usedBytes, capBytes := d.cfg.Store.Room.Usage()
	if d.vacating() {
		return usedBytes
	}
	heldBytes := usedBytes + d.cfg.Store.Room.ObsoleteBytes()
	if d.belowHeadroom.Load() {
		return max(heldBytes-capBytes, min(d.cfg.Store.Room.Space().ShortBytes, heldBytes), 0)
	}
	return max(heldBytes-capBytes, 0)
}

func (d *Donor) overCap() bool {
	usedBytes, capBytes := d.cfg.Store.Room.Usage()
	return usedBytes+d.cfg.Store.Room.ObsoleteBytes() > capBytes
}

// keepWithinCap deletes slices whenever the donor stores more than its owner allows, until ctx ends.
func (d *Donor) keepWithinCap(ctx context.Context) {
	failures := make(map[retain.AnchorID]int) // failures counts, for each anchor, the rounds in which it has failed to prove its copies.
	var warned time.Time
	for {
		pause := capCheckEvery
		d.trimObsolete(ctx)
		if excessBytes := d.ExcessBytes(); excessBytes > 0 {
			pause += rand.N(maxShedPause)
			if stuck := d.shed(ctx, failures); stuck && !d.vacating() && time.Since(warned) > warnEvery {
				warned = time.Now()
				d.cfg.Log.Warn("this donor is over its disk cap or its headroom, and keeps the slices that are left, because "+ErrUnanchored.Error()+"; "+
					"they will be deleted once one is, or a week after their model was withdrawn, "+
					"or at once if you run `kestrel config disk SIZE --force`", "excess", units.Bytes(d.ExcessBytes()))
			}
			if d.ExcessBytes() >= excessBytes {
				pause += min(time.Duration(len(d.cfg.Store.List()))*stuckPausePerSlice, maxStuckPause)
			}
		}
		if d.ExcessBytes() == 0 {
			d.handOn(nil)
			clear(failures)
			warned = time.Time{}
		}
		if !ctxtime.Sleep(ctx, pause) {
			return
		}
	}
}

// trimObsolete notes whether the disk has less than its headroom free, and deletes the unfinished and obsolete slices that are
// beyond the owner's limits, except for last copies.
func (d *Donor) trimObsolete(ctx context.Context) {
	if d.vacating() {
		d.sweep(time.Now())
		return
	}
	shortBytes := d.cfg.Store.Room.Space().ShortBytes
	if shortBytes <= headroomSlackBytes && !d.belowHeadroom.Load() {
		shortBytes = 0
	}
	d.cfg.Store.Cache.FreeAbandoned(shortBytes)
	d.belowHeadroom.Store(shortBytes > 0)
	if d.ExcessBytes() > 0 && d.markedVersion.Load() == d.cfg.Metadata.Catalog().Version {
		d.makeWay(ctx)
	}
}

// shed runs one round of deleting slices to get under the disk cap. It returns true if it found no slice that it could safely delete.
func (d *Donor) shed(ctx context.Context, failures map[retain.AnchorID]int) (stuck bool) {
	excessBytes := d.ExcessBytes()
	// Listed slices go in place of obsolete ones only once those have turned out to be last copies.
	if !d.vacating() && !d.withholdsRetired() {
		excessBytes -= d.cfg.Store.Room.ObsoleteBytes()
	}
	if !d.vacating() && time.Since(d.started) < sweepPatience {
		excessBytes -= d.unsweptBytes()
	}
	if excessBytes <= 0 {
		d.handOn(nil)
		return false
	}
	before := d.ExcessBytes()
	held := d.bestSuppliedFirst(ctx, d.cfg.Trackers.Holders)
	plan := retain.Plan(d.worthShedding(held), excessBytes, failures)
	if len(plan) == 0 {
		clear(failures) // Peers that failed to prove their copies get another chance in the next round.
	}
	d.shedOntoAnchors(ctx, plan, failures)
	if d.ExcessBytes() < before {
		held = nil
	} else if d.vacating() {
		d.canvass(ctx)
	}
	d.handOn(held)
	return len(plan) == 0
}

// shedOntoAnchors deletes the slices that their anchors prove, and counts a failure for each anchor that proves none.
func (d *Donor) shedOntoAnchors(ctx context.Context, plan []retain.Deletion, failures map[retain.AnchorID]int) {
	var (
		mu        sync.Mutex
		examining errgroup.Group
	)
	examining.SetLimit(witnessesAtOnce)
	slow := maps.Clone(failures)
	for _, e := range errandsOf(plan) {
		patience := witnessTimeout
		if slow[e.ID()] > 0 {
			patience = challengeTimeout
		}
		examining.Go(func() error {
			if provedAny, err := d.deleteProved(ctx, e, retain.Shed, patience); !provedAny {
				d.cfg.Log.Debug("a holder did not prove that it has the slices that this donor wants to delete", "holder", e.Anchor, "error", err)
				mu.Lock()
				defer mu.Unlock()
				failures[e.ID()]++
			}
			return nil
		})
	}
	_ = examining.Wait() // No goroutine of the group returns an error.
}

// A holdersFunc returns the other holders of each of some slices, or of the first few if it fails.
type holdersFunc func(context.Context, []manifest.Ref) ([][]wire.Source, error)

// lookUp returns the holdings of the samples for which a tracker answers. Until one does, every copy counts as the last.
func lookUp(ctx context.Context, samples []audit.Sample, holders holdersFunc) (held []holding) {
	refs := make([]manifest.Ref, len(samples))
	for i, s := range samples {
		refs[i] = s.Ref
	}
	lists, _ := holders(ctx, refs)
	for i, list := range lists {
		held = append(held, holding{samples[i], list})
	}
	return held
}

// bestSuppliedFirst returns the slices that can be shed, beginning with those for which a tracker lists the most other holders.
func (d *Donor) bestSuppliedFirst(ctx context.Context, holders holdersFunc) []holding {
	var samples []audit.Sample
	for ofSlice := range d.provable(slices.Values(d.cfg.Store.List()), retain.Shed) {
		samples = append(samples, ofSlice[0])
	}
	held := lookUp(ctx, shuffled(samples), holders)
	slices.SortStableFunc(held, func(a, b holding) int { return len(b.holders) - len(a.holders) })
	return held
}

// deletionOf returns a holding with its anchors, except for those that are ruled out.
func (d *Donor) deletionOf(h holding, ruledOut func(retain.Anchor) bool) retain.Deletion {
	return retain.Deletion{Ref: h.Ref, Slice: h.Slice, Anchors: slices.DeleteFunc(d.anchorsOf(h.Slice.Hash, h.holders), ruledOut)}
}

// worthShedding yields those of some holdings whose deletion would bring the donor nearer to its limits.
func (d *Donor) worthShedding(held []holding) iter.Seq[retain.Deletion] {
	onlyForHeadroom := !d.overCap() && !d.vacating()
	return func(yield func(retain.Deletion) bool) {
		for _, h := range held {
			// A file that the owner's chats use too stays on the disk when the donor deletes it.
			freesNothing := onlyForHeadroom && d.cfg.Store.Room.FreeableBytes(h.Slice.Hash) == 0
			if !freesNothing && !yield(d.deletionOf(h, func(retain.Anchor) bool { return false })) {
				return
			}
		}
	}
}
