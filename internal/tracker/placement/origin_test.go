package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// publishOnWeb publishes a model that no seed has.
func (w *world) publishOnWeb(slices int) indextest.Model {
	m := w.publish(slices)
	w.tell(w.seed, wire.News{Model: m.Name, Dropped: m.All()})
	w.Models()[len(w.models)-1].OnWeb = true
	return m
}

// runWithout runs the swarm for a while. An order for a slice of the stuck model brings nothing, and fails after a minute.
func (w *world) runWithout(stuck indextest.Model, d time.Duration) {
	failures := make(map[time.Time][]placement.Order)
	for range d / time.Second {
		for _, o := range w.plan() {
			if o.Slice.Ref().Model == stuck.Name {
				failures[w.now.Add(time.Minute)] = append(failures[w.now.Add(time.Minute)], o)
			} else {
				w.obey([]placement.Order{o})
			}
		}
		for _, o := range failures[w.now] {
			w.tell(o.Donor, wire.News{Model: stuck.Name, Failed: []uint32{o.Slice.Ref().Index}})
		}
		w.pass(time.Second)
	}
}

func TestARepairDoesNotWaitForANewModelThatWaitsForTheSeed(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(3, 800, wire.ReachDialable)
	w.publish(10)
	w.settle()
	big := w.publish(1000)
	w.donors(1, 800, wire.ReachDialable)
	w.Leave(donors[0])
	w.runWithout(big, 10*time.Second)
	if status := w.status(0); status.AtRisk > 0 {
		t.Errorf("the small model's slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}

func TestADeadWebServerHoldsBackNoOtherModel(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(6, 1000, wire.ReachDialable)
	dead := w.publishOnWeb(400)
	w.publish(60)
	w.runWithout(dead, 2*time.Minute)
	if status := w.status(1); status.AtRisk > 0 {
		t.Errorf("the seed's model's slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
	if causes := w.status(0).ByCause; causes[wire.CauseNoSource] != dead.Slices {
		t.Errorf("the dead model's slices by cause are %v", causes)
	}

	w.pass(2 * index.Patience)
	w.runWithout(indextest.Model{}, 10*time.Minute)
	if status := w.status(0); status.AtRisk > 0 {
		t.Errorf("with its server back, the model's slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}

func TestTrialsComeFromTheSeedBeforeAWebServer(t *testing.T) {
	w := newWorld(t, 1)
	dead := w.publishOnWeb(100)
	w.publish(50)
	for _, p := range w.donors(2, 1000, wire.ReachDialable) {
		w.SetProbation(p, true)
	}
	orders := w.plan()
	if len(orders) != 2 || slices.ContainsFunc(orders, func(o placement.Order) bool { return o.Slice.Ref().Model == dead.Name }) {
		t.Errorf("the trials are %+v", orders)
	}
}

func TestDonorsThatWaitForADeadWebServerStillRepair(t *testing.T) {
	w := newWorld(t, 1)
	gone := w.donors(3, 100, wire.ReachDialable)
	dead := w.publishOnWeb(100)
	w.settle()
	holders := w.donors(3, 800, wire.ReachDialable)
	w.planner.Policy = placement.Policy{Headroom: 3, Ample: 3}
	w.publish(800)
	w.settle()
	for _, p := range append(gone, holders[0]) {
		w.Leave(p)
	}
	w.donors(3, 1000, wire.ReachDialable)

	w.runWithout(dead, time.Second)
	w.pass(10 * time.Second) // The dead model's orders are now overdue.
	before := w.status(1).AtRisk
	w.runWithout(dead, 20*time.Second)
	if after := w.status(1).AtRisk; after > before-40 {
		t.Errorf("in 20 s the sound model went from %d slices at risk to %d", before, after)
	}
}

func TestATrackerThatIsNotFollowedOrdersRepairsThatAreNeglected(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(3, 100, wire.ReachDialable)
	w.publish(20)
	w.settle()
	w.Leave(donors[0])
	for _, p := range append(w.donors(2, 100, wire.ReachDialable), donors[1:]...) {
		vitals := p.Vitals
		vitals.Following = false
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)
	}
	w.runWithout(indextest.Model{}, 15*time.Second)
	if status := w.status(0); status.AtRisk != 20 {
		t.Errorf("it did not leave the repairs to the leader: %v", status.ByCopies)
	}
	w.runWithout(indextest.Model{}, 15*time.Second)
	if status := w.status(0); !slices.Equal(status.ByCopies, []int{0, 0, 0, 20}) {
		t.Errorf("the slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}

func TestARestartedTrackerThatIsNotFollowedOrdersRepairs(t *testing.T) {
	for obsoleteBytes, want := range map[int64]int{0: 3, 100 * sliceBytes: 3} {
		w := newWorld(t, 1)
		m := w.publish(20)
		for i, p := range w.donors(3, 100, wire.ReachDialable) {
			vitals := p.Vitals
			vitals.Following = false
			vitals.ObsoleteBytes = obsoleteBytes
			w.Report(p, &wire.Report{Vitals: vitals}, w.now)
			if i < 2 {
				w.tell(p, wire.News{Model: m.Name, Held: m.All()})
			}
		}
		w.runWithout(indextest.Model{}, 40*time.Second)
		if least := w.status(0).MinCopies; least != want {
			t.Errorf("with %d bytes of a withdrawn model, the rarest slice has %d copies, want %d", obsoleteBytes, least, want)
		}
	}
}

func TestSlowDonorsDoNotKeepTheOthersFromAnIdleSeed(t *testing.T) {
	for load, busy := range map[float64]bool{0.05: false, 1: true} {
		w := newWorld(t, 1)
		w.Report(w.seed, &wire.Report{Vitals: wire.Vitals{Load: load}}, w.now)
		slow := w.donors(10, 200, wire.ReachDialable)
		w.publish(100)
		if orders := w.plan(); len(orders) != 8 {
			t.Fatalf("the slow donors got %d orders", len(orders))
		}
		w.donors(3, 200, wire.ReachDialable)
		for range 4 * 50 {
			w.obey(slices.DeleteFunc(w.plan(), func(o placement.Order) bool { return slices.Contains(slow, o.Donor) }))
			w.pass(time.Second / 4)
		}
		// The slow donors may have two first copies each in hand.
		switch none := w.status(0).ByCopies[0]; {
		case busy && none < 100:
			t.Errorf("%d more first copies were ordered from a seed that is busy", 100-none)
		case !busy && none > 2*len(slow):
			t.Errorf("%d slices have no copy, though the seed is idle", none)
		}
	}
}

func TestARestartedTrackerRepairsAModelThatChatsAreUsing(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(1)
	for _, p := range w.donors(3, 10, wire.ReachDialable)[:2] {
		w.tell(p, wire.News{Model: m.Name, Held: m.All()})
	}
	w.tell(w.join(wire.Chatter, wire.ReachDialable, 1), wire.News{Model: m.Name, Used: m.All()})
	if orders := w.plan(); len(orders) != 1 || orders[0].Class != wire.ClassRepair {
		t.Errorf("the orders are %+v; want one repair", orders)
	}
}

func TestATrackerThatIsNotFollowedMakesRoomForARepair(t *testing.T) {
	w := newWorld(t, 1)
	spare, short := w.publish(20), w.publish(20)
	for i := range 7 {
		held := spare
		if i < 2 {
			held = short
		}
		p := w.donors(1, 20, wire.ReachDialable)[0]
		w.tell(p, wire.News{Model: held.Name, Held: held.All()})
		vitals := p.Vitals
		vitals.Following = false
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)
	}
	w.runWithout(indextest.Model{}, 2*time.Minute)
	if status := w.status(1); status.AtRisk > 0 {
		t.Errorf("beside a model with five copies, the other's slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}

func TestARepairDoesNotWaitForANewModelThatComesFromASlowChatter(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(5, 1000, wire.ReachDialable)
	w.publish(30)
	w.settle()
	slow := w.publish(400)
	w.tell(w.join(wire.Chatter, wire.ReachDialable, 1), wire.News{Model: slow.Name, Held: slow.All()})
	w.runWithout(slow, 30*time.Second)
	for _, p := range donors[:3] {
		w.Leave(p)
	}
	w.donors(1, 1000, wire.ReachDialable)
	w.runWithout(slow, 15*time.Second)
	if status := w.status(0); status.AtRisk > 0 {
		t.Errorf("the old model's slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}
