package placement_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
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
			if o.Shift || o.Evict {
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

// restart ends a donor's session, lets the swarm repair, and brings the donor back with all that it had.
func (w *world) restart(p *index.Peer) *index.Peer {
	news := wire.News{Model: w.models[0].ID()}
	for s := range p.Holdings() {
		news.Held = append(news.Held, s.Ref().Index)
	}
	w.Leave(p)
	w.settle()
	back := w.Join(p.Peer, p.Network)
	w.Report(back, &wire.Report{Vitals: p.Vitals, News: []wire.News{news}}, w.now)
	w.settle()
	return back
}

func TestWhereLongAbsencesHaveFilledTheDisksVouchingEndsTheWait(t *testing.T) {
	const count = 8
	without := func(dead int) *world {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = true
		donors := w.donors(count, 102, wire.ReachDialable)
		w.publish(210)
		w.settle()
		for i, p := range donors {
			donors[i] = w.restart(p)
		}
		w.Leave(donors[dead])
		w.settle()
		return w
	}
	if err := without(0).shortfall(); err != nil {
		t.Error(err)
	}
	// The last to be restarted has the most slices with only three copies.
	w := without(count - 1)
	knownbug.Shows(t, "untrusted-surplus-blocks-repair", w.shortfall(), `copies are \[0 0 [1-9]`)
	w.wantLackThatVouchingEnds()
}

// shortfall returns an error if some slice of the first model is below the floor.
func (w *world) shortfall() error {
	if status := w.status(0); status.AtRisk > 0 {
		return fmt.Errorf("the slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
	return nil
}

// A large donor has a fourth copy of everything, and a small one dies. The large donor's room is of no use to the repair.
func TestWhereNobodyIsTrustedAStuckRepairIsReportedAndEitherRemedyEndsIt(t *testing.T) {
	for _, remedy := range []string{"more disk", "trust"} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = true
		small := w.donors(10, 30, wire.ReachDialable)
		w.publish(100)
		w.settle()
		w.donors(1, 1000, wire.ReachDialable)
		w.settle()
		for _, p := range small[:3] {
			w.Leave(p)
		}
		w.settle()
		lack := w.planner.Policy.Lack(w.Index, 100*sliceBytes)
		if missing := placement.MissingBytes(w.Index, w.Models()[0]); missing == 0 || lack.Bytes != missing {
			t.Fatalf("%d bytes of copies find no room, and the lack is %+v", missing, lack)
		}
		if remedy == "trust" {
			w.planner.Policy.KeepsSurplus = false
		} else {
			w.donors(lack.Donors+1, int(lack.DonorBytes/sliceBytes), wire.ReachDialable)
		}
		w.settle()
		if err := w.shortfall(); err != nil {
			t.Errorf("with %s, %v", remedy, err)
		}
	}
}

func TestWhereNobodyIsTrustedLatecomersGetNoCopyEvicted(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	honest := w.donors(3, 21, wire.ReachDialable)
	m := w.publish(20)
	w.settle()
	for _, stranger := range w.donors(6, 20, wire.ReachDialable) {
		w.tell(stranger, wire.News{Model: m.Name, Held: m.All()})
	}
	w.publish(20)
	w.settle()
	for i := range m.Slices {
		for _, p := range honest {
			if !p.Holds(w.Slice(m.Ref(i))) {
				t.Fatalf("a real copy of slice %d was evicted", i)
			}
		}
	}
}

func TestOldSurplusMakesWayForARepairOnceTheOperatorVouches(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	m := w.publish(2)
	for i, p := range w.donors(6, 1, wire.ReachDialable) {
		w.tell(p, wire.News{Model: m.Name, Held: []uint32{uint32(i / 4)}})
	}
	w.settle()
	knownbug.Shows(t, "untrusted-surplus-blocks-repair", w.shortfall(), `copies are \[0 0 [1-9]`)
	w.wantLackThatVouchingEnds()
}

func TestALeavingDonorDoesNotWaitForANewDonorThatIsASuspect(t *testing.T) {
	w := newWorld(t, 1)
	leaver := w.donors(1, 100, wire.ReachDialable)[0]
	w.publish(50)
	w.settle()
	w.Report(leaver, &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}, w.now)
	newcomer := w.donors(1, 100, wire.ReachDialable)[0]
	w.SetProbation(newcomer, true)
	w.obey(w.plan())
	for _, suspect := range []bool{false, true} {
		w.SetSuspect(newcomer, suspect)
		if needed := placement.Needed(w.Index, leaver); needed == suspect {
			t.Errorf("when suspect is %v, needed is %v", suspect, needed)
		}
	}
}

// The donors join one after another, so the first fill up. After a death the others have room for 3.14 copies.
func TestWhereNobodyIsTrustedRepairsFitOnNearlyFullDisks(t *testing.T) {
	stuck := 0
	for seed := range uint64(*swarms) {
		w := newWorld(t, seed)
		w.planner.Policy.KeepsSurplus = true
		w.planner.Policy.Unpaced = seed%2 == 0
		w.publish(194)
		var donors []*index.Peer
		for range 6 {
			donors = append(donors, w.donors(1, 122, wire.ReachDialable)...)
			for range seed / 2 % 30 {
				w.obey(w.plan())
				w.pass(time.Second / 4)
			}
		}
		w.settle()
		w.Leave(w.seed)
		w.Leave(donors[0])
		w.settle()
		if w.status(0).AtRisk > 0 {
			stuck++
		}
	}
	if stuck > 0 {
		t.Errorf("%d of %d swarms stayed below the floor", stuck, *swarms)
	}
}

// visitAndReturn has three strangers claim a model and go, lets three real donors copy it, and brings the strangers back.
func (w *world) visitAndReturn() (m indextest.Model, honest []*index.Peer) {
	w.planner.Policy.KeepsSurplus = true
	m = w.publish(20)
	all := wire.News{Model: m.Name, Held: m.All()}
	strangers := w.donors(3, 20, wire.ReachDialable)
	for _, p := range strangers {
		w.tell(p, all)
		w.Leave(p)
	}
	honest = w.donors(3, 22, wire.ReachDialable)
	w.settle()
	for _, p := range strangers {
		w.Report(w.Join(p.Peer, p.Network), &wire.Report{Vitals: p.Vitals, News: []wire.News{all}}, w.now)
	}
	w.settle()
	return m, honest
}

func (w *world) fewestAmong(m indextest.Model, donors []*index.Peer) int {
	fewest := len(donors)
	for i := range m.Slices {
		lacks := func(p *index.Peer) bool { return !p.Holds(w.Slice(m.Ref(i))) }
		fewest = min(fewest, len(slices.DeleteFunc(slices.Clone(donors), lacks)))
	}
	return fewest
}

func TestStrangersWhoComeBackGetNoCopyEvicted(t *testing.T) {
	w := newWorld(t, 1)
	m, honest := w.visitAndReturn()
	if fewest := w.fewestAmong(m, honest); fewest < wire.Floor {
		t.Errorf("with no need of room, a slice is down to %d real copies", fewest)
	}
	w.publish(20)
	w.settle()
	if fewest := w.fewestAmong(m, honest); fewest < wire.Floor {
		t.Errorf("a slice is down to %d real copies", fewest)
	}
}

// The stranger is counted beside two real donors, goes away, and is replaced by a third.
func TestStrangersWhoComeBackGetNoThirdCopyEvicted(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	honest := w.donors(2, 22, wire.ReachDialable)
	stranger := w.donors(1, 22, wire.ReachDialable)[0]
	m := w.publish(20)
	w.settle()
	honest = append(honest, w.donors(1, 22, wire.ReachDialable)...)
	w.restart(stranger)
	w.publish(20)
	w.settle()
	if fewest := w.fewestAmong(m, honest); fewest < wire.Floor {
		t.Errorf("a slice is down to %d real copies", fewest)
	}
}

// Three names are counted. One goes away until a real donor has replaced it, and comes back.
func TestStrangersWhoComeBackGetNoLastCopyEvicted(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	names := w.donors(3, 20, wire.ReachDialable)
	m := w.publish(20)
	w.settle()
	honest := w.donors(1, 22, wire.ReachDialable)
	w.restart(names[0])
	w.publish(20)
	w.settle()
	if w.fewestAmong(m, honest) == 0 {
		t.Error("a slice's only real copy was evicted")
	}
}

func TestALeavingDonorStaysThroughAnOutage(t *testing.T) {
	w := newWorld(t, 1)
	leaver := w.donors(1, 100, wire.ReachDialable)[0]
	w.publish(50)
	w.settle()
	leaving := &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}
	w.Report(leaver, leaving, w.now)
	if w.SetQuiet(leaver); !placement.Needed(w.Index, leaver) {
		t.Error("it is released while the tracker hears from nobody")
	}
	heir := w.donors(1, 100, wire.ReachDialable)[0]
	w.SetQuiet(heir)
	if w.Report(leaver, leaving, w.now); !placement.Needed(w.Index, leaver) {
		t.Error("it is released while its heir is silent")
	}
	if w.Leave(heir); placement.Needed(w.Index, leaver) {
		t.Error("it is needed after its heir's session has ended")
	}
}

