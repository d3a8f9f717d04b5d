package donor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// An owner who lowers the disk cap, or raises the headroom, gets the space back, even if some slices are then left with fewer than
// wire.Floor copies. The trackers repair those. Package retain says which slices go first.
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
	// trackerPatience is how long a donor waits for a tracker, which may only be restarting, before it sheds without one.
	trackerPatience = 15 * time.Second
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

var errAwaitsAnchor = fmt.Errorf("%w; they will be deleted once one is, or once the operator discards their version, "+
	"or on any other donor's proof if you run `kestrel config disk SIZE --force`", ErrUnanchored)

// ErrOtherSwarm tells an owner why no shedding can meet a disk cap.
var ErrOtherSwarm = errors.New("the slices that were donated to another swarm take more than the disk limit by themselves; " +
	"to pass them on and free that room, run `kestrel leave`, and then donate again")

// shedding is what the rounds remember while the donor is over its limits.
type shedding struct {
	// failures counts, for each anchor, the rounds in which it has failed to prove its copies.
	failures map[retain.AnchorID]int
	// canvassed is like failures, for the holders that a leaving donor has guessed at.
	canvassed map[retain.AnchorID]int
	// refusals holds each refusal that a seed has given, until no other slice is left to try. Unlike a donor's, it would be repeated.
	refusals sync.Map
	// fruitless counts the latest rounds that had a plan, and deleted nothing.
	fruitless int
	// answeredAt is when a tracker last answered, or else when the shedding began.
	answeredAt time.Time
	// slicesCompared is how many slices a round keeps in their exact order at a time, while other donors shed too.
	slicesCompared int
}

type refusal struct {
	anchor retain.AnchorID
	hash   manifest.Hash
}

func newShedding() *shedding {
	return &shedding{
		failures: make(map[retain.AnchorID]int), canvassed: make(map[retain.AnchorID]int), answeredAt: time.Now(), slicesCompared: 4 * slicesInHand,
	}
}

// reach returns how much to plan for. That doubles while nothing is deleted, in rounds or in one round's plans, since no
// anchor may have the slices that come first.
func (s *shedding) reach(needBytes int64, fruitlessPlans int) int64 {
	const maxDoublings = 16
	return needBytes << min(max(s.fruitless-retain.WitnessChances, 0)+fruitlessPlans, maxDoublings)
}

// Obstacle returns what keeps the donor from meeting its limits even if an anchor answers, or nil.
func (d *Donor) Obstacle() error {
	if d.otherSwarmsOverCap() {
		return ErrOtherSwarm
	}
	return d.DeleteErr()
}

func (d *Donor) otherSwarmsOverCap() bool {
	_, capBytes := d.cfg.Store.Room.Usage()
	return d.overCap() && d.CheckCap(capBytes) != nil
}

// CheckCap returns ErrOtherSwarm if shedding could never meet a disk cap.
func (d *Donor) CheckCap(capBytes int64) error {
	if d.cfg.Store.Room.WholeBytes(d.ofOtherSwarm) > capBytes {
		return ErrOtherSwarm
	}
	return nil
}

// ExcessBytes returns how many bytes the donor stores beyond its disk cap, or beyond what leaves the headroom free.
func (d *Donor) ExcessBytes() int64 {
	usedBytes, capBytes := d.cfg.Store.Room.Usage()
	if d.vacating() {
		return usedBytes
	}
	heldBytes := usedBytes + d.cfg.Store.Room.ObsoleteBytes()
	return max(heldBytes-capBytes, min(d.shortBytes(), heldBytes))
}

// shortBytes returns how much of the disk the donor is to free for the headroom.
func (d *Donor) shortBytes() int64 {
	if !d.belowHeadroom.Load() {
		return 0
	}
	return d.cfg.Store.Room.Space().ShortBytes
}

func (d *Donor) overCap() bool {
	usedBytes, capBytes := d.cfg.Store.Room.Usage()
	return usedBytes+d.cfg.Store.Room.ObsoleteBytes() > capBytes
}

