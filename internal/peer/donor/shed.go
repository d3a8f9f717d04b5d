package donor

import (
	"cmp"
	"context"
	"errors"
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

// An owner who lowers the disk cap gets the space back, even if some slices are then left with fewer than wire.Floor copies.
// The trackers repair those. The donor deletes the slices with the most other copies first, and keeps only the swarm's last copies.
//
// This is called shedding, and it is done in rounds. Each slice to be deleted has a witness, which is another donor or a seed
// that a tracker lists as its holder. Where donors are enrolled, only an enrolled donor can be a witness.
//
//  1. The donor stops being a witness for others.
//  2. Each witness proves a sample of its slices.
//  3. A tracker confirms that each witness still holds each slice, and the donor deletes those slices.
//  4. Once the trackers have had time to hear of the deletions, the donor is a witness again.
//
// So two donors cannot each delete a slice on the strength of the other's copy. If their rounds overlap, one is
// refused at step 2, and if they do not, the later one learns of the deletion at step 3.

const (
	capCheckEvery = time.Second
	// maxShedPause bounds the random pause after each round of deleting slices to get under the disk cap. It keeps two donors that
	// each need the other to prove a copy from colliding again.
	maxShedPause = 6 * time.Second
	// reportWithin is how long it can take for the trackers to hear of a deletion.
	reportWithin = 2 * time.Second
	warnEvery    = time.Hour

	witnessTimeout  = 8 * time.Second
	witnessesAtOnce = 16
	// witnessSamples is how many slices another donor must prove that it has, in each round in which this donor deletes slices on
	// the strength of its copies. It is small because a volunteer gives only a few proofs a second.
	witnessSamples = 16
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

// Force lets the donor delete even the swarm's last copies of slices, until it is next within its disk cap.
func (d *Donor) Force() { d.forced.Store(true) }

// ExcessBytes returns how many bytes the donor stores beyond its disk cap.
func (d *Donor) ExcessBytes() int64 {
	usedBytes, capBytes := d.cfg.Store.Usage()
	return max(usedBytes-capBytes, 0)
}

// keepWithinCap deletes slices whenever the store is over its disk cap, until ctx ends.
func (d *Donor) keepWithinCap(ctx context.Context) {
	failures := make(map[wire.PeerID]int) // failures counts, for each peer, the rounds in which it has failed to prove its copies.
	var warned time.Time
	for {
		pause := capCheckEvery
		force := d.forced.Load()
		d.cfg.Store.Trim()
		if d.ExcessBytes() > 0 {
			pause += rand.N(maxShedPause)
			if stuck := d.shed(ctx, force, failures); stuck && time.Since(warned) > warnEvery {
				warned = time.Now()
				d.cfg.Log.Warn("this donor is over its disk cap, because no other copy of the remaining slices can be found; they will be deleted once other donors have them, "+
					"or at once if you run `kestrel config disk SIZE --force`", "excess", units.Bytes(d.ExcessBytes()))
			}
		}
		if d.ExcessBytes() == 0 {
			d.forced.CompareAndSwap(force, false)
			clear(failures)
			warned = time.Time{}
		}
		if !ctxtime.Sleep(ctx, pause) {
			return
		}
	}
}

// shed runs one round of deleting slices to get under the disk cap. It returns true if it found no slice that it could safely delete.
func (d *Donor) shed(ctx context.Context, force bool, failures map[wire.PeerID]int) (stuck bool) {
	d.shedding.Lock()
	defer d.shedding.Unlock()
	held := d.holdings()
	_ = d.findHolders(ctx, held) // If no tracker answers, no holders are listed, and so every copy counts as the last.
	slices.SortStableFunc(held, func(a, b holding) int { return len(b.holders) - len(a.holders) })
	if force {
		for _, h := range held {
			d.removeIfOver(h.Slice.Hash)
		}
		for _, hash := range d.cfg.Store.List() { // Any slices that are still in the store at this point belong to no known model.
			d.removeIfOver(hash)
		}
		return false
	}

	victims := d.chooseVictims(held, failures)
	if len(victims) == 0 {
		clear(failures) // Peers that failed to prove their copies get another chance in the next round.
		return true
	}
	d.cfg.Trackers.SetShedding(true)
	defer d.cfg.Trackers.SetShedding(false)
	failed := d.examineWitnesses(ctx, victims)
	for id := range failed {
		failures[id]++
	}
	victims = slices.DeleteFunc(victims, func(h holding) bool { return failed[h.witness.ID] })
	if len(victims) == 0 || d.findHolders(ctx, victims) != nil {
		return false
	}
	proved := make(map[wire.PeerID]bool)
	for _, h := range victims {
		proved[h.witness.ID] = true
	}
	for _, h := range victims {
		if slices.ContainsFunc(h.holders, func(s wire.Source) bool { return proved[s.ID] }) {
			d.removeIfOver(h.Slice.Hash)
		}
	}
	ctxtime.Sleep(ctx, reportWithin)
	return false
}

// removeIfOver deletes a slice if the store is still over its cap. It checks for each slice, since the owner may have raised the cap again.
func (d *Donor) removeIfOver(hash manifest.Hash) {
	if d.ExcessBytes() > 0 {
		d.cfg.Store.Remove(hash)
	}
}

// holdings returns the donor's slices of the listed models, in random order.
func (d *Donor) holdings() (held []holding) {
	for _, hash := range d.cfg.Store.List() {
		for _, ref := range d.cfg.Metadata.Refs(hash) {
			if slice, ok := d.cfg.Metadata.Slice(ref); ok {
				held = append(held, holding{Sample: audit.Sample{Ref: ref, Slice: slice}})
				break
			}
		}
	}
	rand.Shuffle(len(held), func(i, j int) { held[i], held[j] = held[j], held[i] })
	return held
}

func (d *Donor) findHolders(ctx context.Context, held []holding) error {
	refs := make([]manifest.Ref, len(held))
	for i, h := range held {
		refs[i] = h.Ref
	}
	lists, err := d.cfg.Trackers.Holders(ctx, refs)
	for i, list := range lists {
		held[i].holders = list
	}
	return err
}

// chooseVictims picks enough slices to delete to get under the disk cap. It takes the first ones in held that have a witness, which
// is another holder that can prove its copy. It prefers the witnesses that have failed least, and then those already chosen, so
// that few need to be examined.
func (d *Donor) chooseVictims(held []holding, failures map[wire.PeerID]int) (victims []holding) {
	// chosen counts, for each other holder, the slices that are to be deleted on the strength of its copies.
	chosen := make(map[wire.PeerID]int)
	excessBytes := d.ExcessBytes()
	for _, h := range held {
		candidates := slices.DeleteFunc(slices.Clone(h.holders), func(s wire.Source) bool {
			return failures[s.ID] >= witnessChances || !d.cfg.Host.Reaches(s.Peer)
		})
		if excessBytes <= 0 || len(candidates) == 0 {
			continue
		}
		h.witness = slices.MinFunc(candidates, func(a, b wire.Source) int {
			return cmp.Or(failures[a.ID]-failures[b.ID], chosen[b.ID]-chosen[a.ID])
		}).Peer
		chosen[h.witness.ID]++
		excessBytes -= int64(h.Slice.Bytes)
		victims = append(victims, h)
	}
	return victims
}

// examineWitnesses asks each of the other holders to prove the scarcest of the slices that this donor is about to delete, and
// returns the holders that fail.
func (d *Donor) examineWitnesses(ctx context.Context, victims []holding) (failed map[wire.PeerID]bool) {
	claims := make(map[wire.PeerID]*audit.Claim)
	for _, h := range slices.Backward(victims) {
		id := h.witness.ID
		if claims[id] == nil {
			claims[id] = &audit.Claim{Peer: h.witness, Keeper: !slices.Contains(d.cfg.Metadata.Catalog().Seeds, id)}
		}
		if len(claims[id].Samples) < witnessSamples {
			claims[id].Samples = append(claims[id].Samples, h.Sample)
		}
	}

	var (
		mu        sync.Mutex
		examining errgroup.Group
	)
	failed = make(map[wire.PeerID]bool)
	examining.SetLimit(witnessesAtOnce)
	for id, claim := range claims {
		examining.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, witnessTimeout)
			defer cancel()
			if err := d.examineWitness(ctx, *claim); err != nil {
				d.cfg.Log.Debug("another donor did not prove that it has the slices that this donor wants to delete", "witness", id, "error", err)
				mu.Lock()
				defer mu.Unlock()
				failed[id] = true
			}
			return nil
		})
	}
	_ = examining.Wait() // No goroutine of the group returns an error.
	return failed
}

// examineWitness returns nil if a peer proves that it has the claimed slices, and is a seed or a donor whose copies can justify a
// deletion.
func (d *Donor) examineWitness(ctx context.Context, claim audit.Claim) error {
	invite, err := audit.ExamineWitness(ctx, d.cfg.Host, claim)
	isUnenrolledDonor := claim.Keeper && !d.cfg.Metadata.Catalog().MayWitness(invite)
	if err == nil && isUnenrolledDonor {
		return errors.New("the other donor's copy does not count, because the operator has not enrolled that donor")
	}
	return err
}
