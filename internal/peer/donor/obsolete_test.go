package donor_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/retain"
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

func TestObsoleteSlicesGoWhenRoomIsNeededOrTheirDaysAreUp(t *testing.T) {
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

	for _, c := range []struct {
		after time.Duration
		want  int
	}{{retain.KeepObsolete - time.Hour, room}, {retain.KeepObsolete, fresh.Len()}} {
		s.Await("it has swept", func() bool { return donor.Sweep(d.Donor, time.Now().Add(c.after)) })
		if held := len(d.Store.List()); held != c.want {
			t.Errorf("after %v it holds %d slices, want %d", c.after, held, c.want)
		}
	}
}

func TestWhatWasDonatedToAnotherSwarmIsNotDeletedForItsAge(t *testing.T) {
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
	s.Await("it has swept", func() bool { return donor.Sweep(sweeper, time.Now().Add(2*retain.KeepObsolete)) })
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
	s.Await("it has swept", func() bool { return donor.Sweep(moved, time.Now()) })
	donor.TrimObsolete(moved, t.Context())
	if held := len(slices.List()); held != old.Len() {
		t.Errorf("it holds %d of the other swarm's %d slices", held, old.Len())
	}
}

func TestAWrongClockDoesNotSkipARetiredModelsWeek(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	old := s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "old")

	// The last run's clock said 1970.
	for _, c := range []struct {
		age  time.Duration
		want int
	}{{time.Hour, old.Len()}, {retain.KeepObsolete - time.Hour, 0}} {
		path := filepath.Join(t.TempDir(), "ages.json")
		must(t, os.WriteFile(path, fmt.Appendf(nil, `{"at": "1970-01-01T00:00:00Z", "ages_ns": {"%v": %d}}`, old.Hash(), c.age), 0o600))
		restarted := donor.New(donor.Config{Host: d.Host, Trackers: d.TrackerClient, Metadata: d.Metadata, Store: d.Store, AgesFile: path})
		s.Await("it has swept", func() bool { return donor.Sweep(restarted, time.Now()) })
		if held := len(d.Store.List()); held != c.want {
			t.Errorf("having kept the model for %v, it holds %d slices, want %d", c.age, held, c.want)
		}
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
	s.Await("it may delete the last copies", func() bool { return d.Metadata.Catalog().DiscardsRetired() && donor.Sweep(d.Donor, time.Now()) })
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

func TestAModelsWeekBeginsAgainIfItMayHaveBeenListedMeanwhile(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	old := s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "old")
	path := filepath.Join(t.TempDir(), "ages.json")
	run := func(after time.Duration) {
		restarted := donor.New(donor.Config{Host: d.Host, Trackers: d.TrackerClient, Metadata: d.Metadata, Store: d.Store, AgesFile: path})
		s.Await("it has swept", func() bool { return donor.Sweep(restarted, time.Now().Add(after)) })
	}
	const saved = `{"at": "1970-01-01T00:00:00Z", "version": %d, "ages_ns": {"%v": %d}}`
	must(t, os.WriteFile(path, fmt.Appendf(nil, saved, d.Metadata.Catalog().Version, old.Hash(), retain.KeepObsolete), 0o600))

	s.Publish("old", 5)
	s.Await("it is listed again", func() bool { return len(d.Metadata.Retired()) == 0 })
	must(t, s.Folder.Withdraw("old"))
	s.Await("it is withdrawn again", func() bool { return len(d.Metadata.Retired()) == 1 })
	run(0)
	if held := len(d.Store.List()); held != old.Len() {
		t.Errorf("it holds %d of the %d slices of a model that has just been withdrawn", held, old.Len())
	}
	run(retain.KeepObsolete)
	if held := len(d.Store.List()); held > 0 {
		t.Errorf("it holds %d slices after the second week", held)
	}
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
	s.Await("it has swept", func() bool { return donor.Sweep(leaver.Donor, time.Now()) })
	donor.Shed(t.Context(), leaver.Donor)
	if left := leaver.Donor.SlicesToVacate(); left > 0 {
		t.Errorf("it keeps %d slices that another donor has", left)
	}
}

func TestARetiredManifestIsForgottenOnlyAfterItsWeek(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	withdraw(t, s, d, "old")
	for _, hash := range d.Store.List() {
		storetest.Lose(d.Store, hash)
	}
	for _, c := range []struct {
		after time.Duration
		want  int
	}{{retain.KeepObsolete - time.Hour, 1}, {retain.KeepObsolete, 0}} {
		s.Await("it has swept", func() bool { return donor.Sweep(d.Donor, time.Now().Add(c.after)) })
		if got := len(d.Metadata.Retired()); got != c.want {
			t.Errorf("after %v it has %d retired manifests, want %d", c.after, got, c.want)
		}
	}
}
