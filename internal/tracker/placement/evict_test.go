package placement_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var swarms = flag.Int("swarms", 300, "random swarms in TestFloorIsReachedWheneverALegalEvictionExists")

// legalEviction returns a donor that could hold a short slice, and may give up some other
// slice for it. It restates the donor's rule, and shares no code with the planner.
func legalEviction(w *world, short *index.Slice) (donor *index.Peer, victim *index.Slice) {
	for _, p := range w.Donors() {
		if p.Holds(short) {
			continue
		}
		for s := range p.Holdings() {
			witnesses := 0
			for _, other := range s.Donors() {
				if wire.Outranks(s.Hash(), other.ID, p.ID) {
					witnesses++
				}
			}
			if witnesses >= wire.Floor {
				return p, s
			}
		}
	}
	return nil, nil
}

// Each swarm has some mix of NAT, and fills its disks. Then donors die, which leaves room for 3.0 to 3.5 copies.
func TestFloorIsReachedWheneverALegalEvictionExists(t *testing.T) {
	short := 0
	for seed := range uint64(*swarms) {
		rng := rand.New(rand.NewPCG(seed, 3))
		survivors, deaths, length := 4+rng.IntN(12), 1+rng.IntN(3), 20+rng.IntN(130)
		copies, walled, symmetric := 3+rng.Float64()/2, rng.Float64(), rng.Float64()/2
		room := int(copies*float64(length)/float64(survivors)) + 1

		w := newWorld(t, seed)
		w.planner.Policy.Unpaced = true
		var donors []*index.Peer
		for range survivors + deaths {
			reach := wire.ReachDialable
			if rng.Float64() < walled {
				reach = wire.ReachCone
				if rng.Float64() < symmetric {
					reach = wire.ReachSymmetric
				}
			}
			donors = append(donors, w.donors(1, room, reach)...)
		}
		m := w.publish(length)
		w.settle()
		for _, p := range donors[:deaths] {
			w.Leave(p)
		}
		w.settle()

		swarm := fmt.Sprintf("seed %d, %d donors, %.0f%% behind NAT, room for %.2f: by copies %v", seed, survivors, 100*walled, copies, w.status(0).ByCopies)
		if w.status(0).AtRisk > 0 {
			short++
			t.Errorf("%s, although there is room for three copies", swarm)
		}
		for _, risk := range w.status(0).Risks {
			if p, victim := legalEviction(w, w.Slice(m.Ref(int(risk.Index)))); p != nil {
				t.Errorf("%s; yet donor %v may give up slice %d for slice %d", swarm, p.ID, victim.Ref().Index, risk.Index)
				break
			}
		}
	}
	t.Logf("%d of %d swarms stayed below the floor", short, *swarms)
}

func TestCopiesBeyondANetworksTwoMakeRoom(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(t, seed)
		first := w.publish(100)
		for range 5 {
			w.tell(w.donor(100, wire.ReachDialable, 7), wire.News{Model: first.Name, Held: first.All()})
		}
		second := w.publish(60)
		w.tell(w.donor(100, wire.ReachDialable, 8), wire.News{Model: first.Name, Held: first.All()})
		w.tell(w.donor(60, wire.ReachDialable, 9), wire.News{Model: second.Name, Held: second.All()})
		w.settle()
		if status := w.status(1); status.AtRisk > 0 {
			t.Fatalf("the second model's slices with 0, 1, 2... copies are %v", status.ByCopies)
		}
	}
}

func TestASliceIsKeptOnThreeDisksEvenIfOnlyOneNetworkHasRoom(t *testing.T) {
	for _, keepsSurplus := range []bool{false, true} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = keepsSurplus
		first := w.donor(1000, wire.ReachDialable, 7)
		w.donor(1000, wire.ReachDialable, 7)
		w.donor(1000, wire.ReachDialable, 7)
		m := w.publish(200)
		w.settle()
		homes := w.donors(2, 5, wire.ReachDialable)
		w.Leave(first)
		for range 3 {
			w.donor(1000, wire.ReachDialable, 7)
		}
		w.settle()
		for i := range m.Slices {
			if disks := len(w.Slice(m.Ref(i)).Donors()); disks != wire.Floor {
				t.Fatalf("slice %d is on %d disks", i, disks)
			}
		}
		if claims(homes) != 10 {
			t.Errorf("the other networks have %d copies, and room for 10", claims(homes))
		}
		w.donors(1, 1000, wire.ReachDialable)
		if w.settle(); w.shortfall() != nil {
			t.Errorf("with room in another network, %v", w.shortfall())
		}
	}
}

func TestSlicesThatFindNoRoomDoNotHoldBackRoomThatTheyCannotUse(t *testing.T) {
	for _, keepsSurplus := range []bool{false, true} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = keepsSurplus
		w.donors(2, 40, wire.ReachDialable)
		old := w.donors(1, 1000, wire.ReachDialable)[0]
		w.publish(40)
		w.settle()
		w.publish(200)
		w.settle()
		heir := w.donors(1, 1000, wire.ReachDialable)[0]
		w.settle()
		w.Leave(old)
		w.settle()
		if heir.Claims() != 240 {
			t.Errorf("the donor with room has %d of 240 slices, and %v", heir.Claims(), w.shortfall())
		}
	}
}

func TestSurplusInOneNetworkMakesRoomBesideTwoTinyOthers(t *testing.T) {
	w := newWorld(t, 1)
	first := w.publish(100)
	for range 6 {
		w.tell(w.donor(100, wire.ReachDialable, 7), wire.News{Model: first.Name, Held: first.All()})
	}
	w.donors(2, 1, wire.ReachDialable)
	w.publish(40)
	for range 2000 {
		for _, o := range w.plan() {
			news := wire.News{Model: o.Slice.Ref().Model, Held: []uint32{o.Slice.Ref().Index}}
			if o.Evict {
				news.Held, news.Dropped = nil, news.Held
			}
			before := w.Copies(o.Slice)
			if w.tell(o.Donor, news); w.Copies(o.Slice) < min(before, wire.Floor) {
				t.Fatal("an eviction took a copy that counted")
			}
		}
		w.pass(time.Second / 4)
	}
	for _, m := range w.Models() {
		for i := range m.Slices {
			if disks := len(m.Slices[i].Donors()); disks < wire.Floor {
				t.Fatalf("slice %v is on %d disks", m.Slices[i].Ref(), disks)
			}
		}
	}
}

func TestADonorThatFailsAnEvictionStillTakesRepairs(t *testing.T) {
	w := newWorld(t, 1)
	holders := w.donors(3, 10, dialable)
	m := w.publish(5)
	w.settle()
	p := w.donors(1, 10, dialable)[0]
	w.tell(p, wire.News{Model: m.Name, Held: []uint32{0}})
	w.Begin(index.Task{Donor: p, Slice: w.Slice(m.Ref(0)), Class: wire.ClassRepair, Evict: true}, w.now)
	w.Leave(holders[0])
	w.tell(p, wire.News{Model: m.Name, Failed: []uint32{0}})
	if orders := w.plan(); len(orders) != m.Slices-1 {
		t.Errorf("with its witness dead, it was given %d repairs", len(orders))
	}
}
