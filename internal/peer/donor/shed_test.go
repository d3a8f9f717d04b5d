package donor_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestTwoDonorsSheddingAtOnceKeepOneCopy(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(2, 50)
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 2, 1)
	s.Seed.Stop()

	var shedding sync.WaitGroup
	for _, d := range donors {
		d.Store.Room.SetLimits(1, 0)
		shedding.Go(func() {
			donor.Shed(t.Context(), d.Donor, s.Seed.ID) // The tracker may still list the stopped seed, so it is ruled out as a witness.
		})
	}
	shedding.Wait()
	s.Await("one of them has given way", func() bool { return len(donors[0].Store.List())+len(donors[1].Store.List()) <= m.Len() })
	for i := range m.Len() {
		if hash := m.Slice(i).Hash; !donors[0].Store.Has(hash) && !donors[1].Store.Has(hash) {
			t.Errorf("both deleted slice %d", i)
		}
	}
}

func TestADonorThatStartsOverItsCapDeletesAWithdrawnModelFirst(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	s.Publish("old", 10)
	s.AwaitRest(s.Trackers[0], 1, 1)
	must(t, s.Folder.Withdraw("old")) // The seed keeps the file, so neither model's copies are the last.
	live := s.Publish("live", 5)
	awaitWhole(s, live, []*trackertest.Node{d})
	d.Stop()

	// The store has just been opened, and no sweep has marked anything. The tracker client is another node's, and finds the seed.
	slices, err := store.Open(d.SlicesDir(), store.Options{CapBytes: live.Bytes()})
	must(t, err)
	defer slices.Close()
	other := s.Add(wire.Chatter, 1).Start()
	s.Await("the tracker lists the seed", func() bool {
		_, err := other.TrackerClient.Model(t.Context(), "live")
		lists, _ := other.TrackerClient.Holders(t.Context(), []manifest.Ref{live.Ref(0)})
		return err == nil && len(lists) > 0 && len(lists[0]) > 0
	})
	restarted := donor.New(donor.Config{Host: other.Host, Trackers: other.TrackerClient, Metadata: d.Metadata, Store: slices})
	donor.Shed(t.Context(), restarted, d.ID)
	for i := range live.Len() {
		if !slices.Has(live.Slice(i).Hash) {
			t.Fatalf("it deleted slice %d of the live model", i)
		}
	}
	donor.Force(t.Context(), restarted)
	if held := len(slices.List()); held != live.Len() || !slices.Has(live.Slice(0).Hash) {
		t.Errorf("when forced, it kept %d slices, and not just the live model's", held)
	}
}

func TestForceEndsWithItsCommand(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	s.Seed.Stop()
	d := donors[0]
	d.Store.Room.SetLimits(8*trackertest.SliceBytes, 0)
	donor.Force(t.Context(), d.Donor)
	d.Store.Room.SetLimits(1, 0)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second) // The timeout ends the wait for a tracker.
	defer cancel()
	donor.Shed(ctx, d.Donor)
	if held := len(kept(d, m)); held != 8 {
		t.Errorf("it has %d slices, want 8", held)
	}
}

func TestADonorWhoseDiskLacksItsHeadroomOffersNoRoomAndSheds(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	d := donors[0]
	d.Store.Room.SetLimits(0, 1<<60)
	if space := donor.Space(d.Donor); space.LimitBytes > space.UsedBytes {
		t.Errorf("it offers %+v", space)
	}
	donor.TrimObsolete(d.Donor, t.Context())
	s.Await("it sees the excess", func() bool { return d.Donor.ExcessBytes() == m.Bytes() })
	donor.ShedOnto(t.Context(), d.Donor, s.Seed.Host.Self())
	if held := kept(d, m); len(held) > 0 {
		t.Errorf("it kept slices %v, which the seed has", held)
	}
}

func TestAChangeOfLimitsDoesNotEndVacating(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 1)
	donors[0].Donor.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	donors[0].Store.Room.SetLimits(0, 0)
	if excess := donors[0].Donor.ExcessBytes(); excess != m.Bytes() {
		t.Errorf("it means to delete %d of its %d bytes", excess, m.Bytes())
	}
}

func TestADonorThatHasBeenReleasedDoesNotWaitAgain(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(1, 50)
	s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	for call := range 2 {
		if !donors[0].Donor.HandOver(ctx) {
			t.Errorf("hand-over %d did not end with a release", call+1)
		}
	}
}

func TestALeavingDonorHearsThatItsHeirIsAtWork(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	leaver := s.Donors(1, 50)[0]
	s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	heir := s.Add(wire.Donor, 50)
	heir.Gate = make(chan struct{})
	heir.Start()
	s.Await("the heir has orders", func() bool { return heir.Donor.Stats().Orders > 0 })
	leaver.Donor.Resign()
	s.Await("the leaver has been told twice", func() bool { return leaver.Donor.Reassurances() > 1 })
}
