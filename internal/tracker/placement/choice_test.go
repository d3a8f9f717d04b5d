package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (w *world) leaveOut(p *index.Peer, models ...manifest.ModelID) {
	w.Report(p, &wire.Report{Vitals: p.Vitals, Unwanted: models}, w.now)
}

func TestEachModelGetsItsCopiesFromTheDonorsThatWantIt(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 3))
		w := newWorld(t, seed)
		w.planner.Policy.KeepsSurplus = seed%2 == 0
		models := []manifest.ModelID{w.publish(300).Name, w.publish(20).Name, w.publish(40).Name}
		willing := make([]int, len(models))
		donors := w.donors(3+r.IntN(6), 400, dialable)
		for _, p := range donors {
			var unwanted []manifest.ModelID
			for i, id := range models {
				if r.IntN(2) == 0 {
					unwanted = append(unwanted, id)
				} else {
					willing[i]++
				}
			}
			w.leaveOut(p, unwanted...)
		}
		for range 600 { // Placement never rests while a model lacks donors.
			w.obey(w.plan())
			w.pass(time.Second)
		}
		for i := range models {
			if got := w.status(i).MinCopies; got < min(willing[i], wire.Floor) {
				t.Errorf("seed %d: %d donors want model %d, and it has %d copies", seed, willing[i], i, got)
			}
		}
		for _, p := range donors {
			for s := range p.Holdings() {
				if slices.Contains(p.Unwanted, s.Ref().Model) {
					t.Fatalf("seed %d: a donor was given a model that it leaves out", seed)
				}
			}
		}
	}
}

func TestNoModelWaitsForTheRoomOfADonorThatLeavesItOut(t *testing.T) {
	for _, keepsSurplus := range []bool{false, true} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = keepsSurplus
		first := w.publish(20)
		for _, p := range w.donors(2, 10_000, dialable) {
			w.leaveOut(p, first.Name+1)
		}
		w.donors(6, 30, dialable)
		w.settle()
		w.publish(25)
		w.settle()
		if status := w.status(1); status.AtRisk > 0 {
			t.Errorf("keeping surplus %v, its slices by copies are %v", keepsSurplus, status.ByCopies)
		}
		w.Leave(w.Donors()[len(w.Donors())-1])
		w.settle()
		if status := w.status(1); status.AtRisk > 0 && w.planner.Policy.Lack(w.Index, 45*sliceBytes).Bytes == 0 {
			t.Errorf("keeping surplus %v, its slices by copies are %v after a death, and no disk is said to be lacking", keepsSurplus, status.ByCopies)
		}
	}
}

// run lets the donors obey for some seconds. Placement may never rest while a model lacks donors.
// It returns the number of orders.
func (w *world) run(seconds int) (count int) {
	for range seconds {
		orders := w.plan()
		count += len(orders)
		w.obey(orders)
		w.pass(time.Second)
	}
	return count
}

// withLargeModel returns a world with a small model, which five roomy donors have chosen, and a large one that only some tiny donors take.
func withLargeModel(t *testing.T, keepsSurplus bool, tinyDonors int) (w *world, large manifest.ModelID, chosen []*index.Peer) {
	w = newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = keepsSurplus
	large = w.publish(3000).Name
	w.publish(50)
	chosen = w.donors(5, 400, dialable)
	for _, p := range chosen {
		w.leaveOut(p, large)
	}
	w.donors(tinyDonors, 10, dialable)
	return w, large, chosen
}

func TestAModelThatDoesNotFitHoldsBackNoDonorThatLeavesItOut(t *testing.T) {
	for _, keepsSurplus := range []bool{false, true} {
		for _, tinyDonors := range []int{0, 3} {
			w, large, chosen := withLargeModel(t, keepsSurplus, tinyDonors)
			w.run(120)
			if got := w.status(1).MinCopies; got < w.planner.Policy.Headroom {
				t.Errorf("keeping surplus %v, beside %d tiny donors, the chosen model has %d copies", keepsSurplus, tinyDonors, got)
			}

			for _, p := range chosen[:3] {
				w.Leave(p)
			}
			w.leaveOut(w.donors(1, 400, dialable)[0], large)
			w.run(10)
			if status := w.status(1); status.AtRisk > 0 {
				t.Errorf("keeping surplus %v, beside %d tiny donors, a repair leaves %v", keepsSurplus, tinyDonors, status.ByCopies)
			}
		}
	}
}