func TestOnNearlyFullDisksSlicesGetADialableCopyOnceTheOperatorVouches(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	w.donors(3, 100, wire.ReachSymmetric)
	w.publish(100)
	w.settle()
	dialable := w.donors(1, 60, wire.ReachDialable)[0]
	hidden := w.donors(1, 30, wire.ReachSymmetric)[0]
	w.settle()
	if hidden.Claims() > 0 {
		t.Errorf("the donor that cannot be dialled has %d spare copies", hidden.Claims())
	}
	var err error
	if dialable.Claims() == 0 {
		err = errors.New("the donor that can be dialled has no copy")
	}
	knownbug.Shows(t, "untrusted-surplus-blocks-repair", err, "the donor that can be dialled has no copy")
	w.vouchForAll()
	if dialable.Claims() == 0 {
		t.Error("the donor that can be dialled has no copy")
	}
}

func TestOnNearlyFullDisksDialableCopiesLeaveRoomForARepair(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	hidden := w.donors(6, 51, wire.ReachCone)
	w.publish(100)
	w.settle()
	w.donors(1, 54, wire.ReachDialable)
	w.settle()
	w.Leave(hidden[0])
	w.settle()
	if err := w.shortfall(); err != nil {
		t.Error(err)
	}
}

// A twin is a model with the same slices as another.
type twin struct {
	indextest.Model
	of indextest.Model
}

