package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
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
