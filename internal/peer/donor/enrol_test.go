package donor_test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// awaitWhole waits until every donor has all of m.
func awaitWhole(s *trackertest.Swarm, m *manifest.Manifest, donors []*trackertest.Node) {
	s.Await("every donor has every slice", func() bool {
		for i := range m.Len() {
			if slices.ContainsFunc(donors, func(d *trackertest.Node) bool { return !d.Store.Durable(m.Slice(i).Hash) }) {
				return false
			}
		}
		return true
	})
}

// impersonateWitness makes a donor vouch for its copies, although it knows that it may not.
func impersonateWitness(d *trackertest.Node) {
	never := func() bool { return false }
	none := func(manifest.Hash) bool { return false }
	audit.Serve(d.Host, d.Metadata, d.Holdings, audit.Node{Keeper: func() bool { return true }, Checking: never, Deleting: none, Dropped: none})
}

// The tracker is stopped, and the test gives the orders that a hostile one would.
func TestDonorChecksItsWitnessesInvitesItself(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	alice := s.Enrolled("alice", 50)
	bob := s.Enrolled("bob", 50)
	carol := s.Enrolled("carol", 50)
	aliceAgain := s.Enrolled("alice", 50)
	evictor := s.Add(wire.Donor, 50).Start()
	stranger := s.Add(wire.Donor, 50).Start()
	m := s.Publish("m", 5)
	awaitWhole(s, m, []*trackertest.Node{alice, bob, carol, aliceAgain, evictor, stranger})
	s.Trackers[0].Stop()
	impersonateWitness(stranger)

	deletes := func(d *trackertest.Node, i int, witnesses ...*trackertest.Node) bool {
		evict(t, d, m.Ref(i), witnesses...)
		return !d.Store.Has(m.Slice(i).Hash)
	}
	if deletes(evictor, 0, alice, bob, stranger) {
		t.Error("a donor that is not enrolled was a witness")
	}
	if deletes(evictor, 0, alice, bob, aliceAgain) {
		t.Error("one invite was two witnesses")
	}
	for i := range 5 { // Several slices are tried, so that the donors' ranks vary.
		if !deletes(evictor, i, alice, aliceAgain, bob, carol) {
			t.Errorf("three enrolled witnesses were not enough for slice %d", i)
		}
	}

	if err := s.Folder.Revoke("carol"); err != nil {
		t.Fatal(err)
	}
	envelope, err := s.Folder.Envelope()
	if err != nil {
		t.Fatal(err)
	}
	if _, err := evictor.Metadata.Offer(envelope); err != nil {
		t.Fatal(err)
	}
	if deletes(evictor, 5, alice, bob, carol) {
		t.Error("a revoked invite was a witness")
	}
}

func TestOnlyAnEnrolledDonorLetsAnotherShedALastCopy(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	alice := s.Enrolled("alice", 50)
	stranger := s.Add(wire.Donor, 50).Start()
	m := s.Publish("m", 5)
	awaitWhole(s, m, []*trackertest.Node{alice, stranger})
	s.Seed.Stop()
	impersonateWitness(stranger)

	claim := audit.Claim{Peer: stranger.Host.Self(), Samples: []audit.Sample{{Ref: m.Ref(0), Slice: m.Slice(0)}}, Keeper: true}
	if testimony, err := donor.ExamineWitness(alice.Donor, t.Context(), claim); err == nil || len(testimony.Proved) > 0 {
		t.Error("a donor that is not enrolled would do as a witness")
	}
	stranger.Store.Room.SetLimits(1, 0)
	s.Await("the other donor has shed on the enrolled one's word", func() bool { return len(stranger.Store.List()) == 0 })
}
