package placement_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestWhereNothingIsEvictedSurplusLeavesRoomForRepairsAndNewModels(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	donors := w.donors(20, 50, wire.ReachDialable) // That is room for ten copies.
	w.publish(100)
	w.settle()
	if least := w.status(0).MinCopies; least < wire.Floor+1 {
		t.Errorf("the rarest slice has %d copies", least)
	}
	for _, p := range donors[:5] {
		w.Leave(p)
	}
	w.publish(100)
	for range 300 {
		orders := w.plan()
		for _, o := range orders {
			if o.Evict || o.Shift {
				t.Fatalf("it ordered %+v", o.Task)
			}
		}
		w.obey(orders)
	}
	for model := range 2 {
		if status := w.status(model); status.AtRisk > 0 {
			t.Errorf("model %d has these slices with 0, 1, 2... copies: %v", model, status.ByCopies)
		}
	}
}

func TestOnlyAPromisedCopyDisplacesAWithdrawnModel(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(6, 100, wire.ReachDialable)
	for _, p := range donors {
		vitals := p.Vitals
		vitals.ObsoleteBytes = vitals.FreeBytes
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)
	}
	w.publish(50)
	w.settle()
	if status := w.status(0); status.MinCopies != wire.Floor || len(status.ByCopies) != wire.Floor+1 {
		t.Errorf("the slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}

func TestALeavingDonorStaysWhileItsSlicesWaitForAFreeDonor(t *testing.T) {
	w := newWorld(t, 1)
	leaver := w.donors(3, 100, wire.ReachDialable)[0]
	w.publish(50)
	w.settle()
	w.Report(leaver, &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}, w.now)
	if placement.Needed(w.Index, leaver) {
		t.Error("it is needed, though nobody can take its slices")
	}
	w.donors(1, 100, wire.ReachDialable)
	if !placement.Needed(w.Index, leaver) {
		t.Error("it is released, though a donor has room for its slices")
	}
}
