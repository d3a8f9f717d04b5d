package placement_test

import (
	"testing"
	"time"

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

func TestANewModelThatIsFarFromFittingKeepsNoRepairOutOfTheReserve(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy = placement.Policy{Headroom: wire.Floor, Ample: wire.Floor, KeepsSurplus: true}
	donors := w.donors(20, 100, dialable)
	w.publish(200)
	w.settle()
	w.publish(900)
	w.settle()
	w.Leave(donors[0])
	w.settle()
	if err := w.shortfall(); err != nil {
		t.Error(err)
	}
}

func TestRepairsAreNotHiddenAmongNewSlicesThatFitNowhere(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy = placement.Policy{Headroom: wire.Floor, Ample: wire.Floor, KeepsSurplus: true}
	for i := range 20 {
		w.donors(1, 305+10*i, dialable)
	}
	w.publish(500)
	w.settle()
	w.publish(2900)
	w.settle()
	w.Leave(w.Donors()[0])
	for range 4 {
		w.obey(w.plan())
	}
	if err := w.shortfall(); err != nil {
		t.Errorf("beside a new model's %v, %v", w.status(1).ByCopies, err)
	}
}

func TestTrialsDoNotFillTinyDisksWithSpareCopies(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		w.planner.Policy.KeepsSurplus = true
		w.publish(50)
		for _, p := range w.donors(160, 1, dialable) {
			w.SetProbation(p, true)
		}
		var fromSeed []placement.Order
		for range 200 {
			for _, o := range w.plan() {
				if o.FromSeed {
					fromSeed = append(fromSeed, o)
				} else {
					w.obey([]placement.Order{o})
				}
			}
			if len(fromSeed) > 0 { // The seed sends one slice a second.
				w.obey(fromSeed[:1])
				fromSeed = fromSeed[1:]
			}
			for _, p := range w.Donors() {
				if p.Delivered() {
					w.SetProbation(p, false)
				}
			}
			w.pass(time.Second)
		}
		if err := w.shortfall(); err != nil {
			t.Fatalf("with seed %d, %v", seed, err)
		}
	}
}

func TestLackForANewModelCountsTheCopiesThatOthersStillNeed(t *testing.T) {
	staged := []wire.StagedStatus{{ModelStatus: wire.ModelStatus{Name: "next", Slices: 10, Bytes: 100, MinCopies: 1, ByCopies: []int{0, 10}}}}
	for keepsSurplus, want := range map[bool][2]int64{true: {200, 600}, false: {200, 0}} {
		status := &wire.Status{Ready: true, Staged: staged, DiskBytes: 1000, FreeBytes: 900, KeepsSurplus: keepsSurplus}
		if got := [2]int64{placement.LackFor(status, 300, "new"), placement.RestartLackFor(status, 300, "new")}; got != want {
			t.Errorf("when spare copies stay: %v, the lack now and after restarts is %v, want %v", keepsSurplus, got, want)
		}
	}
}

func TestWithRoomForFourCopiesADeathIsRepairedAfterAnyRestarts(t *testing.T) {
	const count = 8
	for restarts := range 2 * count {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = true
		donors := w.donors(count, 105, dialable)
		w.publish(210)
		w.settle()
		for i := range restarts + 1 {
			donors[i%count] = w.restart(donors[i%count])
		}
		w.Leave(donors[(restarts+1)%count])
		w.settle()
		if err := w.shortfall(); err != nil {
			t.Errorf("after %d restarts, %v", restarts+1, err)
		}
	}
}

// Every third copy must go to the small donors, although the large ones make the swarm look roomy.
func TestSpareCopiesLeaveTheRoomThatAMissingCopyCanUse(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	w.planner.Policy.Unpaced = true
	w.donors(2, 500, dialable)
	w.donors(4, 20, dialable)
	w.publish(20)
	late := w.publish(38)
	w.tell(w.seed, wire.News{Model: late.Name, Dropped: late.All()})
	w.settle()
	w.tell(w.seed, wire.News{Model: late.Name, Held: late.All()})
	w.settle()
	if status := w.status(1); status.AtRisk > 0 {
		t.Errorf("its slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}

// A retired model fills over half of each disk, and its file is gone.
func TestSpareCopiesLeaveEmptyRoomForARepairBesideARetiredModel(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	donors := w.donors(10, 100, dialable)
	for _, p := range donors {
		p.ObsoleteBytes = 60 * sliceBytes
	}
	w.publish(110)
	w.settle()
	w.Leave(donors[0])
	w.obeyWithNoAnchor()
	if err := w.shortfall(); err != nil {
		t.Error(err)
	}
}
