package placement_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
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
