package donor

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An owner who lowers the disk cap, or raises the headroom, gets the space back, even if some slices are then left with fewer than
// wire.Floor copies. The trackers repair those. The donor deletes the slices with the most other copies first.
//
// This is called shedding, and it is done in rounds. Each slice to be deleted needs the proof of one anchor (grounds.go). While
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
	// witnessBatchBytes is roughly the most that one challenge asks a witness to read, so that a slow disk can answer in time.
	witnessBatchBytes = 128 << 20
	// witnessShare is how many slices are put to one witness before another is chosen. Fewer would need more connections, and more
	// would leave the reading to a few disks.
	witnessShare = 8
	// witnessChances is in how many rounds another donor may fail to prove its copies, before this donor prefers to delete slices
	// that other donors hold.
	witnessChances = 2
)

// A holding is one of this donor's slices, and what is known of the other copies.
type holding struct {
	audit.Sample
	holders []wire.Source
	// lookedUp means that a tracker has answered. Until one does, nothing says which slices the swarm needs least.
	lookedUp bool
	anchor   anchor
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
	failures := make(map[anchorID]int) // failures counts, for each anchor, the rounds in which it has failed to prove its copies.
	var warned time.Time
	for {
		pause := capCheckEvery
		d.besideCandidates()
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
func (d *Donor) shed(ctx context.Context, failures map[anchorID]int) (stuck bool) {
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
	victims := d.chooseVictims(held, excessBytes, failures)
	if len(victims) == 0 {
		clear(failures) // Peers that failed to prove their copies get another chance in the next round.
	}
	d.shedOntoAnchors(ctx, victims, failures)
	if d.ExcessBytes() < before {
		held = nil
	} else if d.vacating() {
		d.canvass(ctx)
	}
	d.handOn(held)
	return len(victims) == 0
}

// shedOntoAnchors deletes the slices that their anchors prove, and counts a failure for each anchor that proves none.
func (d *Donor) shedOntoAnchors(ctx context.Context, victims []holding, failures map[anchorID]int) {
	byAnchor := make(map[anchorID][]holding)
	for _, h := range victims {
		byAnchor[h.anchor.id()] = append(byAnchor[h.anchor.id()], h)
	}
	var (
		mu        sync.Mutex
		examining errgroup.Group
	)
	examining.SetLimit(witnessesAtOnce)
	slow := maps.Clone(failures)
	for id, theirs := range byAnchor {
		patience := witnessTimeout
		if slow[id] > 0 {
			patience = challengeTimeout
		}
		examining.Go(func() error {
			if err := d.shedOnto(ctx, theirs, patience); err != nil {
				d.cfg.Log.Debug("a holder did not prove that it has the slices that this donor wants to delete", "holder", theirs[0].anchor, "error", err)
				mu.Lock()
				defer mu.Unlock()
				failures[id]++
			}
			return nil
		})
	}
	_ = examining.Wait() // No goroutine of the group returns an error.
}

// shedOnto deletes those of some slices that their anchor proves. It returns an error if the anchor proves none.
func (d *Donor) shedOnto(ctx context.Context, victims []holding, patience time.Duration) error {
	a := victims[0].anchor
	provedAny := false
	var err error
	for len(victims) > 0 && err == nil && d.ExcessBytes() > 0 {
		var samples []audit.Sample
		for bytes := 0; len(victims) > 0 && len(samples) < wire.MaxHashedSpots && bytes < witnessBatchBytes; victims = victims[1:] {
			samples = append(samples, victims[0].Sample)
			bytes += victims[0].Slice.Bytes
		}
		err = d.askAnchor(ctx, a, samples, patience, func(hash manifest.Hash, proof audit.Testimony) bool {
			provedAny = true
			d.removing.Lock()
			defer d.removing.Unlock()
			if d.ExcessBytes() > 0 && !d.keptForOtherSwarm(hash) { // The owner may have raised the cap again.
				d.remove(hash, grounds{proofs: []audit.Testimony{proof}})
			}
			return d.ExcessBytes() > 0
		})
	}
	if provedAny {
		return nil
	}
	return cmp.Or(err, errors.New("it lacks the slices, or is deleting them too"))
}

// samplesOf returns a sample for each version by which a witness may know a stored slice. Retired versions and orphans count only
// while the donor is vacating. It returns none if a witness in this swarm cannot free the slice, because another swarm lists it too.
func (d *Donor) samplesOf(hash manifest.Hash) (samples []audit.Sample) {
	if d.HandedOn(hash) || (!d.vacating() && d.ofOtherSwarm(hash)) {
		return nil
	}
	if sample, ok := d.orphanSample(hash); ok && d.vacating() {
		return []audit.Sample{sample}
	}
	refs := slices.Concat(d.cfg.Metadata.Refs(hash), d.guardedRefs(hash))
	for _, ref := range slices.CompactFunc(refs, func(a, b manifest.Ref) bool { return a.Model == b.Model }) {
		if slice, ok := d.cfg.Metadata.KeptSlice(ref); ok {
			samples = append(samples, audit.Sample{Ref: ref, Slice: slice})
		}
	}
	return samples
}

// holdings returns the slices that a witness can free, in random order.
func (d *Donor) holdings() (held []holding) {
	for _, hash := range d.cfg.Store.List() {
		if samples := d.samplesOf(hash); len(samples) > 0 {
			held = append(held, holding{Sample: samples[0]})
		}
	}
	rand.Shuffle(len(held), func(i, j int) { held[i], held[j] = held[j], held[i] })
	return held
}

// bestSuppliedFirst returns the donor's holdings, beginning with those for which a tracker lists the most other holders.
func (d *Donor) bestSuppliedFirst(ctx context.Context, holders func(context.Context, []manifest.Ref) ([][]wire.Source, error)) []holding {
	held := d.holdings()
	refs := make([]manifest.Ref, len(held))
	for i, h := range held {
		refs[i] = h.Ref
	}
	lists, _ := holders(ctx, refs) // If no tracker answers, no holders are listed, and so every copy counts as the last.
	for i, list := range lists {
		held[i].holders = list
		held[i].lookedUp = true
	}
	slices.SortStableFunc(held, func(a, b holding) int { return len(b.holders) - len(a.holders) })
	return held
}

// chooseVictims picks enough slices to free excessBytes. It takes the first ones in held that have an anchor. It prefers the anchors
// that have failed least, and then gives each its share in turn.
func (d *Donor) chooseVictims(held []holding, excessBytes int64, failures map[anchorID]int) (victims []holding) {
	// chosen counts, for each anchor, the slices that are to be deleted on the strength of its copies.
	chosen := make(map[anchorID]int)
	usedBytes, capBytes := d.cfg.Store.Room.Usage()
	onlyForHeadroom := usedBytes+d.cfg.Store.Room.ObsoleteBytes() <= capBytes && !d.vacating()
	needsRelay := func(a anchor) bool { return !a.onWeb() && !d.cfg.Host.Reaches(a.peer) }
	for _, h := range held {
		if excessBytes <= 0 || !h.lookedUp {
			break
		}
		candidates := slices.DeleteFunc(d.anchorsOf(h.Slice.Hash, h.holders), func(a anchor) bool { return failures[a.id()] >= witnessChances })
		for _, costly := range []func(anchor) bool{anchor.onWeb, needsRelay} {
			if cheap := slices.DeleteFunc(slices.Clone(candidates), costly); len(cheap) > 0 {
				candidates = cheap
			}
		}
		// A file that the owner's chats use too stays on the disk when the donor deletes it.
		freesNothing := onlyForHeadroom && d.cfg.Store.Room.FreeableBytes(h.Slice.Hash) == 0
		if len(candidates) == 0 || freesNothing {
			continue
		}
		h.anchor = slices.MinFunc(candidates, func(x, y anchor) int {
			a := x.id()
			b := y.id()
			return cmp.Or(failures[a]-failures[b], chosen[a]/witnessShare-chosen[b]/witnessShare, chosen[b]-chosen[a])
		})
		chosen[h.anchor.id()]++
		excessBytes -= int64(h.Slice.Bytes)
		victims = append(victims, h)
	}
	return victims
}