// keepWithinCap deletes slices whenever the donor stores more than its owner allows, until ctx ends.
func (d *Donor) keepWithinCap(ctx context.Context) {
	rounds := newShedding()
	var warned time.Time
	for {
		pause := capCheckEvery
		d.trimObsolete(ctx)
		if excessBytes := d.ExcessBytes(); excessBytes > 0 {
			pause += rand.N(maxShedPause)
			if stuck := d.shed(ctx, rounds); stuck && !d.vacating() && time.Since(warned) > warnEvery {
				warned = time.Now()
				d.cfg.Log.Warn("this donor is over its disk cap or its headroom, and keeps the slices that are left, because "+cmp.Or(d.Obstacle(), errAwaitsAnchor).Error(),
					"excess", units.Bytes(d.ExcessBytes()))
			}
			if d.ExcessBytes() >= excessBytes {
				pause += min(time.Duration(d.cfg.Store.Len())*stuckPausePerSlice, maxStuckPause)
			}
		}
		if d.ExcessBytes() == 0 {
			d.cfg.Trackers.SetUnreported(nil)
			rounds = newShedding()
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
		d.sweep()
		return
	}
	shortBytes := d.cfg.Store.Room.Space().ShortBytes
	if shortBytes <= headroomSlackBytes && !d.belowHeadroom.Load() {
		shortBytes = 0
	}
	d.cfg.Store.Cache.FreeAbandoned(shortBytes)
	d.belowHeadroom.Store(shortBytes > 0)
	due := d.ExcessBytes() > 0 && d.forcing.Load() == 0
	if due && d.markedVersion.Load() == d.cfg.Metadata.Catalog().Version {
		d.makeWay(ctx)
	}
}

// sheddableBytes returns the part of the excess that shedding is to free.
func (d *Donor) sheddableBytes() int64 {
	if d.forcing.Load() > 0 {
		return 0
	}
	// Listed slices go in place of obsolete ones only once those have turned out to be last copies.
	if d.vacating() || d.withholdsRetired() {
		return d.ExcessBytes()
	}
	return d.ExcessBytes() - d.cfg.Store.Room.ObsoleteBytes()
}

// neededBytes is like sheddableBytes, but goes over every slice to leave out what would be deleted in vain.
func (d *Donor) neededBytes() int64 {
	bytes := d.sheddableBytes()
	if d.vacating() {
		return bytes
	}
	if time.Since(d.started) < sweepPatience || d.situation().Certain() {
		bytes -= d.unsweptBytes()
	}
	if d.otherSwarmsOverCap() {
		return min(bytes, d.shortBytes())
	}
	return bytes
}

// shed runs one round of deleting slices to get under the disk cap. It returns true if it found no slice that it could safely delete.
func (d *Donor) shed(ctx context.Context, rounds *shedding) (stuck bool) {
	needBytes := d.neededBytes()
	if needBytes <= 0 {
		d.cfg.Trackers.SetUnreported(nil)
		return d.Obstacle() != nil
	}
	before := d.ExcessBytes()
	toCopy := newHandOn(d)
	stuck = true
	if d.vacating() { // Every slice is to go, so none need be compared with all the others, or taken in a scarce one's place.
		for hashes := range batches(d.cfg.Store, slicesInHand) {
			stuck = !d.shedAmong(ctx, d.sheddable(ctx, hashes, rounds), nil, rounds) && stuck
		}
	} else {
		reachBytes := rounds.reach(needBytes, 0)
		for hashes := range slices.Chunk(rounds.roughOrder(ctx, d), rounds.slicesCompared) {
			held := d.sheddable(ctx, hashes, rounds)
			toCopy.add(held)
			if d.shedAmong(ctx, held, newCensus(d, held), rounds) {
				stuck = false
				reachBytes -= bytesOf(held)
			}
			if reachBytes <= 0 || d.sheddableBytes() <= 0 {
				break
			}
		}
	}
	switch {
	case d.ExcessBytes() < before:
		rounds.fruitless = 0
		toCopy.unreported = nil
	case stuck:
		clear(rounds.failures) // Peers that failed to prove their copies get another chance in the next round.
		rounds.refusals.Clear()
	default:
		rounds.fruitless++
	}
	if d.vacating() && d.ExcessBytes() >= before {
		for hashes := range batches(d.cfg.Store, slicesInHand) {
			d.canvass(ctx, hashes, rounds)
		}
	}
	d.cfg.Trackers.SetUnreported(toCopy.unreported)
	return stuck || d.DeleteErr() != nil
}

// roughOrder returns the donor's slices, in the order in which they are to go if they are more than slicesCompared. It keeps only
// each one's place meanwhile, which is a tenth of what is known of it.
func (s *shedding) roughOrder(ctx context.Context, d *Donor) []manifest.Hash {
	count := d.cfg.Store.Len()
	if count <= s.slicesCompared {
		return d.cfg.Store.List()
	}
	type placed struct {
		hash  manifest.Hash
		place retain.Place
	}
	places := make([]placed, 0, count)
	for hashes := range batches(d.cfg.Store, slicesInHand) {
		for _, h := range d.sheddable(ctx, hashes, s) {
			places = append(places, placed{h.Slice.Hash, h.place})
		}
	}
	slices.SortFunc(places, func(a, b placed) int { return a.place.Compare(b.place) })
	hashes := make([]manifest.Hash, len(places))
	for i, p := range places {
		hashes[i] = p.hash
	}
	return hashes
}

func bytesOf(held []holding) (bytes int64) {
	for _, h := range held {
		bytes += int64(h.Slice.Bytes)
	}
	return bytes
}

// shedAmong deletes as many of some holdings as the donor's limits need, and reports whether it has found an anchor to ask.
func (d *Donor) shedAmong(ctx context.Context, held []holding, known *census, rounds *shedding) (asked bool) {
	fruitlessPlans := 0
	for left := held; len(left) > 0 && ctx.Err() == nil; left = known.remaining() {
		needBytes := d.neededBytes()
		if needBytes > 0 {
			needBytes = rounds.reach(max(needBytes, int64(left[0].Slice.Bytes)), fruitlessPlans)
		}
		plan := retain.Plan(d.worthShedding(left, rounds), needBytes, rounds.failures)
		asked = asked || len(plan) > 0
		excessBytes := d.ExcessBytes()
		d.shedOntoAnchors(ctx, plan, known, rounds)
		if fruitlessPlans++; d.ExcessBytes() < excessBytes {
			fruitlessPlans = 0
		}
	}
	return asked
}

// sheddable returns those of some slices that can be shed, in the order in which they are to go.
func (d *Donor) sheddable(ctx context.Context, hashes []manifest.Hash, rounds *shedding) []holding {
	var samples []audit.Sample
	for ofSlice := range d.provable(slices.Values(hashes), retain.Shed) {
		samples = append(samples, ofSlice[0])
	}
	held := lookUp(ctx, samples, d.cfg.Trackers.Holders)
	if len(held) > 0 {
		rounds.answeredAt = time.Now()
	} else if time.Since(rounds.answeredAt) >= trackerPatience && !d.vacating() {
		held = d.askRemembered(ctx, samples, inventoryPatience)
	}
	return d.inOrder(held, d.sourcesIfProved)
}

// deletionOf returns a holding with its anchors, except for those that are ruled out.
func (d *Donor) deletionOf(h holding, ruledOut func(retain.Anchor) bool) retain.Deletion {
	return retain.Deletion{Ref: h.Ref, Slice: h.Slice, Anchors: slices.DeleteFunc(d.anchorsOf(h.Slice.Hash, h.holders), ruledOut)}
}

// worthShedding yields those of some holdings whose deletion would bring the donor nearer to its limits.
func (d *Donor) worthShedding(held []holding, rounds *shedding) iter.Seq[retain.Deletion] {
	return func(yield func(retain.Deletion) bool) {
		for _, h := range held {
			hasRefused := func(a retain.Anchor) bool {
				_, refused := rounds.refusals.Load(refusal{a.ID(), h.Slice.Hash})
				return refused
			}
			if d.freesRoom(h.Slice.Hash) && !yield(d.deletionOf(h, hasRefused)) {
				return
			}
		}
	}
}

// freesRoom reports whether deleting a slice would give the donor room that it lacks. Any deletion makes room under the cap. But a
// file that the owner's chats or a snapshot hold too stays on the disk.
func (d *Donor) freesRoom(hash manifest.Hash) bool {
	room := &d.cfg.Store.Room
	usedBytes, capBytes := room.Usage()
	wantedBytes := usedBytes + room.ObsoleteBytes()
	for _, bytes := range d.wantedSlices() {
		wantedBytes += int64(bytes)
	}
	// The cache evicts no file that the donor has, so the donor lets go of a retired slice first.
	cacheMayEvict := len(d.cfg.Metadata.Refs(hash)) == 0 && d.cfg.Store.Sibling.Has(hash)
	return d.vacating() || wantedBytes > capBytes || cacheMayEvict || room.FreeableBytes(hash) > 0
}
