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

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An owner who lowers the cap gets the disk back even if slices then fall below wire.Floor; the trackers repair
// those. The donor deletes the slices with the most other copies first, and keeps only the swarm's last ones.
//
// It sheds in rounds. Each slice to be deleted has a witness: another donor or a seed that is listed as its holder.
// Where donors are enrolled, a donor must be enrolled to be a witness.
//
//  1. The donor stops being a witness for others.
//  2. Each witness proves a sample of its slices.
//  3. A tracker confirms that each witness still holds each slice, and the donor deletes those.
//  4. Once the trackers have had time to hear of that, the donor is a witness again.
//
// So two donors cannot each delete a slice on the strength of the other's copy. If their rounds overlap, one is
// refused at step 2, and if they do not, the later one learns of the deletion at step 3.

const (
	capCheckEvery = time.Second
	// The pause after a round is random and up to this, so that donors who were in each other's way draw apart.
	mostShedPause = 6 * time.Second
	reportWithin  = 2 * time.Second // by when the trackers have heard of a deletion
	warnEvery     = time.Hour

	witnessTimeout  = 8 * time.Second
	witnessesAtOnce = 16
	witnessSamples  = 16 // a volunteer gives others only a few proofs a second
	witnessChances  = 2  // rounds that it may fail, before other slices are deleted in place of its own
)

// A holding is one of this donor's slices, and what is known of the other copies.
type holding struct {
	audit.Sample
	holders []wire.Source
	witness wire.Peer
}

// Force lets the donor delete the swarm's last copies too, until it is next within its cap.
func (d *Donor) Force() { d.forced.Store(true) }

// ExcessBytes returns how far the donor is over its cap.
func (d *Donor) ExcessBytes() int64 {
	usedBytes, capBytes := d.cfg.Store.Usage()
	return max(usedBytes-capBytes, 0)
}

// keepWithinCap sheds whenever the store is over its cap, until ctx ends.
func (d *Donor) keepWithinCap(ctx context.Context) {
	failures := make(map[wire.PeerID]int) // by witness
	var warned time.Time
	for {
		pause, force := capCheckEvery, d.forced.Load()
		d.cfg.Store.Trim()
		if d.ExcessBytes() > 0 {
			pause += rand.N(mostShedPause)
			if stuck := d.shed(ctx, force, failures); stuck && time.Since(warned) > warnEvery {
				warned = time.Now()
				d.cfg.Log.Warn("over the disk cap, because no other copy of these slices can be found; they go once they are handed on, "+
					"or with `kestrel config disk SIZE --force`", "excess", units.Bytes(d.ExcessBytes()))
			}
		}
		if d.ExcessBytes() == 0 {
			d.forced.CompareAndSwap(force, false)
			clear(failures)
			warned = time.Time{}
		}
		if !sleep(ctx, pause) {
			return
		}
	}
}

// shed is one round. Stuck reports that it found nothing that it might delete.
func (d *Donor) shed(ctx context.Context, force bool, failures map[wire.PeerID]int) (stuck bool) {
	d.shedding.Lock()
	defer d.shedding.Unlock()
	held := d.holdings()
	_ = d.findHolders(ctx, held) // with no tracker, every copy may be the last
	slices.SortStableFunc(held, func(a, b holding) int { return len(b.holders) - len(a.holders) })
	if force {
		for _, h := range held {
			d.removeIfOver(h.Slice.Hash)
		}
		for _, hash := range d.cfg.Store.List() { // those of no known model
			d.removeIfOver(hash)
		}
		return false
	}

	victims := d.chooseVictims(held, failures)
	if len(victims) == 0 {
		clear(failures) // everyone gets another chance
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
	sleep(ctx, reportWithin)
	return false
}

// removeIfOver looks at the cap afresh for each slice, since the owner may have raised it again.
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

// chooseVictims returns the first of held that have a witness, as many as cover the excess. It makes do with few
// witnesses, and those that have failed least.
func (d *Donor) chooseVictims(held []holding, failures map[wire.PeerID]int) (victims []holding) {
	chosen := make(map[wire.PeerID]int) // for how many slices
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

// examineWitnesses returns those that do not prove their samples, which are of the scarcest slices.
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
				d.cfg.Log.Debug("a witness did not prove its copies", "witness", id, "error", err)
				mu.Lock()
				defer mu.Unlock()
				failed[id] = true
			}
			return nil
		})
	}
	_ = examining.Wait() // none returns an error
	return failed
}

// examineWitness returns nil if a seed, or a donor that may be a witness, proves the claim.
func (d *Donor) examineWitness(ctx context.Context, claim audit.Claim) error {
	invite, err := audit.ExamineWitness(ctx, d.cfg.Host, claim)
	if err == nil && claim.Keeper && !d.cfg.Metadata.Catalog().MayWitness(invite) {
		return errors.New("the donor is not enrolled")
	}
	return err
}

// sleep reports whether d passed before ctx ended.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
