package donor

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
)

// Terms say what a donor whose owner wants all the disk back may delete.
type Terms struct {
	// StillNeeded reports whether another swarm has yet to be handed a slice.
	StillNeeded func(manifest.Hash) bool
	// DeleteReplaced means that the owner has said to delete the replaced versions of models, even their last copies.
	DeleteReplaced bool
}

// A vacancy is the state of a donor whose owner wants all the disk back.
type vacancy struct {
	Terms
	// handedOn holds the slices that this swarm no longer needs, and that are kept for another.
	handedOn sync.Map
	// retired counts the deleted slices of retired models.
	retired atomic.Int64
}

// Vacate makes the donor delete each slice of the swarm's models that an anchor proves, and each of a retired version whose week
// is over. It keeps those that another swarm has yet to be handed.
func (d *Donor) Vacate(terms Terms) { d.vacancy.Store(&vacancy{Terms: terms}) }

func (d *Donor) vacating() bool { return d.vacancy.Load() != nil }

// keptForOtherSwarm reports whether a slice that this swarm can do without must stay, and notes that it was handed on here.
func (d *Donor) keptForOtherSwarm(hash manifest.Hash) bool {
	v := d.vacancy.Load()
	if v == nil {
		return d.ofOtherSwarm(hash)
	}
	needed := v.StillNeeded(hash)
	if needed {
		v.handedOn.Store(hash, true)
	}
	return needed
}

// HandedOn reports whether Vacate would have deleted a slice, but for another swarm.
func (d *Donor) HandedOn(hash manifest.Hash) (handedOn bool) {
	if v := d.vacancy.Load(); v != nil {
		_, handedOn = v.handedOn.Load(hash)
	}
	return handedOn
}

// SlicesToVacate counts the donor's slices of the swarm's models, listed or retired, that have not been handed on. Once it is
// vacating, orphans count too.
func (d *Donor) SlicesToVacate() (n int) {
	for _, hash := range d.cfg.Store.ListWithQuarantined() {
		wanted := d.ours(hash) || (d.vacating() && d.orphaned(hash))
		if wanted && !d.HandedOn(hash) {
			n++
		}
	}
	return n
}

// canvass asks every anchor that may have a copy of a remaining slice, by each version that has the slice. A tracker can only guess
// who has a retired version, and the owner's patience would end before the guesses had been tried one round at a time.
func (d *Donor) canvass(ctx context.Context) {
	var samples []audit.Sample
	var refs []manifest.Ref
	for _, hash := range d.cfg.Store.List() {
		for _, s := range d.samplesOf(hash) {
			samples = append(samples, s)
			refs = append(refs, s.Ref)
		}
	}
	lists, _ := d.cfg.Trackers.PossibleHolders(ctx, refs) // If no tracker answers, nobody is asked in this round.
	var victims []holding
	for i, list := range lists {
		for _, a := range d.anchorsOf(samples[i].Slice.Hash, list) {
			if !a.onWeb() { // A web origin is no guess, and the round has just asked it.
				victims = append(victims, holding{Sample: samples[i], anchor: a})
			}
		}
	}
	d.shedOntoAnchors(ctx, victims, make(map[anchorID]int))
}

// guardedRefs returns a reference to every slice with the given hash in the retired versions whose last copies Vacate keeps.
func (d *Donor) guardedRefs(hash manifest.Hash) (refs []manifest.Ref) {
	v := d.vacancy.Load()
	for _, m := range d.cfg.Metadata.Retired() {
		if v != nil && (!v.DeleteReplaced || d.withdrawn(m.ID())) {
			refs = append(refs, m.Refs(hash)...)
		}
	}
	return refs
}

// withdrawn reports whether a retired version has no successor.
func (d *Donor) withdrawn(id manifest.ModelID) bool {
	return slices.ContainsFunc(d.cfg.Metadata.Retired(), func(r metadata.Retired) bool {
		return r.ID() == id && !d.cfg.Metadata.HasSuccessor(r)
	})
}

// RetiredKept counts the slices, sound or damaged, that belong only to retired versions, and that Vacate has kept for want of an anchor. One
// that a withdrawn model has counts as withdrawn, even if a replaced version has it too.
func (d *Donor) RetiredKept() (withdrawn, replaced int) {
	for _, hash := range d.cfg.Store.ListWithQuarantined() {
		switch refs := d.guardedRefs(hash); {
		case len(refs) == 0 || !d.retired(hash) || d.HandedOn(hash):
		case slices.ContainsFunc(refs, func(ref manifest.Ref) bool { return d.withdrawn(ref.Model) }):
			withdrawn++
		default:
			replaced++
		}
	}
	return withdrawn, replaced
}

// RetiredDeleted returns how many slices of retired models the donor has deleted with no witness, because of Vacate.
func (d *Donor) RetiredDeleted() int64 {
	if v := d.vacancy.Load(); v != nil {
		return v.retired.Load()
	}
	return 0
}
