package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// fullOfRetired adds n donors whose only room is that of a retired model.
func (w *world) fullOfRetired(n, slices int) []*index.Peer {
	donors := w.donors(n, slices, wire.ReachDialable)
	for _, p := range donors {
		vitals := p.Vitals
		vitals.ObsoleteBytes = vitals.FreeBytes
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)
	}
	return donors
}

func claims(donors []*index.Peer) (n int) {
	for _, p := range donors {
		n += p.Claims()
	}
	return n
}

func (w *world) fail(o placement.Order) {
	ref := o.Slice.Ref()
	w.tell(o.Donor, wire.News{Model: ref.Model, Failed: []uint32{ref.Index}})
}

func TestOnlyCopiesThatHaveNoOtherRoomDisplaceARetiredModel(t *testing.T) {
	for roomy := range wire.Floor + 1 {
		w := newWorld(t, 1)
		full := w.fullOfRetired(3, 100)
		w.donors(roomy, 1000, wire.ReachCone)
		w.publish(50)
		w.settle()
		if got, want := claims(full), 50*(wire.Floor-roomy); got != want || w.shortfall() != nil {
			t.Errorf("beside %d donors with room, it lost %d slices, want %d; the shortfall is %v", roomy, got, want, w.shortfall())
		}
	}
}

func TestARepairTakesFreeRoomBeforeARetiredModels(t *testing.T) {
	w := newWorld(t, 1)
	holders := w.donors(3, 100, wire.ReachDialable)
	w.publish(50)
	w.settle()
	full := w.fullOfRetired(3, 100)
	w.donors(1, 100, wire.ReachCone)
	w.Leave(holders[0])
	w.settle()
	if claims(full) > 0 || w.shortfall() != nil {
		t.Errorf("the retired model lost %d slices, and the shortfall is %v", claims(full), w.shortfall())
	}
}

func TestDonorsWithRoomThatFailAreWaitedForOnlySoLong(t *testing.T) {
	for _, silent := range []bool{false, true} {
		w := newWorld(t, 1)
		full := w.fullOfRetired(3, 100)
		broken := w.donors(3, 1000, wire.ReachDialable)
		w.publish(50)
		for second := range 1200 {
			for _, o := range w.plan() {
				if !slices.Contains(broken, o.Donor) {
					w.obey([]placement.Order{o})
				} else if !silent {
					w.fail(o)
				}
			}
			if second == 300 && claims(full) > 0 {
				t.Errorf("after five minutes, the retired model has lost %d slices", claims(full))
			}
			w.pass(time.Second)
		}
		if err := w.shortfall(); err != nil {
			t.Errorf("when the donors with room are silent: %v, %v", silent, err)
		}
	}
}

func TestCopiesThatDoNotCountDisplaceNoRetiredModel(t *testing.T) {
	w := newWorld(t, 1)
	enrolment := make(index.Enrolment)
	for i, p := range w.donors(3, 100, wire.ReachDialable) {
		enrolment[index.Invite{byte(i + 1)}] = true
		w.SetInvite(p, index.Invite{byte(i + 1)})
	}
	w.SetEnrolment(enrolment)
	full := w.fullOfRetired(4, 100)
	w.SetProbation(full[0], true)
	w.publish(50)
	for range 300 {
		w.obey(w.plan())
		w.pass(time.Second)
	}
	if claims(full) > 0 || w.shortfall() != nil {
		t.Errorf("the retired model lost %d slices, and the shortfall is %v", claims(full), w.shortfall())
	}
}

func TestARepairDoesNotWaitLongForASilentDonorWithFreeRoom(t *testing.T) {
	w := newWorld(t, 1)
	holders := w.donors(3, 100, wire.ReachDialable)
	w.publish(50)
	w.settle()
	w.fullOfRetired(3, 100)
	silent := w.donors(1, 100, wire.ReachDialable)[0]
	w.Leave(holders[0])
	for range 4 * 20 {
		w.obey(slices.DeleteFunc(w.plan(), func(o placement.Order) bool { return o.Donor == silent }))
		w.pass(time.Second / 4)
	}
	if err := w.shortfall(); err != nil {
		t.Error(err)
	}
}

