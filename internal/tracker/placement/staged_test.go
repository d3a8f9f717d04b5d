package placement_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAStagedModelYieldsRoomAndUplinkToRepair(t *testing.T) {
	for _, keepsSurplus := range []bool{false, true} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = keepsSurplus
		donors := w.donors(5, 60, wire.ReachDialable)
		for _, p := range donors {
			p.TakesStaged = true
		}
		unaware := w.donor(10, wire.ReachDialable, 1)
		w.publish(50)
		w.publish(50)
		w.Models()[1].Staged = true
		run := func() {
			for range 300 {
				repairing := w.status(0).MinCopies < wire.Floor
				for _, o := range w.plan() {
					switch ref := o.Slice.Ref(); {
					case o.Slice.Staged() && o.Evict:
						w.tell(o.Donor, wire.News{Model: ref.Model, Dropped: []uint32{ref.Index}})
					case o.Slice.Staged() && o.Donor == unaware:
						t.Fatal("a staged copy was ordered of a donor that does not know the model")
					case o.Slice.Staged() && o.Class != wire.ClassExtra && repairing:
						t.Fatal("a staged copy was ordered at the priority of a repair that was under way")
					default:
						w.obey([]placement.Order{o})
					}
				}
				w.pass(time.Second)
			}
		}
		for _, o := range w.plan() {
			if o.Slice.Staged() {
				t.Fatal("a staged copy was ordered while released slices had none")
			}
			w.obey([]placement.Order{o})
		}
		run()
		if w.status(1).MinCopies < 2 {
			t.Fatalf("the staged model has %v copies", w.status(1).ByCopies)
		}
		w.Leave(donors[0])
		w.Leave(donors[1])
		run()
		if released := w.status(0); released.MinCopies < wire.Floor {
			t.Errorf("with KeepsSurplus %v, the released model has %v copies", keepsSurplus, released.ByCopies)
		}
		if orders := w.plan(); len(orders) > 0 {
			t.Errorf("%d copies are still being made and deleted", len(orders))
		}
	}
}

// The donor's room is kept for the slices with no copy, which wait for the seed. Those with two copies then find no donor.
func TestNoStagedCopyIsEvictedFromADonorThatHasRoom(t *testing.T) {
	w := newWorld(t, 1)
	full := w.donors(2, 11, wire.ReachDialable)
	roomy := w.donor(5000, wire.ReachDialable, 1)
	roomy.TakesStaged = true
	w.hold(w.publish(11), full...)
	w.hold(w.publish(1), roomy)
	w.hold(w.publish(1000))
	w.hold(w.publish(20), roomy)
	w.Models()[3].Staged = true
	for range 20 {
		for _, o := range w.plan() {
			if o.Evict {
				t.Fatalf("a donor with %d of %d bytes free was told to delete a copy", o.Donor.FreeBytes, o.Donor.DiskBytes)
			}
			w.obey([]placement.Order{o})
		}
		w.pass(time.Second)
	}
}

// Every disk is full, and three of them have only the staged model.
func TestWithTheSeedAwayAStagedModelYieldsOnlyTheCopiesThatTrustedDonorsCanProve(t *testing.T) {
	for _, trusted := range []bool{true, false} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = !trusted
		donors := w.donors(4, 20, wire.ReachDialable)
		w.hold(w.publish(10), donors[0])
		w.hold(w.publish(10), donors[0])
		w.hold(w.publish(20), donors[1:]...)
		w.Models()[2].Staged = true
		w.Leave(w.seed)
		w.runLettingStagedCopiesGo(2 * time.Minute)

		wantStaged, wantReleased := 3, 1
		if trusted {
			wantStaged, wantReleased = 1, 2
		}
		if staged, released := w.status(2), w.status(0); staged.MinCopies != wantStaged || released.MinCopies < wantReleased {
			t.Errorf("with trusted %v, the staged model has %v copies, and a released one %v", trusted, staged.ByCopies, released.ByCopies)
		}
	}
}

func (w *world) hold(m indextest.Model, holders ...*index.Peer) {
	for _, p := range holders {
		w.tell(p, wire.News{Model: m.Name, Held: m.All()})
	}
}

func (w *world) runLettingStagedCopiesGo(d time.Duration) {
	for range int(d.Seconds()) {
		for _, o := range w.plan() {
			if ref := o.Slice.Ref(); o.Evict && o.Slice.Staged() {
				w.tell(o.Donor, wire.News{Model: ref.Model, Dropped: []uint32{ref.Index}})
			} else {
				w.obey([]placement.Order{o})
			}
		}
		w.pass(time.Second)
	}
}

func TestASliceThatTwoStagedModelsShareYieldsUntilOneIsReleased(t *testing.T) {
	for _, bothStaged := range []bool{true, false} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = true
		donors := w.donors(3, 10, wire.ReachDialable)
		w.hold(w.publish(10), donors[0])
		staged := w.publish(10)
		w.hold(staged, donors[1:]...)
		w.SetModels(w.models[0], staged, twin{indextest.Model{Name: 3, Slices: 10}, staged})
		w.Models()[1].Staged = true
		w.Models()[2].Staged = bothStaged
		w.runLettingStagedCopiesGo(2 * time.Minute)
		if released := w.status(0); (released.MinCopies == wire.Floor) != bothStaged {
			t.Errorf("with both staged %v, the released model has %v copies", bothStaged, released.ByCopies)
		}
	}
}

func TestTheStagedSlicesWithMostCopiesYieldFirst(t *testing.T) {
	w := newUnevenWorld(t, 1, false)
	released, staged := w.publish(60), w.publish(60)
	w.Models()[1].Staged = true
	w.hold(released, w.donors(2, 60, dialable)...)
	w.hold(staged, w.donors(3, 60, dialable)...)
	w.Leave(w.seed)
	if err := cmp.Or(w.rest(), w.shortfall()); err != nil {
		t.Fatal(err)
	}
	if status := w.status(1); status.MinCopies != 2 {
		t.Errorf("the staged slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}
