package donor_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// lostSlices counts the slices of m that none of the donors has.
func lostSlices(m *manifest.Manifest, donors []*trackertest.Node) (lost int) {
	for i := range m.Len() {
		if !slices.ContainsFunc(donors, func(d *trackertest.Node) bool { return d.Store.Has(m.Slice(i).Hash) }) {
			lost++
		}
	}
	return lost
}

// awaitCopiesOrLack waits until the only listed model is m, and either has its copies or is said to lack disk.
func awaitCopiesOrLack(s *trackertest.Swarm, m *manifest.Manifest, orLack bool) {
	s.Await("the new model has its copies, or lacks disk", func() bool {
		status := s.Trackers[0].Tracker.Status()
		listed := len(status.Models) == 1 && status.Models[0].Slices == m.Len()
		stuck := orLack && status.Lack.Bytes > 0 && status.Orders == 0 && listed && status.Models[0].ByCopies[0] < m.Len()
		return stuck || (listed && status.Models[0].MinCopies >= wire.Floor)
	})
}

func TestARetiredModelMakesWayWithAllButItsLastCopies(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	old := s.Publish("m", 10)
	donors := s.Donors(6, old.Len())
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	deleteSeedsFile(t, s, "m")

	fresh := s.PublishAs("other weights", "m", 12)
	awaitCopiesOrLack(s, fresh, false)
	if lost := lostSlices(old, donors); lost > 0 {
		t.Errorf("%d of the replaced version's %d slices have no copy left", lost, old.Len())
	}
}

func TestARetiredModelOutlivesTheRestartOfTheDonorThatHasRoom(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	old := s.Publish("old", 10)
	full := s.Donors(wire.Floor, old.Len())
	s.AwaitRest(s.Trackers[0], wire.Floor, 1)
	for _, d := range full[1:] {
		d.Stop()
	}
	withdraw(t, s, full[0], "old")
	roomy := s.Donors(1, 100)[0]
	roomy.Stop()

	fresh := s.Publish("new", 12)
	s.Await("the full donor has answered an order", func() bool {
		return full[0].Donor.Stats().Failed > 0 && s.Trackers[0].Tracker.Status().DiskBytes == 0 || full[0].Store.Room.Space().UsedBytes > 0
	})
	roomy.Start()
	s.Await("the other donor has the new model", func() bool { return lostSlices(fresh, []*trackertest.Node{roomy}) == 0 })
	if lost := lostSlices(old, full[:1]); lost > 0 {
		t.Errorf("%d of the withdrawn model's %d slices have no copy left", lost, old.Len())
	}
}

func TestOnlyTheOperatorGivesUpARetiredModelsLastCopies(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	old := s.Publish("m", 10)
	donors := s.Donors(wire.Floor, old.Len()+2)
	s.AwaitRest(s.Trackers[0], wire.Floor, 1)
	must(t, s.Folder.DiscardRetired()) // That does not cover a version that is retired later.
	deleteSeedsFile(t, s, "m")

	fresh := s.PublishAs("other weights", "m", 11)
	awaitCopiesOrLack(s, fresh, true)
	if lost := lostSlices(old, donors); lost > 0 {
		t.Fatalf("%d of the replaced version's %d slices have no copy left", lost, old.Len())
	}
	must(t, s.Folder.DiscardRetired())
	awaitCopiesOrLack(s, fresh, false)
}

func TestWhereNobodyIsTrustedNoRetiredModelMakesWayOnAStrangersWord(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	old := s.Publish("m", 10)
	donors := s.Donors(2, old.Len())
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	honest, stranger := donors[0], donors[1]
	stranger.Donor.Halt("it only answers as a witness")
	must(t, s.Folder.TrustEveryone(false))
	deleteSeedsFile(t, s, "m")

	fresh := s.PublishAs("other weights", "m", 11)
	s.Await("the honest donor has a slice of the new version, or has withdrawn its room", func() bool {
		refused := honest.Donor.Stats().Failed > 0 && honest.Store.Room.ObsoleteBytes() > 0 && donor.Space(honest.Donor).ObsoleteBytes == 0
		return refused || lostSlices(fresh, donors[:1]) < fresh.Len()
	})
	if lost := lostSlices(old, []*trackertest.Node{honest}); lost > 0 {
		t.Fatalf("%d slices of the replaced version are left only with a donor that nobody vouches for", lost)
	}
	must(t, s.Folder.DiscardRetired())
	s.Await("a discard frees the room", func() bool { return lostSlices(fresh, donors[:1]) < fresh.Len() })
}