func TestSurplusCopiesMakeWayBeforeARetiredModel(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		listed := w.publish(100)
		donors := w.fullOfRetired(6, 120)
		for _, p := range donors {
			vitals := p.Vitals
			vitals.ObsoleteBytes = 20 * sliceBytes
			w.Report(p, &wire.Report{Vitals: vitals}, w.now)
			w.tell(p, wire.News{Model: listed.Name, Held: listed.All()})
		}
		w.publish(30)
		w.settle()
		for _, p := range donors {
			if p.Claims() > 100 {
				t.Fatalf("a donor has given up %d slices of the retired model", p.Claims()-100)
			}
		}
		w.publish(85) // Three copies of everything now need some of the retired model's room.
		w.settle()
		for model := range 3 {
			if status := w.status(model); status.AtRisk > 0 {
				t.Fatalf("model %d has these slices with 0, 1, 2... copies: %v", model, status.ByCopies)
			}
		}
	}
}

func TestASlowModelHoldsBackNoSecondCopyOnDisksFullOfARetiredOne(t *testing.T) {
	w := newWorld(t, 1)
	w.fullOfRetired(4, 1000)
	w.publish(3)
	w.obey(w.plan())
	slow := w.publish(400)
	var arriving []placement.Order
	for range 60 { // The seed sends one slice of the slow model a second.
		var arrived []placement.Order
		for _, o := range w.plan() {
			if o.Slice.Ref().Model == slow.Name {
				arriving = append(arriving, o)
			} else {
				arrived = append(arrived, o)
			}
		}
		w.obey(append(arrived, arriving[0]))
		arriving = arriving[1:]
		w.pass(time.Second)
	}
	if status := w.status(0); status.AtRisk > 0 {
		t.Errorf("the fast model's slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}

// fullOfSpares adds six donors that all have a model, and whose only other room is that of a retired one.
func (w *world) fullOfSpares() []*index.Peer {
	listed := w.publish(100)
	donors := w.fullOfRetired(6, 120)
	for _, p := range donors {
		vitals := p.Vitals
		vitals.ObsoleteBytes = 20 * sliceBytes
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)
		w.tell(p, wire.News{Model: listed.Name, Held: listed.All()})
	}
	return donors
}

func TestEvictionsThatFailKeepNoCopyFromARetiredModelsRoom(t *testing.T) {
	for _, silent := range []bool{false, true} {
		w := newWorld(t, 1)
		w.fullOfSpares()
		w.publish(30)
		for range 4 * 120 {
			for _, o := range w.plan() {
				if !o.Evict {
					w.obey([]placement.Order{o})
				} else if !silent {
					w.fail(o)
				}
			}
			w.pass(time.Second / 4)
		}
		if status := w.status(1); status.AtRisk > 0 {
			t.Errorf("when the donors are silent: %v, the slices with 0, 1, 2... copies are %v", silent, status.ByCopies)
		}
	}
}

func TestACopyIsMovedIntoARetiredModelsRoomToMakeWayForARepair(t *testing.T) {
	w := newWorld(t, 1)
	short, spare, other := w.publish(1), w.publish(1), w.publish(30)
	hold := func(p *index.Peer, models ...indextest.Model) {
		for _, m := range models {
			w.tell(p, wire.News{Model: m.Name, Held: m.All()})
		}
	}
	for _, p := range w.fullOfRetired(2, 12) {
		hold(p, short, spare)
	}
	tiny := w.donors(2, 1, wire.ReachDialable)
	for _, p := range tiny { // These have lowered their caps, so evicting frees no room on them.
		hold(p, spare)
		w.Report(p, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping, Following: true}}, w.now)
	}
	for _, p := range w.donors(3, 30, wire.ReachDialable) {
		hold(p, other)
	}
	w.runWithout(indextest.Model{}, time.Minute)
	if status := w.status(0); status.AtRisk > 0 || tiny[0].Holds(w.Slice(short.Ref(0))) || tiny[1].Holds(w.Slice(short.Ref(0))) {
		t.Errorf("the slices with 0, 1, 2... copies are %v, and the tiny donors have %d", status.ByCopies, claims(tiny))
	}
}