func TestSpareCopiesOfAChosenModelMakeWayForARepair(t *testing.T) {
	w := newWorld(t, 1)
	a := w.publish(200)
	b := w.publish(100)
	small := w.donors(4, 125, dialable)
	for i, p := range small {
		held := slices.DeleteFunc(b.All(), func(n uint32) bool { return int(n)%len(small) == i })
		w.tell(p, wire.News{Model: b.Name, Held: held})
		w.tell(p, wire.News{Model: a.Name, Held: a.All()[50*i : 50*(i+1)]})
	}
	for i, p := range w.donors(4, 150, dialable) {
		w.leaveOut(p, b.Name)
		w.tell(p, wire.News{Model: a.Name, Held: slices.DeleteFunc(a.All(), func(n uint32) bool { return int(n)%4 == i })})
	}
	w.run(1)
	w.Leave(small[0])
	w.run(300)
	if status := w.status(1); status.AtRisk > 0 {
		t.Errorf("its slices by copies are %v", status.ByCopies)
	}
}

func TestTheRoomOfDonorsThatNameTheirModelsIsNoneForANewOne(t *testing.T) {
	status := &wire.Status{DiskBytes: 900, FreeBytes: 870, ChosenDiskBytes: 900, ChosenFreeBytes: 870, Models: []wire.ModelStatus{{Name: "m", Bytes: 10}}}
	if another, again := placement.LackFor(status, 20, ""), placement.LackFor(status, 20, "m"); another != 60 || again > 0 {
		t.Errorf("another model lacks %d bytes, and a new version %d", another, again)
	}
}

func TestAStagedVersionWaitsForNoModelThatItsDonorsLeaveOut(t *testing.T) {
	for _, tinyDonors := range []int{0, 3} {
		w, _, chosen := withLargeModel(t, true, tinyDonors)
		w.publish(50)
		w.Models()[2].Staged = true
		for _, p := range chosen {
			p.TakesStaged = true
		}
		w.run(120)
		if got := w.status(2).MinCopies; got < wire.Floor {
			t.Errorf("beside %d tiny donors, it has %d copies", tinyDonors, got)
		}
	}
}

// The small models' own donors have room for them, whatever the other donors have chosen and however tight those are.
func TestChosenModelsGetTheirCopiesAndPlacementComesToRest(t *testing.T) {
	for seed := range uint64(60) {
		r := rand.New(rand.NewPCG(seed, 4))
		w := newWorld(t, seed)
		w.planner.Policy.KeepsSurplus = seed%2 == 0
		w.planner.Policy.Unpaced = true // Otherwise spare copies trickle in for hours.
		models := []manifest.ModelID{w.publish(20).Name, w.publish(30).Name, w.publish(200 + r.IntN(400)).Name}
		for chosen := range 2 {
			for _, p := range w.donors(wire.Floor+r.IntN(2), 35+r.IntN(60), dialable) {
				w.leaveOut(p, slices.Delete(slices.Clone(models), chosen, chosen+1)...)
			}
		}
		for _, p := range w.donors(r.IntN(6), 5+r.IntN(150), dialable) {
			w.leaveOut(p, slices.DeleteFunc(slices.Clone(models), func(manifest.ModelID) bool { return r.IntN(3) > 0 })...)
		}
		w.run(300)
		if late := w.run(30); late > 0 || w.status(0).AtRisk+w.status(1).AtRisk > 0 {
			t.Errorf("seed %d: %d orders came late, and the chosen slices by copies are %v and %v", seed, late, w.status(0).ByCopies, w.status(1).ByCopies)
		}
	}
}
