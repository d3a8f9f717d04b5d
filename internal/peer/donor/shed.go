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
// wire.Floor copies. The trackers repair those. The donor deletes the slices with the most other copies first, and keeps only the
// swarm's last copies.
//
// This is called shedding, and it is done in rounds. Each slice to be deleted needs one witness (witness.go), which is another
// donor or a seed. Where donors are enrolled, only an enrolled donor can be a witness.
//
// The slices of a withdrawn or replaced model go first, as they do for an order (makeway.go), so their last copies are kept too.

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
	// forceLookupTimeout is how long a forced deletion waits for a tracker to say which slices have other copies.
	forceLookupTimeout = 3 * time.Second
	// forceSearchTimeout is how long it first looks for spare copies of retired models.
	forceSearchTimeout = 5 * time.Second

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
	witness wire.Peer
}

// ExcessBytes returns how many bytes the donor stores beyond its disk cap, or beyond what leaves the headroom free.
func (d *Donor) ExcessBytes() int64 {
	usedBytes, capBytes := d.cfg.Store.Usage()
	if d.vacating() {
		return usedBytes
	}
	heldBytes := usedBytes + d.cfg.Store.ObsoleteBytes()
	if d.belowHeadroom.Load() {
		return max(heldBytes-capBytes, min(d.cfg.Store.Space().ShortBytes, heldBytes), 0)
	}
	return max(heldBytes-capBytes, 0)
}

