package tracker_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// minOnDisk returns the fewest copies that any slice of m has on the donors'
// disks, whatever the trackers may think.
func minOnDisk(m *manifest.Manifest, donors []*trackertest.Node) int {
	least := len(donors)
	for i := range m.Len() {
		copies := 0
		for _, d := range donors {
			if store.FileOf(d.SlicesDir(), m.Slice(i)).Verify() == nil {
				copies++
			}
		}
		least = min(least, copies)
	}
	return least
}

func stored(donors []*trackertest.Node) (n int) {
	for _, d := range donors {
		n += int(d.Donor.Stats().Stored)
	}
	return n
}

func TestDonorsThatStartTogetherSplitTheModel(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 2)
	// The donors have room for 3.2 copies of the model.
	donors := s.Donors(6, 22)
	m := s.Publish("m", 20)
	s.AwaitRest(s.Trackers[0], 6, 1)
	if least := minOnDisk(m, donors); least != wire.Floor {
		t.Errorf("the rarest slice has %d copies", least)
	}

	asker := s.Add(wire.Chatter, 1).Start()
	status, err := trackerclient.Status(t.Context(), asker.Host, s.Invite.Trackers)
	if err != nil {
		t.Fatal(err)
	}
	if got := status.Models[0]; got.Name != "m" || got.Slices != m.Len() || got.MinCopies != wire.Floor || got.AtRisk != 0 {
		t.Errorf("status says %+v", got)
	}
}

func TestSilentDeathIsRepairedWithoutTheSeed(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(3, 50)
	m := s.Publish("m", 20)
	s.AwaitRest(s.Trackers[0], 3, 1)
	s.Seed.Stop()

	donors[0].Silence()
	s.Await("the death is noticed", func() bool { return s.Trackers[0].Tracker.Status().Donors == 2 })
	status := s.Trackers[0].Tracker.Status().Models[0]
	if status.MinCopies != 2 || status.ByCause[wire.CauseFewDonors] != m.Len() {
		t.Errorf("with two donors left, status says %+v", status)
	}

	donors = append(donors[1:], s.Donors(2, 25)...)
	s.AwaitRest(s.Trackers[0], 4, 1)
	if least := minOnDisk(m, donors); least < wire.Floor {
		t.Errorf("the rarest slice has %d copies", least)
	}
}

func TestSurplusMakesWayForANewModel(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	// The donors have room for 7 copies of one model, or 3.6 of both.
	donors := s.Donors(8, 19)
	old := s.Publish("old", 10)
	if status := s.AwaitRest(s.Trackers[0], 8, 1); status.Models[0].MinCopies < 6 {
		t.Fatalf("the first model did not fill the disks: %+v", status)
	}
	fresh := s.Publish("fresh", 10)
	s.AwaitRest(s.Trackers[0], 8, 2)
	for _, m := range []*manifest.Manifest{old, fresh} {
		if least := minOnDisk(m, donors); least < wire.Floor {
			t.Errorf("the rarest slice of %s has %d copies", m.Name(), least)
		}
	}

	if err := s.Folder.Withdraw("old"); err != nil {
		t.Fatal(err)
	}
	s.Await("the withdrawn model's room counts as free", func() bool {
		status := s.Trackers[0].Tracker.Status()
		return len(status.Models) == 1 && status.AtRest && status.FreeBytes >= wire.Floor*old.Bytes()
	})
	if least := minOnDisk(old, donors); least < wire.Floor {
		t.Errorf("the withdrawn model is down to %d copies, though no promised copy needed its room", least)
	}
	third := s.Publish("third", 10)
	s.Await("the withdrawn model's room has gone to one that needs it", func() bool { return minOnDisk(third, donors) >= wire.Floor })
}

func TestCleanExitHandsOver(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	only := s.Donors(1, 50)[0]
	m := s.Publish("m", 10)
	s.AwaitRest(s.Trackers[0], 1, 1)
	s.Seed.Stop()

	// The new donor may fetch nothing until the old one has begun to leave.
	gate := make(chan struct{})
	heir := s.Add(wire.Donor, 50)
	heir.Gate = gate
	heir.Start()
	s.Await("the heir follows", func() bool { return s.Trackers[0].Tracker.Status().Followers == 2 })
	s.Await("the heir has orders", func() bool { return heir.Donor.Stats().Orders > 0 })
	go func() {
		defer close(gate)
		// The new donor does not count either, since it is on probation until it holds something.
		s.Await("the leaver no longer counts", func() bool { return s.Trackers[0].Tracker.Status().Donors == 0 })
	}()
	only.Donor.HandOver(context.Background())
	only.Stop()
	if least := minOnDisk(m, []*trackertest.Node{heir}); least != 1 {
		t.Error("the last holder left before it had handed everything over")
	}
}

func TestReturningDonorCountsOnlyWhatItHasChecked(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(3, 50)
	m := s.Publish("m", 10)
	s.AwaitRest(s.Trackers[0], 3, 1)

	donors[0].Stop()
	s.Await("it is missed", func() bool { return s.Trackers[0].Tracker.Status().Donors == 2 })
	rot(t, store.FileOf(donors[0].SlicesDir(), m.Slice(3)).Path)
	donors[0].Start()
	s.AwaitRest(s.Trackers[0], 3, 1)
	s.Await("the donor has finished", func() bool { return donors[0].Donor.Stats().Orders == 0 })
	if least, fetched := minOnDisk(m, donors), stored(donors[:1]); least != 3 || fetched != 1 {
		t.Errorf("it fetched %d slices, and the rarest has %d copies; want just the rotten one, and 3", fetched, least)
	}
	// A donor does not count an order for a slice that it has, so only the wire shows one.
	if ordered := slices.Compact(donors[0].Ordered()); !slices.Equal(ordered, []manifest.Ref{m.Ref(3)}) {
		t.Errorf("it was told to fetch %v; want just the rotten slice", ordered)
	}
}