func TestTheOwnersLimitsTakeARetiredModelsSpareCopiesAndThenListedOnes(t *testing.T) {
	t.Parallel()
	for _, headroom := range []bool{false, true} {
		t.Run(fmt.Sprint("headroom=", headroom), func(t *testing.T) {
			t.Parallel()
			s := trackertest.New(t, 1)
			old := s.Publish("old", 10)
			donors := s.Donors(2, 50)
			s.AwaitRest(s.Trackers[0], len(donors), 1)
			d, other := donors[0], donors[1]
			withdraw(t, s, d, "old")
			live := s.Publish("live", 5)
			awaitWhole(s, live, donors)
			const last = 6
			for i := range last {
				storetest.Lose(other.Store, old.Slice(i).Hash)
			}

			if headroom {
				d.Store.Room.SetLimits(0, 1<<60)
			} else {
				d.Store.Room.SetLimits(1, 0)
			}
			s.Await("it has given up all that it may", func() bool { return len(d.Store.List()) <= last })
			if lost := lostSlices(old, donors); lost > 0 {
				t.Fatalf("%d of the withdrawn model's slices have no copy left", lost)
			}
			if d.Donor.ExcessBytes() == 0 {
				t.Error("it does not say that it is over its limit")
			}
			must(t, s.Folder.DiscardRetired())
			s.Await("a discard frees the rest", func() bool { return len(d.Store.List()) == 0 })
		})
	}
}

func TestALoweredCapSparesListedSlicesWhileARetiredModelHasSpareCopies(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	s.Publish("old", 10)
	donors := s.Donors(2, 50)
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	d := donors[0]
	withdraw(t, s, d, "old")
	live := s.Publish("live", 5)
	awaitWhole(s, live, donors)

	d.Donor.Halt("it is not to fetch again what it has deleted")
	d.Store.Room.SetLimits(live.Bytes(), 0)
	s.Await("it is within its cap", func() bool { return len(d.Store.List()) <= live.Len() })
	if lost := lostSlices(live, donors[:1]); lost > 0 {
		t.Errorf("it deleted %d slices of the listed model", lost)
	}
}

func TestAForcedCapTakesARetiredModelsSpareCopiesFirst(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	old := s.Publish("old", 10)
	donors := s.Donors(2, 50)
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	d, other := donors[0], donors[1]
	withdraw(t, s, d, "old")
	for i := 0; i < old.Len(); i += 2 {
		storetest.Lose(other.Store, old.Slice(i).Hash)
	}

	d.Store.Room.SetLimits(old.Bytes()-int64(old.Len()/2)*trackertest.SliceBytes, 0)
	donor.Force(t.Context(), d.Donor)
	if lost := lostSlices(old, donors); lost > 0 || d.Donor.ExcessBytes() > 0 {
		t.Errorf("%d slices have no copy left, and it is %d bytes over its cap", lost, d.Donor.ExcessBytes())
	}
}

func TestAnInterruptedForceDeletesNoLastCopyThatItCouldSpare(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	m := s.Publish("m", 10)
	donors := s.Donors(2, 50)
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	s.Seed.Stop()
	d, other := donors[0], donors[1]
	other.Donor.Halt("it is not to fetch again what it loses")
	for i := 0; i < m.Len(); i += 2 {
		storetest.Lose(other.Store, m.Slice(i).Hash)
	}
	s.Await("the tracker has heard", func() bool { return s.Trackers[0].Tracker.Status().Models[0].ByCopies[1] == (m.Len()+1)/2 })

	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	d.Store.Room.SetLimits(m.Bytes()-int64(m.Len()/2)*trackertest.SliceBytes, 0)
	donor.Force(ctx, d.Donor)
	if lost := lostSlices(m, donors); lost > 0 {
		t.Errorf("%d slices have no copy left", lost)
	}
}

func TestAWitnessReadsMoreForATrustedDonorThanForAStranger(t *testing.T) {
	t.Parallel()
	for _, trusted := range []bool{true, false} {
		s, m, donors := full(t, 2)
		if !trusted {
			distrust(t, s, donors...)
		}
		samples := slices.Repeat([]audit.Sample{{Ref: m.Ref(1), Slice: m.Slice(1)}}, wire.MaxSpots)
		claim := audit.Claim{Peer: donors[1].Host.Self(), Keeper: true, Samples: samples}
		const wanted = 1500
		began := time.Now()
		proved := 0
		for err := error(nil); err == nil && proved < wanted; {
			var testimony audit.Testimony
			testimony, err = donor.ExamineWitness(donors[0].Donor, t.Context(), claim)
			proved += len(testimony.Proved)
		}
		strangersShare := 513 + int(10*time.Since(began).Seconds())
		if (trusted && proved < wanted) || (!trusted && proved > strangersShare) {
			t.Errorf("with trusted %v, it proved %d slices", trusted, proved)
		}
	}
}
