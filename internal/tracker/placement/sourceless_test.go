package placement_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOrdersThatHaveLostTheirSourceHoldUpNoOtherRepair(t *testing.T) {
	for _, wait := range []time.Duration{time.Second, time.Minute} { // After a minute, the orders are overdue.
		w := newWorld(t, 1)
		doomed, lasting := w.publish(40), w.publish(1)
		holders := w.donors(3, doomed.Slices, wire.ReachDialable)
		others := w.donors(3, lasting.Slices, wire.ReachDialable)
		for i := range wire.Floor {
			w.tell(holders[i], wire.News{Model: doomed.Name, Held: doomed.All()})
			w.tell(others[i], wire.News{Model: lasting.Name, Held: lasting.All()})
		}
		w.settle()

		w.Leave(holders[0])
		roomy := w.donors(1, 100, wire.ReachDialable)[0]
		if n := len(w.plan()); n == 0 || n >= doomed.Slices {
			t.Fatalf("%d orders do not show that the donor's slots are full", n)
		}
		for _, p := range append(holders[1:], w.seed, others[0]) {
			w.Leave(p)
		}
		w.pass(wait)

		orders := w.plan()
		if len(orders) != 1 || orders[0].Donor != roomy || orders[0].Slice.Ref().Model != lasting.Name {
			t.Errorf("after %v there are %d orders, and there should be one for the slice that can be repaired", wait, len(orders))
		}
	}
}

func TestADonorThatGivesUpOnASliceWithNoSourceTakesARepairAtOnce(t *testing.T) {
	w := newWorld(t, 1)
	w.publish(1)
	holders := w.donors(3, 1, wire.ReachDialable)
	w.settle()
	doomed := w.publish(1)
	heir := w.donors(1, 1, wire.ReachDialable)[0]
	w.plan()
	w.Leave(w.seed)
	w.Leave(holders[0])
	w.tell(heir, wire.News{Model: doomed.Name, Failed: doomed.All()})
	if orders := w.plan(); len(orders) != 1 || orders[0].Class != wire.ClassRepair {
		t.Errorf("the orders are %+v", orders)
	}
}

func TestASpareCopyOnOrderBecomesTheRepair(t *testing.T) {
	w := newWorld(t, 1)
	w.publish(1)
	holders := w.donors(3, 1, wire.ReachDialable)
	w.settle()
	heir := w.donors(1, 100, wire.ReachDialable)[0]
	for _, class := range []wire.Class{wire.ClassExtra, wire.ClassRepair} {
		if orders := append(w.plan(), w.plan()...); len(orders) != 1 || orders[0].Donor != heir || orders[0].Class != class {
			t.Fatalf("the orders are %+v, and there should be one of class %v", orders, class)
		}
		w.Leave(holders[0])
	}
}

func TestASeedIsNamedAsASourceOfARetiredVersion(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(1)
	w.SetModels()
	sources := w.Sources(w.join(wire.Chatter, wire.ReachDialable, 1), m.Ref(0), w.now)
	if len(sources) != 1 || sources[0].ID != w.seed.ID || sources[0].Whole {
		t.Errorf("the sources are %+v", sources)
	}
}

func TestSlicesOfADeadWebServerHoldUpNoOtherRepair(t *testing.T) {
	w := newWorld(t, 1)
	onWeb, lasting := w.publishOnWeb(40), w.publish(1)
	holders := w.donors(3, onWeb.Slices, wire.ReachDialable)
	others := w.donors(3, lasting.Slices, wire.ReachDialable)
	for i := range wire.Floor {
		w.tell(holders[i], wire.News{Model: onWeb.Name, Held: onWeb.All()})
		w.tell(others[i], wire.News{Model: lasting.Name, Held: lasting.All()})
	}
	w.settle()

	for _, p := range holders {
		w.Leave(p)
	}
	roomy := w.donors(1, 100, wire.ReachDialable)[0]
	if n := len(w.plan()); n == 0 || n >= onWeb.Slices {
		t.Fatalf("%d orders do not show that the donor's slots are full", n)
	}
	w.Leave(others[0])
	w.pass(time.Second)

	orders := w.plan()
	if len(orders) != 1 || orders[0].Donor != roomy || orders[0].Slice.Ref().Model != lasting.Name {
		t.Errorf("there are %d orders, and there should be one for the slice that can be repaired", len(orders))
	}
}