func (m twin) Slice(i int) manifest.Slice { return m.of.Slice(i) }

func TestASliceThatTwoModelsListIsNotOrderedForEach(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy = placement.Policy{Headroom: 3, Ample: 3}
	donors := w.donors(12, 100, wire.ReachDialable)
	first := w.publish(50)
	second := twin{indextest.Model{Name: 2, Slices: 50, SliceBytes: sliceBytes}, first}
	w.SetModels(first, second)
	w.tell(w.seed, wire.News{Model: second.Name, Held: second.All()})
	for range 200 {
		for _, o := range w.plan() {
			held := []uint32{o.Slice.Ref().Index}
			news := []wire.News{{Model: first.Name, Held: held}, {Model: second.Name, Held: held}}
			w.Report(o.Donor, &wire.Report{Vitals: o.Donor.Vitals, News: news}, w.now)
		}
		w.pass(time.Second)
	}
	if byCopies := w.status(1).ByCopies; !slices.Equal(byCopies, []int{0, 0, 0, 50}) {
		t.Errorf("on %d donors, the slices with 0, 1, 2... copies are %v", len(donors), byCopies)
	}
}

func TestADeadWebServerHoldsBackNoModelThatSharesItsSlices(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(8, 500, wire.ReachDialable)
	dead := w.publish(200) // The seed has its slices, as part of the other model.
	tuned := twin{indextest.Model{Name: 2, Slices: 200, SliceBytes: sliceBytes}, dead}
	w.SetModels(dead, tuned)
	w.Models()[0].OnWeb = true
	w.tell(w.seed, wire.News{Model: tuned.Name, Held: tuned.All()})
	for _, o := range w.plan() {
		if onWeb := o.Slice.Ref().Model == dead.Name; o.FromWeb != onWeb {
			t.Fatalf("an order for the model on the web takes a place at the seed: %+v", o.Task)
		}
		if !o.FromWeb {
			w.obey([]placement.Order{o})
		}
	}
	w.runWithout(dead, 50*time.Second)
	if byCopies := w.status(1).ByCopies; byCopies[0] > 0 {
		t.Errorf("the seed's model's slices with 0, 1, 2... copies are %v", byCopies)
	}
}

func TestALeavingDonorWaitsAMinuteForAnHeirThatHasGone(t *testing.T) {
	for _, heirGoes := range []bool{false, true} {
		w := newWorld(t, 1)
		leaver := w.donors(1, 100, wire.ReachDialable)[0]
		w.publish(50)
		w.settle()
		heir := w.donors(1, 100, wire.ReachDialable)[0]
		w.Report(leaver, &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}, w.now)
		var handover placement.Handover
		if handover.Done(w.Index, leaver, w.now) {
			t.Fatal("it is released before its heir has anything")
		}
		began := w.now
		if heirGoes {
			w.Leave(heir)
		} else {
			w.settle()
		}
		if done := handover.Done(w.Index, leaver, began.Add(59*time.Second)); done == heirGoes {
			t.Errorf("when its heir has gone: %v, it is released: %v", heirGoes, done)
		}
		if !handover.Done(w.Index, leaver, began.Add(time.Minute)) {
			t.Error("it is not released after a minute")
		}
	}
}