func TestASecondTrackerLeavesARetiredModelAloneWhileABusyDonorHasRoom(t *testing.T) {
	w := newWorld(t, 1)
	holders := w.donors(3, 100, wire.ReachDialable)
	m := w.publish(50)
	w.settle()
	w.Leave(holders[0])
	full, busy := w.fullOfRetired(3, 100), w.donors(1, 100, wire.ReachDialable)[0]
	w.followAnother(append(full, holders[1], holders[2], busy)...)
	for i := range uint32(10) {
		w.tell(busy, wire.News{Model: m.Name, Taken: []uint32{i}})
		w.obeyRescues(10)
		w.tell(busy, wire.News{Model: m.Name, Held: []uint32{i}})
	}
	if claims(full) > 0 {
		t.Errorf("the retired model lost %d copies", claims(full))
	}
}

func TestRepairsDoNotQueueForAFewSurplusCopiesBesideARetiredModel(t *testing.T) {
	w := newWorld(t, 1)
	holders := w.donors(3, 50, wire.ReachDialable)
	m := w.publish(50)
	w.settle()
	for _, p := range w.donors(2, 1, wire.ReachDialable) {
		w.tell(p, wire.News{Model: m.Name, Held: []uint32{0}})
	}
	w.fullOfRetired(3, 100)
	w.Leave(holders[0])
	w.Begin(index.Task{Donor: holders[1], Slice: w.Slice(m.Ref(0)), Class: wire.ClassRepair, Evict: true}, w.now)
	if !slices.ContainsFunc(w.plan(), func(o placement.Order) bool { return !o.Evict }) {
		t.Error("49 repairs wait for the eviction of one copy")
	}
}

func TestSurplusMakesWayOnADonorThatIsSlowToFreeARetiredModelsRoom(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(3, 40, wire.ReachDialable)
	m := w.publish(40)
	w.settle()
	p := w.donors(1, 50, wire.ReachDialable)[0]
	w.tell(p, wire.News{Model: m.Name, Held: m.All()[1:]})
	vitals := p.Vitals
	vitals.ObsoleteBytes = vitals.FreeBytes
	w.Report(p, &wire.Report{Vitals: vitals}, w.now)
	w.Begin(index.Task{Donor: p, Slice: w.Slice(m.Ref(0)), Class: wire.ClassRepair}, w.now)
	repairs := func() []placement.Order {
		return slices.DeleteFunc(w.plan(), func(o placement.Order) bool { return o.Class != wire.ClassRepair })
	}
	if orders := repairs(); len(orders) > 0 {
		t.Errorf("at once it was ordered %+v", orders)
	}
	w.pass(3 * time.Second)
	if orders := append(repairs(), repairs()...); len(orders) != 1 || !orders[0].Evict || orders[0].Donor != p {
		t.Errorf("after 3 s the orders are %+v", orders)
	}
}

// The one donor with empty room finishes its orders every five seconds, so it is never late.
func TestRepairsQueueForEmptyRoomAndTakeNoneOfARetiredModels(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy.KeepsSurplus = true
	holders := w.donors(3, 200, dialable)
	w.publish(200)
	w.settle()
	full := w.fullOfRetired(5, 100)
	slow := w.donors(1, 1000, dialable)[0]
	w.Leave(holders[0])
	var owed []placement.Order
	for second := range 20 {
		owed = slices.DeleteFunc(append(owed, w.plan()...), func(o placement.Order) bool {
			done := o.Donor != slow || second%5 == 4
			if done {
				w.obey([]placement.Order{o})
			}
			return done
		})
		w.pass(time.Second)
	}
	if lost := claims(full); lost > 0 {
		t.Errorf("the retired model lost %d slices beside empty room", lost)
	}
	knownbug.Shows(t, "some-repairs-outlast-their-bound", w.shortfall(), `copies are \[0 0 [1-9]`)
}