func rot(t *testing.T, path string) {
	t.Helper()
	data, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	data[0] ^= 1
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestWipedTrackerCatchesUpBeforeItActs(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(5, 14)
	m := s.Publish("m", 10)
	s.AwaitRest(s.Trackers[0], 5, 1)
	s.Await("the donors have finished", func() bool { return stored(donors) >= wire.Floor*m.Len() })
	// With the seed stopped, the catalogue and the manifest must come from donors.
	s.Seed.Stop()

	tracker := s.Trackers[0]
	tracker.Stop()
	if err := os.RemoveAll(filepath.Join(tracker.Dir, "library")); err != nil {
		t.Fatal(err)
	}
	// This donor is slow to come back, and its slices seem short of copies meanwhile.
	donors[0].Stop()
	spare := s.Donors(1, 50)
	tracker.Start()
	s.Await("the others are back, and the spare is on probation", func() bool {
		status := tracker.Tracker.Status()
		return status.Donors == 4 && status.Newcomers == 1 && len(status.Models) == 1 && status.Models[0].MinCopies == 2
	})
	s.Await("it has caught up", func() bool {
		fetched, status := stored(spare), tracker.Tracker.Status()
		if !status.Ready && (fetched > 0 || status.Orders > 0 || status.Models[0].AtRisk > 0) {
			t.Fatalf("it acted before it had caught up: %+v", status)
		}
		return status.Ready
	})
	s.AwaitRest(tracker, 5, 1)
	if least := minOnDisk(m, append(donors[1:], spare...)); least < wire.Floor {
		t.Errorf("the rarest slice has %d copies", least)
	}
}

func TestDonorsTurnToTheNextTracker(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 2)
	donors := s.Donors(3, 50)
	s.Await("they follow the first", func() bool { return s.Trackers[0].Tracker.Status().Followers == 3 })
	s.Trackers[0].Silence()
	m := s.Publish("m", 10)
	s.AwaitRest(s.Trackers[1], 3, 1)
	if least := minOnDisk(m, donors); least != 3 {
		t.Errorf("the rarest slice has %d copies", least)
	}
}

func TestAnAuditThatCrossesAnEvictionDisprovesNothing(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donor := s.Donors(1, 50)[0]
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	// With the seed stopped, the slice cannot be fetched again.
	s.Seed.Stop()
	claim := audit.Claim{Peer: donor.Host.Self(), Samples: []audit.Sample{{Ref: m.Ref(3), Slice: m.Slice(3)}}}
	if err := audit.Examine(t.Context(), s.Trackers[0].Host, claim); err != nil {
		t.Fatalf("before the eviction: %v", err)
	}

	storetest.Lose(donor.Store, m.Slice(3).Hash)
	s.Await("the report has arrived", func() bool { return s.Trackers[0].Tracker.Copies(m.ID())[3] == 0 })
	if err := audit.Examine(t.Context(), s.Trackers[0].Host, claim); err == nil || errors.Is(err, audit.ErrDisproved) {
		t.Errorf("the audit gave %v; want neither a proof nor a disproof", err)
	}

	newcomer := s.Donors(1, 50)[0]
	s.Await("a donor that never had the slice says so", func() bool {
		claim.Peer = newcomer.Host.Self()
		return errors.Is(audit.Examine(t.Context(), s.Trackers[0].Host, claim), audit.ErrDisproved)
	})
}

func TestBoasterStopsCounting(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	m := s.Publish("m", 150)
	liar := s.Add(wire.Donor, 400)
	liar.Disguise = trackertest.Boast(m)
	liar.Start()
	tracker := s.Trackers[0].Tracker
	s.Await("it is caught", func() bool { return tracker.Status().Suspects == 1 })

	liar.Stop()
	s.Await("it is gone", func() bool { return tracker.Status().Suspects == 0 })
	liar.Start()
	s.Await("it is back, and still a suspect", func() bool {
		status := tracker.Status()
		if status.Donors > 0 || status.Models[0].MinCopies > 0 {
			t.Fatalf("it counts again: %+v", status)
		}
		return status.Suspects == 1
	})

	chatter := s.Add(wire.Chatter, 1).Start()
	if _, err := chatter.TrackerClient.Model(t.Context(), "m"); err != nil {
		t.Fatal(err)
	}
	lists, err := chatter.TrackerClient.Lookup(t.Context(), []manifest.Ref{m.Ref(1)}, wire.ClassDemand)
	if err != nil || len(lists[0]) != 1 || lists[0][0].ID != s.Seed.ID {
		t.Errorf("sources are %v, %v; want only the seed", lists, err)
	}
}

func TestModelsThatShareSlicesNeedRoomForThemOnlyOnce(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	s.Donors(3, 15)
	s.Publish("m", 5)
	s.PublishAs("m", "twin", 5)
	if lack := s.AwaitRest(s.Trackers[0], 3, 2).Lack; lack.Bytes > 0 {
		t.Errorf("every donor has every slice, and status says that %+v is lacking", lack)
	}
}
