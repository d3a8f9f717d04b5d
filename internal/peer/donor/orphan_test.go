package donor_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

// twoWithAWithdrawnModel returns two donors that each have all of a withdrawn model, which takes several challenges to prove.
func twoWithAWithdrawnModel(t *testing.T) (s *trackertest.Swarm, old *manifest.Manifest, asker, witness *trackertest.Node) {
	t.Helper()
	s = trackertest.New(t, 1)
	donors := s.Donors(2, 100)
	old = s.Publish("old", 25)
	s.AwaitRest(s.Trackers[0], 2, 1)
	withdraw(t, s, donors[0], "old")
	s.Await("the other donor has heard of it", func() bool { return len(donors[1].Metadata.Retired()) > 0 })
	return s, old, donors[0], donors[1]
}

func vacateOnce(t *testing.T, s *trackertest.Swarm, d *trackertest.Node) {
	t.Helper()
	d.Donor.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	s.Await("it has swept", func() bool { return donor.Sweep(d.Donor) })
	donor.Shed(t.Context(), d.Donor)
}

func TestALeaverKeepsOnlyLastCopiesWhoeverHasLostARetiredManifest(t *testing.T) {
	t.Parallel()
	for _, loser := range []string{"the leaver", "the witness", "the leaver and the witness"} {
		t.Run(loser, func(t *testing.T) {
			t.Parallel()
			s, old, leaver, witness := twoWithAWithdrawnModel(t)
			orphans := 0
			if strings.Contains(loser, "leaver") {
				leaver.Metadata.Forget(old.ID())
				orphans = 1
			}
			if strings.Contains(loser, "witness") {
				witness.Metadata.Forget(old.ID())
			}
			last := old.Slice(3).Hash
			storetest.Lose(witness.Store, last)

			vacateOnce(t, s, leaver)
			s.Await("it has deleted the spare copies", func() bool { return len(leaver.Store.List()) <= 1 })
			vacateOnce(t, s, leaver)
			if !leaver.Store.Has(last) {
				t.Error("it has deleted a last copy")
			}
			if got := leaver.Donor.OrphansKept(); got != orphans || leaver.Donor.SlicesToVacate() != 1 {
				t.Errorf("it counts %d orphans among %d slices, want %d among 1", got, leaver.Donor.SlicesToVacate(), orphans)
			}
		})
	}
}

func TestALoweredCapTakesTheSpareCopiesOfAVersionWhoseManifestIsLost(t *testing.T) {
	t.Parallel()
	s, old, d, witness := twoWithAWithdrawnModel(t)
	d.Metadata.Forget(old.ID())
	last := old.Slice(3).Hash
	storetest.Lose(witness.Store, last)
	d.Store.Room.SetLimits(1, 0)
	s.Await("it has deleted the spare copies", func() bool { return len(d.Store.List()) <= 1 })
	donor.TrimObsolete(d.Donor, t.Context())
	if !d.Store.Has(last) {
		t.Error("it has deleted a last copy")
	}
}

func TestNoWitnessProvesByItsHashWhatWasDonatedToAnotherSwarm(t *testing.T) {
	t.Parallel()
	s, old, leaver, witness := twoWithAWithdrawnModel(t)
	witness.Metadata.Forget(old.ID())
	// The newest Donor on a client is the one that finds slices for it.
	donor.New(donor.Config{
		Host: witness.Host, Trackers: witness.TrackerClient, Metadata: witness.Metadata, Store: witness.Store, OfOtherSwarm: old.Contains,
	})
	vacateOnce(t, s, leaver)
	if held := len(leaver.Store.List()); held != old.Len() {
		t.Errorf("it holds %d of this swarm's %d last copies", held, old.Len())
	}
}

func TestADonorRewritesARetiredManifestsRottenFilesAtItsStart(t *testing.T) {
	t.Parallel()
	s, old, d, _ := twoWithAWithdrawnModel(t)
	rot := []byte("rot")
	for _, suffix := range []string{".spare", ".manifest", ".retired"} {
		d.Stop()
		var path string
		must(t, filepath.WalkDir(filepath.Dir(d.SlicesDir()), func(p string, _ fs.DirEntry, err error) error {
			if filepath.Base(p) == old.Hash().String()+suffix {
				path = p
			}
			return err
		}))
		must(t, os.WriteFile(path, rot, 0o600))
		d.Start()
		s.Await("it has written the "+suffix+" file again", func() bool {
			data, err := os.ReadFile(path)
			return err == nil && !bytes.Equal(data, rot)
		})
	}
}

func TestASweepKeepsOrphans(t *testing.T) {
	t.Parallel()
	s, old, d, _ := twoWithAWithdrawnModel(t)
	d.Metadata.Forget(old.ID())
	s.Await("it has swept", func() bool { return donor.Sweep(d.Donor) })
	sweepInACentury(t, d)
	if held := len(d.Store.List()); held != old.Len() {
		t.Errorf("it holds %d of %d slices", held, old.Len())
	}
}
