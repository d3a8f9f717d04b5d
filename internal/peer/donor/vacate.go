package donor

import (
	"sync"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A vacancy is the state of a donor whose owner wants all the disk back.
type vacancy struct {
	// stillNeeded reports whether another swarm has yet to be handed a slice.
	stillNeeded func(manifest.Hash) bool
	// handedOn holds the slices that this swarm no longer needs, and that are kept for another.
	handedOn sync.Map
	// retired counts the deleted slices of retired models.
	retired atomic.Int64
}

// Vacate makes the donor delete each slice of the swarm's listed and withdrawn models that has another copy, and those of its
// replaced versions. It keeps those for which stillNeeded returns true, because another swarm has yet to be handed them.
func (d *Donor) Vacate(stillNeeded func(manifest.Hash) bool) {
	d.vacancy.Store(&vacancy{stillNeeded: stillNeeded})
}

func (d *Donor) vacating() bool { return d.vacancy.Load() != nil }

// keptForOtherSwarm reports whether a slice that this swarm can do without must stay, and notes that it was handed on here.
func (d *Donor) keptForOtherSwarm(hash manifest.Hash) bool {
	v := d.vacancy.Load()
	if v == nil {
		return d.ofOtherSwarm(hash)
	}
	needed := v.stillNeeded(hash)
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

// SlicesToVacate counts the donor's slices of the swarm's models, listed or retired, that have not been handed on.
func (d *Donor) SlicesToVacate() (n int) {
	for _, hash := range d.cfg.Store.List() {
		ours := len(d.cfg.Metadata.Refs(hash)) > 0 || d.retired(hash)
		if ours && !d.HandedOn(hash) {
			n++
		}
	}
	return n
}

// WithdrawnKept counts the donor's slices that belong only to withdrawn models, and have not been handed on.
func (d *Donor) WithdrawnKept() (n int) {
	for _, hash := range d.cfg.Store.List() {
		if d.retired(hash) && len(d.withdrawnRefs(hash)) > 0 && !d.HandedOn(hash) {
			n++
		}
	}
	return n
}

// RetiredDeleted returns how many slices of retired models the donor has deleted with no witness, because of Vacate.
func (d *Donor) RetiredDeleted() int64 {
	if v := d.vacancy.Load(); v != nil {
		return v.retired.Load()
	}
	return 0
}
