package placement_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// followAnother has donors say that they take another tracker's orders.
func (w *world) followAnother(donors ...*index.Peer) {
	for _, p := range donors {
		vitals := p.Vitals
		vitals.Following = false
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)
	}
}

// obeyRescues carries out, for some seconds, the orders that a donor takes from a tracker that it does not follow.
func (w *world) obeyRescues(seconds int) (count int) {
	for range seconds {
		orders := w.plan()
		for _, o := range orders {
			if o.Class != wire.ClassRepair || o.Evict {
				w.t.Fatalf("a donor would decline %+v", o.Task)
			}
		}
		count += len(orders)
		w.obey(orders)
		w.pass(time.Second)
	}
	return count
}

func TestATrackerThatIsNotFollowedPlacesANewModelThatIsNeglected(t *testing.T) {
	w := newWorld(t, 1)
	w.followAnother(w.donors(5, 100, wire.ReachDialable)...)
	w.publish(50)
	if early := w.obeyRescues(15); early > 0 {
		t.Errorf("it gave %d orders without waiting for the leader", early)
	}
	if orders := w.obeyRescues(60); orders != 50*wire.Floor || w.shortfall() != nil {
		t.Errorf("after %d orders, the shortfall is %v", orders, w.shortfall())
	}
}

func TestATrackerThatIsNotFollowedLeavesANewModelToASlowLeader(t *testing.T) {
	// The leader's orders are seen while they are under way, or only when they are done.
	for _, seen := range []bool{true, false} {
		w := newWorld(t, 1)
		donors := w.donors(5, 100, wire.ReachDialable)
		w.followAnother(donors...)
		m := w.publish(50)
		for i := range uint32(8) {
			wait := 15
			if seen {
				w.tell(donors[0], wire.News{Model: m.Name, Taken: []uint32{i}})
				wait = 200
			}
			if orders := w.obeyRescues(wait); orders > 0 {
				t.Fatalf("it gave %d orders beside a leader that is at work", orders)
			}
			w.tell(donors[0], wire.News{Model: m.Name, Held: []uint32{i}})
		}
	}
}

func TestATrackerThatIsNotFollowedGivesANeglectedNewDonorItsTrial(t *testing.T) {
	for holders, wanted := range map[int]bool{wire.Floor - 1: true, wire.Floor: false} {
		w := newWorld(t, 1)
		donors := w.donors(holders, 100, wire.ReachDialable)
		w.publish(50)
		w.settle()
		newcomer := w.donors(1, 100, wire.ReachDialable)[0]
		w.SetProbation(newcomer, true)
		w.followAnother(append(donors, newcomer)...)
		if early := w.obeyRescues(15); early > 0 {
			t.Errorf("it gave %d orders without waiting for the leader", early)
		}
		if orders := w.obeyRescues(60); newcomer.Delivered() != wanted || orders > 1 {
			t.Errorf("beside %d holders it gave %d orders, and the trial is done: %v", holders, orders, newcomer.Delivered())
		}
	}
}

func TestALeadersOrderForADeadWebServerDoesNotHideItsNeglect(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(5, 100, wire.ReachDialable)
	w.followAnother(donors...)
	onWeb := indextest.Model{Name: 2, Slices: 10, SliceBytes: sliceBytes}
	w.SetModels(w.publish(30), onWeb)
	w.Models()[1].OnWeb = true
	w.tell(donors[0], wire.News{Model: onWeb.Name, Taken: []uint32{0}})
	w.obeyRescues(100)
	if err := w.shortfall(); err != nil {
		t.Error(err)
	}
}

func TestATrackerThatIsNotFollowedRepairsAsFastAsDonorsFinish(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(2000)
	donors := w.donors(wire.Floor, 2000, wire.ReachDialable)
	for _, p := range donors[1:] {
		w.tell(p, wire.News{Model: m.Name, Held: m.All()})
	}
	w.followAnother(donors...)
	const delay = 20 * time.Second
	const repairUnderALeader = 15 * time.Second
	for end := w.now.Add(delay + repairUnderALeader); w.now.Before(end); w.pass(time.Second / 4) {
		w.obey(w.plan())
	}
	if err := w.shortfall(); err != nil {
		t.Error(err)
	}
}

// rescueTime returns how long a repair takes under a leader that orders nothing, if only one donor has room.
func rescueTime(t *testing.T, donorIsNew bool) time.Duration {
	w := newWorld(t, 1)
	holders := w.donors(wire.Floor, 100, wire.ReachDialable)
	w.publish(4)
	w.settle()
	heir := w.donors(1, 100, wire.ReachDialable)[0]
	w.SetProbation(heir, donorIsNew)
	w.followAnother(append(holders, heir)...)
	w.Leave(holders[0])
	began := w.now
	for w.shortfall() != nil && w.now.Sub(began) < time.Hour {
		w.obeyRescues(1)
		if heir.OnProbation() && heir.Delivered() {
			w.obeyRescues(1) // It has two audits to pass.
			w.SetProbation(heir, false)
		}
	}
	return w.now.Sub(began)
}

func TestANeglectedRepairDoesNotWaitAgainAfterANewDonorsTrial(t *testing.T) {
	if usual, took := rescueTime(t, false), rescueTime(t, true); took > usual+3*time.Second {
		t.Errorf("it took %v, against %v beside an established donor", took, usual)
	}
}

func TestALeaderThatOrdersNothingDelaysARepairNoMoreThanOneThatIsLost(t *testing.T) {
	const bound = 2*time.Second + 15*time.Second
	if took := rescueTime(t, false); took > bound {
		t.Errorf("the repair took %v", took)
	}
}
