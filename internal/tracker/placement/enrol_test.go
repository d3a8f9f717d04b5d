package placement_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// enrol gives each donor an invite of its own, and makes those the enrolled ones.
func (w *world) enrol(donors ...*index.Peer) index.Enrolment {
	enrolment := make(index.Enrolment)
	for _, p := range donors {
		w.SetInvite(p, index.Invite(p.ID))
		enrolment[index.Invite(p.ID)] = true
	}
	w.SetEnrolment(enrolment)
	return enrolment
}

func TestFalseCopiesOfStrangersDoNotHideTheFloor(t *testing.T) {
	w := newWorld(t, 1)
	// The enrolled donors have room for three copies of two models.
	enrolled := w.donors(6, 110, wire.ReachDialable)
	w.enrol(enrolled...)
	old := w.publish(100)
	w.settle()
	for _, stranger := range w.donors(12, old.Slices, wire.ReachDialable) {
		w.tell(stranger, wire.News{Model: old.Name, Held: old.All()})
	}
	w.publish(100)
	w.settle()

	for _, m := range w.Models() {
		for i := range m.Slices {
			copies := 0
			for _, p := range enrolled {
				if p.Holds(&m.Slices[i]) {
					copies++
				}
			}
			if copies < wire.Floor {
				t.Fatalf("slice %v has %d copies on enrolled donors", m.Slices[i].Ref(), copies)
			}
		}
	}
}

func TestStrangersThatSitOnOrdersDelayNoEnrolledDonor(t *testing.T) {
	w := newWorld(t, 1)
	w.enrol(w.donors(3, 200, wire.ReachDialable)...)
	m := w.publish(100)
	for _, stranger := range w.donors(12, 200, wire.ReachDialable) {
		w.tell(stranger, wire.News{Model: m.Name, Taken: m.All()})
	}
	// No time passes in this loop, so no order becomes overdue.
	for range 100 {
		for _, o := range w.plan() {
			if o.Donor.Counted() {
				w.tell(o.Donor, wire.News{Model: m.Name, Held: []uint32{o.Slice.Ref().Index}})
			}
		}
	}
	if status := w.status(0); status.MinCopies != wire.Floor {
		t.Errorf("the least copies are %d (%s)", status.MinCopies, status.Why())
	}
}

func TestOthersGetCopiesWhileTheFloorIsUnmet(t *testing.T) {
	w := newWorld(t, 1)
	w.enrol(w.donors(1, 200, wire.ReachDialable)...)
	others := w.donors(4, 200, wire.ReachDialable)
	m := w.publish(100)
	w.settle()

	for _, p := range others {
		if p.Claims() != m.Slices {
			t.Errorf("a donor that is not enrolled has %d slices of %d", p.Claims(), m.Slices)
		}
	}
	if status := w.status(0); status.MinCopies != 1 || status.ByCause[wire.CauseFewDonors] != m.Slices {
		t.Errorf("the least copies are %d (%s)", status.MinCopies, status.Why())
	}
}

func TestFullDonorsThatAreNotEnrolledMakeRoomForANewModel(t *testing.T) {
	w := newWorld(t, 1)
	w.enrol(w.donors(3, 300, wire.ReachDialable)...)
	w.donors(4, 100, wire.ReachDialable)
	w.publish(100)
	w.settle()
	w.publish(100)
	w.settle()

	for i := range w.Models()[1].Slices {
		if w.Uncounted().Copies(&w.Models()[1].Slices[i]) == 0 {
			t.Fatalf("slice %d of the new model is on enrolled donors only", i)
		}
	}
}

func TestAnInviteCountsOnceAndUntilItIsRevoked(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(3, 100, wire.ReachDialable)
	m := w.publish(10)
	w.settle()
	wantCopies := func(when string, want int) {
		t.Helper()
		if got := w.status(0).MinCopies; got != want {
			t.Errorf("%s, there are %d copies; want %d", when, got, want)
		}
	}
	wantCopies("with nobody enrolled", 3)

	enrolment := w.enrol(donors[0])
	wantCopies("with one donor enrolled", 1)

	invite := index.Invite(donors[0].ID)
	w.SetInvite(donors[1], invite)
	w.SetInvite(donors[2], invite)
	wantCopies("with three on one invite", 1)

	w.Leave(donors[0])
	w.tell(donors[2], wire.News{Model: m.Name})
	wantCopies("once another has taken the first one's place", 1)

	w.SetEnrolment(enrolment)
	if !donors[2].Counted() {
		t.Error("a new catalogue took the invite's place from the donor that had it")
	}

	enrolment[invite] = false
	w.SetEnrolment(enrolment)
	wantCopies("with the only enrolled invite revoked", 0)

	w.SetEnrolment(nil)
	wantCopies("with nobody enrolled again", 2)
}
