package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Spare copies of one model fill the small donors' disks, and a second model needs most of that room.
func TestSpareCopiesMakeWayBesideMirrors(t *testing.T) {
	for name, c := range map[string]struct{ pinned, pinnedDisk, small, smallDisk, slices int }{
		"no mirrors":              {0, 0, 5, 100, 50},
		"two mirrors":             {2, 100, 3, 100, 50},
		"two mirrors, six others": {2, 100, 6, 50, 60},
		"two importers":           {2, 0, 6, 50, 60},
	} {
		w := newWorld(t, 1)
		old := w.publish(100)
		pinned := w.donors(c.pinned, c.pinnedDisk, dialable)
		for _, p := range pinned {
			vitals := p.Vitals
			vitals.FreeBytes = 0
			w.Report(p, &wire.Report{Vitals: vitals, News: []wire.News{{Model: old.Name, Held: old.All()}}}, w.now)
		}
		for i, p := range w.donors(c.small, c.smallDisk, dialable) {
			first := i * c.smallDisk % old.Slices
			w.tell(p, wire.News{Model: old.Name, Held: old.All()[first : first+c.smallDisk]})
		}
		w.publish(c.slices)
		for i := 0; i < 600 && w.status(1).AtRisk > 0; i++ {
			for _, o := range w.plan() {
				if ref := o.Slice.Ref(); o.Evict && isRefused(o, pinned) {
					w.tell(o.Donor, wire.News{Model: ref.Model, Failed: []uint32{ref.Index}})
				} else {
					w.obey([]placement.Order{o})
				}
			}
			w.pass(time.Second)
		}
		if status := w.status(1); status.AtRisk > 0 {
			t.Errorf("%s: the new model's slices with 0, 1, 2... copies are %v", name, status.ByCopies)
		}
	}
}

// isRefused reports whether a donor would refuse an eviction, if some donors' copies are pinned.
func isRefused(o placement.Order, pinned []*index.Peer, roomy ...*index.Peer) bool {
	witnesses := slices.DeleteFunc(slices.Clone(o.Witnesses), func(p *index.Peer) bool {
		return !slices.Contains(slices.Concat(pinned, roomy), p) && !wire.Outranks(o.Slice.Hash(), p.ID, o.Donor.ID)
	})
	return slices.Contains(pinned, o.Donor) || len(witnesses) < wire.Floor
}

func (w *unevenWorld) runFor(seconds int) {
	for range seconds {
		for _, o := range w.plan() {
			w.carryOut(o)
		}
		w.pass(time.Second)
	}
}

func TestNoCopiesGoRoundInCirclesBesideFullMirrors(t *testing.T) {
	w := newUnevenWorld(t, 1, false)
	w.mirrors = w.donors(2, 80, dialable)
	w.hold(w.publish(80), w.mirrors...)
	w.donors(2, 90, dialable)
	w.runFor(100)
	w.publish(40)
	w.runFor(600)
	before := w.moves
	if w.runFor(200); w.moves > before {
		t.Errorf("%d more copies were fetched or deleted", w.moves-before)
	}
}

func TestSpareCopiesMakeWayBesideADonorWithRoomForEverything(t *testing.T) {
	for _, c := range []struct {
		large    int
		isMirror bool
	}{{1, true}, {1, false}, {2, false}} {
		w := newUnevenWorld(t, 1, false)
		small := w.donors(8, 36/c.large, dialable)
		w.roomy = w.donors(c.large, 1000, dialable)
		if w.mirrors = w.roomy; !c.isMirror {
			w.mirrors = w.donors(1, 0, dialable)
		}
		for _, count := range []int{80, 40} {
			w.hold(w.publish(count), w.roomy...)
			w.runFor(100)
		}
		w.Leave(small[0])
		w.runFor(100)
		before := w.moves
		w.runFor(60)
		if short := w.status(0).AtRisk + w.status(1).AtRisk; short > 0 || w.moves > before {
			t.Errorf("with %+v, %d slices stay short of copies, and %d copies still move", c, short, w.moves-before)
		}
	}
}

func TestASliceThatFitsOnOneDiskStopsNoEvictionForARepair(t *testing.T) {
	w := newUnevenWorld(t, 1, false)
	m := w.publish(2)
	w.publishLumpy(1, 100)
	// Each small disk is full. The first slice has four copies, and the second has three until one donor dies.
	// All are in one network, since with several the search for a third disk (crowd.go) would evict too.
	for i := range 7 {
		w.tell(w.donor(1, dialable, 1), wire.News{Model: m.Name, Held: []uint32{uint32(i / 4)}})
	}
	w.donor(100, dialable, 1)
	w.runFor(10)
	w.Leave(w.Donors()[6])
	w.runFor(10)
	if err := w.shortfall(); err != nil {
		t.Error(err)
	}
}

// The mirrors are full, and the last of them may be incomplete. Two more models compete for the other donors' room.
func TestDrawnSwarmsWithFullMirrorsStopMovingCopies(t *testing.T) {
	for seed := range *drawn / 5 {
		r := rand.New(rand.NewPCG(seed, 9))
		w := newUnevenWorld(t, seed, false)
		m := w.publish(20)
		w.mirrors = append(w.donors(1+r.IntN(3), 20, dialable), w.donors(r.IntN(2), 15, dialable)...)
		for _, p := range w.mirrors {
			w.tell(p, wire.News{Model: m.Name, Held: m.All()[:p.DiskBytes/sliceBytes]})
		}
		w.donors(1+r.IntN(3), 15+r.IntN(25), dialable)
		for range 2 {
			w.runFor(30)
			w.publishLumpy(3+r.IntN(10), 1+r.IntN(15))
		}
		w.runFor(300)
		before := w.moves
		if w.runFor(60); w.moves > before {
			t.Errorf("with seed %d, %d more copies were fetched or deleted", seed, w.moves-before)
		}
	}
}
