package sim

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// holdings says which hosts have a sound, whole copy of which slices, in both directions. It follows the disks from outside.
type holdings struct {
	w *world
	// holders holds a set of hosts for each slice, indexed by its serial number.
	holders []bitset
	hosts   []holding
}

// holding is one host's slices, and how far its disk has been read.
type holding struct {
	// slices is a set of serial numbers.
	slices bitset
	disk   *disk
	// read is how much of disk.oldest is in the set, and losses is what disk.losses then was.
	read, losses int
}

func newHoldings(w *world) *holdings {
	x := &holdings{w: w, holders: make([]bitset, w.slices), hosts: make([]holding, len(w.hosts))}
	for i := range x.holders {
		x.holders[i] = newBitset(len(w.hosts))
	}
	for i := range x.hosts {
		x.hosts[i].slices = newBitset(w.slices)
	}
	return x
}

// update takes in what the disks have gained and lost. Seeds are left out, since their disks list nothing.
func (x *holdings) update() {
	for _, h := range x.w.hosts {
		held := &x.hosts[h.ID]
		if held.disk != h.disk || held.losses != h.disk.losses {
			for serial := range held.slices.all() {
				x.holders[serial].remove(h.ID)
			}
			clear(held.slices)
			*held = holding{slices: held.slices, disk: h.disk, losses: h.disk.losses}
		}
		for _, ref := range h.disk.oldest[held.read:] {
			if !h.disk.file(ref).rotten {
				held.slices.add(x.w.serial(ref))
				x.holders[x.w.serial(ref)].add(h.ID)
			}
		}
		held.read = len(h.disk.oldest)
	}
}

// serial numbers the slices of all models in one sequence.
func (w *world) serial(ref manifest.Ref) int { return w.models[ref.Model].firstSerial + int(ref.Index) }