func TestALeavingDonorStaysWhileRoomIsBeingMadeForItsSlices(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		full := w.donors(6, 10, wire.ReachDialable)
		old := w.publish(10)
		for _, p := range full {
			w.tell(p, wire.News{Model: old.Name, Held: old.All()})
		}
		leaver := w.donors(1, 2, wire.ReachDialable)[0]
		fresh := w.publish(2)
		w.tell(leaver, wire.News{Model: fresh.Name, Held: fresh.All()})
		w.Report(leaver, &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}, w.now)
		var handover placement.Handover
		for orders := w.plan(); !handover.Done(w.Index, leaver, w.now); orders = w.plan() {
			w.obey(orders)
			if w.pass(time.Second); w.now.Unix() > 1000 {
				t.Fatal("it is never released")
			}
		}
		if least := w.status(1).MinCopies; least < wire.Floor {
			t.Fatalf("it is released while one of its slices has %d copies", least)
		}
	}
}

func TestALeavingDonorDoesNotWaitForEverForADonorThatReadsItsDisk(t *testing.T) {
	w := newWorld(t, 1)
	leaver := w.donors(1, 100, wire.ReachDialable)[0]
	w.publish(50)
	w.settle()
	heir := w.donors(1, 100, wire.ReachDialable)[0]
	checking := heir.Vitals
	checking.Standing = wire.Checking
	w.Report(heir, &wire.Report{Vitals: checking}, w.now)
	w.Report(leaver, &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}, w.now)
	var handover placement.Handover
	for minute := range 11 {
		if done := handover.Done(w.Index, leaver, w.now.Add(time.Duration(minute)*time.Minute)); done != (minute == 10) {
			t.Errorf("after %d minutes, it is released: %v", minute, done)
		}
	}
}

func TestALeavingDonorDoesNotWaitForANewDonorThatCannotCount(t *testing.T) {
	w := newWorld(t, 1)
	leaver := w.donors(1, 100, wire.ReachDialable)[0]
	w.SetInvite(leaver, index.Invite{1})
	w.SetEnrolment(index.Enrolment{index.Invite{1}: true})
	w.publish(50)
	w.settle()
	w.Report(leaver, &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}, w.now)
	w.SetProbation(w.donors(1, 100, wire.ReachDialable)[0], true)
	w.plan() // The stranger never finishes its trial.
	if placement.Needed(w.Index, leaver) {
		t.Error("the leaver waits for a donor that is not enrolled")
	}
}

func TestALeavingDonorWaitsForAnHeirThatIsLateWithItsOrder(t *testing.T) {
	w := newWorld(t, 1)
	leaver := w.donors(wire.Floor, 100, wire.ReachDialable)[0]
	w.publish(1)
	w.settle()
	heir := w.donors(1, 100, wire.ReachDialable)[0]
	w.Report(leaver, &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}, w.now)
	for second := range 30 {
		w.plan() // The heir's link is slow, so nothing has arrived yet.
		if !placement.Needed(w.Index, leaver) {
			t.Fatalf("after %d s the leaver may go, although its heir has %d orders", second, len(heir.Tasks()))
		}
		w.pass(time.Second)
	}
}

func TestALeavingDonorIsToldForTenMinutesThatAnHeirIsAtWork(t *testing.T) {
	w := newWorld(t, 1)
	leaver := w.donors(wire.Floor, 100, wire.ReachDialable)[0]
	w.publish(1)
	w.settle()
	w.donors(1, 100, wire.ReachDialable)
	w.Report(leaver, &wire.Report{Vitals: wire.Vitals{Standing: wire.Leaving}}, w.now)
	var handover placement.Handover
	began, told := w.now, w.now
	for ; w.now.Sub(began) < 20*time.Minute; w.pass(time.Second) {
		w.plan() // Nothing ever arrives.
		if handover.Done(w.Index, leaver, w.now) {
			break
		}
		if handover.Reassures(w.Index, leaver, w.now) {
			told = w.now
		}
		if w.now.Sub(told) > time.Minute {
			t.Fatalf("after %v the leaver has heard nothing for a minute", w.now.Sub(began))
		}
	}
	if kept := w.now.Sub(began); kept != 10*time.Minute {
		t.Errorf("an heir that finishes nothing kept the leaver for %v", kept)
	}
}
