package donor_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

// withdraw withdraws a model whose file the operator has deleted, so that only the donors have it.
func withdraw(t *testing.T, s *trackertest.Swarm, d *trackertest.Node, name string) {
	t.Helper()
	deleteSeedsFile(t, s, name)
	if err := s.Folder.Withdraw(name); err != nil {
		t.Fatal(err)
	}
	s.Await("the donor counts its room as free", func() bool {
		usedBytes, _ := d.Store.Room.Usage()
		return usedBytes == 0
	})
}

func TestPublishingAWithdrawnModelAgainMovesNoBytes(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "m")
	d.Stop()
	d.Start() // Restarting the donor resets its counts.

	s.Publish("m", 5)
	s.Await("the copies count again", func() bool {
		usedBytes, _ := d.Store.Room.Usage()
		models := s.Trackers[0].Tracker.Status().Models
		return usedBytes == m.Bytes() && len(d.Metadata.Retired()) == 0 && len(models) == 1 && models[0].MinCopies == 1
	})
	if received := d.Exchange.Stats().ReceivedBytes; received > 0 {
		t.Errorf("it fetched %d bytes again", received)
	}
}

func TestObsoleteSlicesGoWhenRoomIsNeeded(t *testing.T) {
	t.Parallel()
	const room = 15
	s := trackertest.New(t, 1)
	d := s.Donors(1, room)[0]
	s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "old")
	fresh := s.Publish("new", 5)
	must(t, s.Folder.DiscardRetired())
	s.Await("it holds the new model", func() bool {
		usedBytes, _ := d.Store.Room.Usage()
		return usedBytes == fresh.Bytes()
	})
	s.AwaitRest(s.Trackers[0], 1, 1)

	s.Await("it has swept", func() bool { return donor.Sweep(d.Donor) })
	if held := len(d.Store.List()); held != room {
		t.Errorf("it holds %d slices, and has room for %d", held, room)
	}
}

func TestWhatWasDonatedToAnotherSwarmIsNotDiscarded(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	old := s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "old")

	shared := old.Slice(old.Len() - 1).Hash
	sweeper := donor.New(donor.Config{
		Host: d.Host, Trackers: d.TrackerClient, Metadata: d.Metadata, Store: d.Store,
		OfOtherSwarm: func(h manifest.Hash) bool { return h == shared },
	})
	must(t, s.Folder.DiscardRetired())
	s.Await("it has heard", func() bool { return d.Metadata.Catalog().DiscardsRetired() })
	sweeper.Vacate(donor.Terms{StillNeeded: func(h manifest.Hash) bool { return h == shared }})
	s.Await("it has swept", func() bool { return donor.Sweep(sweeper) })
	if held := d.Store.List(); len(held) != 1 || held[0] != shared {
		t.Errorf("it holds %v, want only %v", held, shared)
	}
}

func TestWhatWasDonatedToAnotherSwarmIsNotDeletedForRoom(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	old := s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "old")
	d.Stop()

	slices, err := store.Open(d.SlicesDir(), store.Options{CapBytes: 1})
	must(t, err)
	defer slices.Close()
	other := s.Donors(1, 1)[0]
	moved := donor.New(donor.Config{
		Host: other.Host, Trackers: other.TrackerClient, Metadata: other.Metadata, Store: slices, OfOtherSwarm: old.Contains,
	})
	s.Await("it has swept", func() bool { return donor.Sweep(moved) })
	donor.TrimObsolete(moved, t.Context())
	if held := len(slices.List()); held != old.Len() {
		t.Errorf("it holds %d of the other swarm's %d slices", held, old.Len())
	}
}

// sweepInACentury runs a sweep on a clock that is far ahead.
func sweepInACentury(t *testing.T, d *trackertest.Node) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(100 * 365 * 24 * time.Hour)
		if !donor.Sweep(d.Donor) {
			t.Error("the donor could not tell which slices are retired")
		}
	})
}

func TestAgeDeletesNoRetiredVersion(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	old := s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "old")
	s.Await("it has swept", func() bool { return donor.Sweep(d.Donor) })
	sweepInACentury(t, d)
	if held := len(d.Store.List()); held != old.Len() {
		t.Errorf("it holds %d of the version's %d slices", held, old.Len())
	}
}

func TestADonorThatIsOutOfTouchDeletesNoRetiredModelForItsCap(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	old := s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "old")
	must(t, s.Folder.DiscardRetired())
	s.Await("it may delete the last copies", func() bool { return d.Metadata.Catalog().DiscardsRetired() && donor.Sweep(d.Donor) })
	d.Host.SetPaused(true)
	s.Await("it has no tracker", func() bool { return !d.TrackerClient.Led() })
	d.Store.Room.SetLimits(1, 0)
	donor.TrimObsolete(d.Donor, t.Context())
	if held := len(d.Store.List()); held != old.Len() {
		t.Errorf("it holds %d of the model's %d slices", held, old.Len())
	}
	d.Host.SetPaused(false)
	d.TrackerClient.Reconnect()
	s.Await("it is within its cap", func() bool { return len(d.Store.List()) == 0 })
}

// The tracker remembers only the donors that were connected at the withdrawal, and one of those has lost its copies since.
func TestOneRoundOfLeavingFindsAnyHolderOfAWithdrawnModel(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(3, 50)
	leaver, emptied, away := donors[0], donors[1], donors[2]
	s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 3, 1)
	// A donor that returns without its voucher is on probation, which it cannot pass while no model is listed.
	s.Await("the donor that is to go has saved its voucher", func() bool {
		_, err := os.Stat(filepath.Join(away.Dir, "voucher"))
		return err == nil
	})
	away.Stop()
	s.AwaitRest(s.Trackers[0], 2, 1)
	withdraw(t, s, leaver, "m")
	s.Await("the other donor has heard of it", func() bool { return len(emptied.Metadata.Retired()) > 0 })
	for _, hash := range emptied.Store.List() {
		storetest.Lose(emptied.Store, hash)
	}
	away.Start()
	s.AwaitRest(s.Trackers[0], 3, 0)

	leaver.Donor.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	s.Await("it has swept", func() bool { return donor.Sweep(leaver.Donor) })
	donor.Shed(t.Context(), leaver.Donor)
	if left := leaver.Donor.SlicesToVacate(); left > 0 {
		t.Errorf("it keeps %d slices that another donor has", left)
	}
}

func TestARetiredManifestIsForgottenOnlyOnceItIsDiscardedAndHasNoSlices(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	held, lost := s.Publish("held", 5), s.Publish("lost", 5)
	s.Await("it holds both models", func() bool { return len(d.Store.List()) == held.Len()+lost.Len() })
	must(t, s.Folder.Withdraw("held"))
	withdraw(t, s, d, "lost")
	for _, hash := range d.Store.List() {
		if !held.Contains(hash) {
			storetest.Lose(d.Store, hash)
		}
	}
	s.Await("it has swept", func() bool { return donor.Sweep(d.Donor) })
	sweepInACentury(t, d)
	if got := len(d.Metadata.Retired()); got != 2 {
		t.Errorf("it has %d of 2 retired manifests", got)
	}
	must(t, s.Folder.DiscardRetired())
	s.Await("it has heard", func() bool { return d.Metadata.Catalog().DiscardsRetired() && donor.Sweep(d.Donor) })
	if left := d.Metadata.Retired(); len(left) != 1 || left[0].Hash() != held.Hash() {
		t.Errorf("after the discard it has %d retired manifests, want only that of the slices that it holds", len(left))
	}
}
