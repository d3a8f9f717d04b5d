package placement_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// vouchForAll does what `kestrel enrol --present` does, and lets placement settle.
func (w *world) vouchForAll() {
	enrolment := make(index.Enrolment)
	for _, p := range w.Donors() {
		enrolment[index.Invite(p.ID.VouchKey())] = true
	}
	w.SetEnrolment(enrolment)
	w.planner.Policy.KeepsSurplus = false
	w.settle()
}

func (w *world) wantLackThatVouchingEnds() {
	w.t.Helper()
	var modelBytes int64
	for _, m := range w.Models() {
		modelBytes += m.Bytes
	}
	if w.planner.Policy.Lack(w.Index, modelBytes).Bytes == 0 {
		w.t.Error("no lack of disk is reported")
	}
	w.vouchForAll()
	for i := range w.Models() {
		if status := w.status(i); status.AtRisk > 0 {
			w.t.Errorf("model %d still has these slices with 0, 1, 2... copies: %v", i, status.ByCopies)
		}
	}
}

func TestWhereNobodyIsTrustedANewModelLeavesTheReserveToRepairs(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy = placement.Policy{Headroom: wire.Floor, Ample: wire.Floor, KeepsSurplus: true}
	donors := w.donors(20, 100, dialable)
	w.publish(200)
	w.settle()
	w.publish(500)
	w.settle()
	if status := w.status(1); status.AtRisk == 0 || status.ByCause[wire.CauseNoRoom] != status.AtRisk {
		t.Errorf("the new model's slices are short for these causes: %s", status.Why())
	}
	w.Leave(donors[0])
	w.settle()
	if err := w.shortfall(); err != nil {
		t.Error(err)
	}
}

func TestSpareCopiesMakeWayForALargeNewModelOnceTheOperatorVouches(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	w.donors(10, 100, dialable)
	w.publish(100)
	w.settle()
	w.publish(200)
	w.settle()
	w.wantLackThatVouchingEnds()
}

func TestLackForANewModel(t *testing.T) {
	old := []wire.ModelStatus{{Name: "old", Bytes: 100, MinCopies: 5}}
	for name, c := range map[string]struct {
		keepsSurplus bool
		replaces     string
		want         int64
	}{
		"spare copies and the reserve stay": {true, "", 450},
		"spare copies make way":             {false, "", 200},
		"one replaced copy stays":           {true, "old", 0},
	} {
		status := &wire.Status{Models: old, DiskBytes: 1000, FreeBytes: 500, KeepsSurplus: c.keepsSurplus}
		if got := placement.LackFor(status, 300, c.replaces); got != c.want {
			t.Errorf("%s: %d bytes are lacking, want %d", name, got, c.want)
		}
	}
}

func TestSpareCopiesLeaveRoomForAModelThatWaitsForItsSeed(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	w.donors(10, 100, dialable)
	w.publish(100)
	late := w.publish(200)
	w.tell(w.seed, wire.News{Model: late.Name, Dropped: late.All()})
	w.settle()
	w.tell(w.seed, wire.News{Model: late.Name, Held: late.All()})
	w.settle()
	if status := w.status(1); status.AtRisk > 0 {
		t.Errorf("its slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}