// Force deletes slices until the donor is within its disk cap, even if they are the swarm's last copies. The retired models go
// before the listed ones, and the last copies of each go last, as far as a short search can tell.
func (d *Donor) Force(ctx context.Context) {
	d.makeWayBriefly(ctx)
	if ctx.Err() != nil { // The owner has interrupted the command, so the search may have been cut short.
		return
	}
	d.cfg.Store.Trim()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), forceLookupTimeout)
	defer cancel()
	all := d.cfg.Store.List()
	victims := slices.DeleteFunc(slices.Clone(all), func(h manifest.Hash) bool { return !d.retired(h) || d.ofOtherSwarm(h) })
	for _, h := range d.bestSuppliedFirst(ctx) {
		if len(h.holders) > 0 {
			victims = append(victims, h.Slice.Hash)
		}
	}
	for _, hash := range append(victims, all...) {
		if usedBytes, capBytes := d.cfg.Store.Usage(); usedBytes > capBytes {
			d.cfg.Store.Remove(hash)
		}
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

// keepWithinCap deletes slices whenever the donor stores more than its owner allows, until ctx ends.
func (d *Donor) keepWithinCap(ctx context.Context) {
	failures := make(map[wire.PeerID]int) // failures counts, for each peer, the rounds in which it has failed to prove its copies.
	var warned time.Time
	for {
		pause := capCheckEvery
		d.trimObsolete(ctx)
		if d.ExcessBytes() > 0 {
			pause += rand.N(maxShedPause)
			if stuck := d.shed(ctx, failures); stuck && !d.vacating() && time.Since(warned) > warnEvery {
				warned = time.Now()
				d.cfg.Log.Warn("this donor is over its disk cap or its headroom, because no other copy of the remaining slices can be found; "+
					"they will be deleted once other donors have them, or a week after their model was withdrawn, "+
					"or at once if you run `kestrel config disk SIZE --force`", "excess", units.Bytes(d.ExcessBytes()))
			}
		}
		if d.ExcessBytes() == 0 {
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
	shortBytes := d.cfg.Store.Space().ShortBytes
	if shortBytes <= headroomSlackBytes && !d.belowHeadroom.Load() {
		shortBytes = 0
	}
	d.cfg.Store.FreeAbandoned(shortBytes)
	d.belowHeadroom.Store(shortBytes > 0)
	if d.ExcessBytes() > 0 && d.markedVersion.Load() == d.cfg.Metadata.Catalog().Version {
		d.makeWay(ctx)
	}
}

// shed runs one round of deleting slices to get under the disk cap. It returns true if it found no slice that it could safely delete.
func (d *Donor) shed(ctx context.Context, failures map[wire.PeerID]int) (stuck bool) {
	excessBytes := d.ExcessBytes()
	// Listed slices go in place of obsolete ones only once those have turned out to be last copies.
	if !d.vacating() && !d.withholdsRetired() {
		excessBytes -= d.cfg.Store.ObsoleteBytes()
	}
	if !d.vacating() && time.Since(d.started) < sweepPatience {
		excessBytes -= d.unsweptBytes()
	}
	if excessBytes <= 0 {
		return false
	}
	victims := d.chooseVictims(d.bestSuppliedFirst(ctx), excessBytes, failures)
	if len(victims) == 0 {
		clear(failures) // Peers that failed to prove their copies get another chance in the next round.
	}
	d.shedOntoWitnesses(ctx, victims, failures)
	if d.vacating() && d.ExcessBytes() >= excessBytes {
		d.canvass(ctx)
	}
	return len(victims) == 0
}

// shedOntoWitnesses deletes the slices that their witnesses prove, and counts a failure for each witness that proves none.
func (d *Donor) shedOntoWitnesses(ctx context.Context, victims []holding, failures map[wire.PeerID]int) {
	byWitness := make(map[wire.PeerID][]holding)
	for _, h := range victims {
		byWitness[h.witness.ID] = append(byWitness[h.witness.ID], h)
	}
	var (
		mu        sync.Mutex
		examining errgroup.Group
	)
	examining.SetLimit(witnessesAtOnce)
	slow := maps.Clone(failures)
	for id, theirs := range byWitness {
		patience := witnessTimeout
		if slow[id] > 0 {
			patience = challengeTimeout
		}
		examining.Go(func() error {
			if err := d.shedOnto(ctx, theirs, patience); err != nil {
				d.cfg.Log.Debug("another donor did not prove that it has the slices that this donor wants to delete", "witness", id, "error", err)
				mu.Lock()
				defer mu.Unlock()
				failures[id]++
			}
			return nil
		})
	}
	_ = examining.Wait() // No goroutine of the group returns an error.
}

// shedOnto deletes those of some slices that their witness proves. It returns an error if the witness proves none.
func (d *Donor) shedOnto(ctx context.Context, victims []holding, patience time.Duration) error {
	witness := victims[0].witness
	claim := audit.Claim{Peer: witness, Keeper: !slices.Contains(d.cfg.Metadata.Catalog().Seeds, witness.ID), Patience: patience}
	proved := 0
	var err error
	for len(victims) > 0 && err == nil && d.ExcessBytes() > 0 {
		claim.Samples = nil
		for bytes := 0; len(victims) > 0 && len(claim.Samples) < wire.MaxHashedSpots && bytes < witnessBatchBytes; victims = victims[1:] {
			claim.Samples = append(claim.Samples, victims[0].Sample)
			bytes += victims[0].Slice.Bytes
		}
		var n int
		n, err = d.shedClaim(ctx, claim)
		proved += n
	}
	if proved > 0 {
		return nil
	}
	return cmp.Or(err, errors.New("it lacks the slices, or is deleting them too"))
}

// shedClaim deletes the slices of a claim that the witness proves, and returns how many it proved.
func (d *Donor) shedClaim(ctx context.Context, claim audit.Claim) (proved int, _ error) {
	var hashes []manifest.Hash
	for _, s := range claim.Samples {
		hashes = append(hashes, s.Slice.Hash)
	}
	defer d.cfg.Trackers.Deleting(hashes...)()
	ctx, cancel := context.WithTimeout(ctx, challengeTimeout)
	defer cancel()
	testimony, err := d.examineWitness(ctx, claim)
	d.removing.Lock()
	defer d.removing.Unlock()
	for _, s := range testimony.Proved {
		if d.ExcessBytes() > 0 && !d.keptForOtherSwarm(s.Slice.Hash) { // The owner may have raised the cap again.
			d.removeOn(s.Slice.Hash, testimony)
		}
	}
	return len(testimony.Proved), err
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
func (d *Donor) bestSuppliedFirst(ctx context.Context) []holding {
	held := d.holdings()
	refs := make([]manifest.Ref, len(held))
	for i, h := range held {
		refs[i] = h.Ref
	}
	lists, _ := d.cfg.Trackers.Holders(ctx, refs) // If no tracker answers, no holders are listed, and so every copy counts as the last.
	for i, list := range lists {
		held[i].holders = list
	}
	slices.SortStableFunc(held, func(a, b holding) int { return len(b.holders) - len(a.holders) })
	return held
}

// chooseVictims picks enough slices to free excessBytes. It takes the first ones in held that have a witness, which is another
// holder that can prove its copy. It prefers the witnesses that have failed least, and then gives each its share in turn.
func (d *Donor) chooseVictims(held []holding, excessBytes int64, failures map[wire.PeerID]int) (victims []holding) {
	// chosen counts, for each other holder, the slices that are to be deleted on the strength of its copies.
	chosen := make(map[wire.PeerID]int)
	usedBytes, capBytes := d.cfg.Store.Usage()
	onlyForHeadroom := usedBytes+d.cfg.Store.ObsoleteBytes() <= capBytes && !d.vacating()
	for _, h := range held {
		if excessBytes <= 0 {
			break
		}
		candidates := slices.DeleteFunc(slices.Clone(h.holders), func(s wire.Source) bool { return failures[s.ID] >= witnessChances })
		needsRelay := func(s wire.Source) bool { return !d.cfg.Host.Reaches(s.Peer) }
		if direct := slices.DeleteFunc(slices.Clone(candidates), needsRelay); len(direct) > 0 {
			candidates = direct
		}
		// A file that the owner's chats use too stays on the disk when the donor deletes it.
		freesNothing := onlyForHeadroom && d.cfg.Store.FreeableBytes(h.Slice.Hash) == 0
		if len(candidates) == 0 || freesNothing {
			continue
		}
		h.witness = slices.MinFunc(candidates, func(a, b wire.Source) int {
			return cmp.Or(failures[a.ID]-failures[b.ID], chosen[a.ID]/witnessShare-chosen[b.ID]/witnessShare, chosen[b.ID]-chosen[a.ID])
		}).Peer
		chosen[h.witness.ID]++
		excessBytes -= int64(h.Slice.Bytes)
		victims = append(victims, h)
	}
	return victims
}
