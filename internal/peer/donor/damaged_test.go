package donor_test

import (
	"os"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

func quarantine(t *testing.T, s *store.Store, slice manifest.Slice) {
	t.Helper()
	must(t, os.Truncate(store.FileOf(s.Dir(), slice).Path, 1))
	must(t, s.Checker.Check(t.Context()))
}

func TestADonorWhoseDamagedFilesAreOverItsCapSaysSo(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	s.Seed.Stop()
	d := donors[0]
	d.Donor.Halt("it is to fetch no replacement")
	quarantine(t, d.Store, m.Slice(3))
	d.Store.Room.SetLimits(m.Bytes()-trackertest.SliceBytes, 0)
	if excess := d.Donor.ExcessBytes(); excess != trackertest.SliceBytes {
		t.Errorf("it says that it is %d bytes over its cap", excess)
	}
}

func TestADamagedFileThatTwoSwarmsListGoesOnceBothHaveItsSlice(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	d, slice := donors[0], m.Slice(3)
	files, err := store.Open(t.TempDir(), store.Options{})
	must(t, err)
	defer files.Close()
	data, err := d.Store.Read(slice, nil)
	must(t, err)
	must(t, files.Add(slice, data))
	must(t, files.Sync(t.Context()))
	quarantine(t, files, slice)
	moved := donor.New(donor.Config{
		Host: d.Host, Trackers: d.TrackerClient, Metadata: d.Metadata, Store: files,
		OfOtherSwarm: func(manifest.Hash) bool { return true },
	})
	try := func() (kept bool) {
		donor.RemoveQuarantined(moved, t.Context(), []manifest.Hash{slice.Hash})
		return len(files.Quarantine.List()) > 0
	}
	if !try() {
		t.Fatal("it was deleted on one swarm's word")
	}

	moved.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return true }})
	s.Await("the first swarm has done with it", func() bool { return !try() || moved.HandedOn(slice.Hash) })
	if len(files.Quarantine.List()) == 0 || moved.SlicesToVacate() > 0 {
		t.Fatal("on leaving, it did not both keep the file for the other swarm and have done with it in this one")
	}
	moved.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	s.Await("the last swarm deletes it", func() bool { return !try() })
}

func TestADiscardFreesARetiredVersionsDamagedFiles(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	d := donors[0]
	withdraw(t, s, d, "m")
	quarantine(t, d.Store, m.Slice(3))
	sweep := func() (damaged int) {
		s.Await("it has swept", func() bool { return donor.Sweep(d.Donor) })
		return len(d.Store.Quarantine.List())
	}
	if sweep() == 0 {
		t.Fatal("it deleted what may be the last copy")
	}
	must(t, s.Folder.DiscardRetired())
	s.Await("it has heard", func() bool { return d.Metadata.Catalog().DiscardsRetired() })
	if damaged, sound := sweep(), len(kept(d, m)); damaged > 0 || sound < m.Len()-1 {
		t.Errorf("it keeps %d damaged files, and %d of %d sound ones whose room nobody needs", damaged, sound, m.Len()-1)
	}
}

func TestALeaverAccountsForTheDamagedFilesThatItKeeps(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	d := donors[0]
	withdraw(t, s, d, "m")
	quarantine(t, d.Store, m.Slice(3))
	d.Donor.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	s.Await("it has swept", func() bool { return donor.Sweep(d.Donor) })
	if withdrawn, _ := d.Donor.RetiredKept(); withdrawn != m.Len() {
		t.Errorf("it keeps %d files, and calls %d withdrawn", m.Len(), withdrawn)
	}
	d.Metadata.Forget(m.ID())
	if orphans := d.Donor.OrphansKept(); orphans != m.Len() {
		t.Errorf("without the manifest it keeps %d files, and calls %d orphans", m.Len(), orphans)
	}
}

func TestAFileThatCannotBeReadStaysUntilItsRoomIsNeeded(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	d, slice := donors[0], m.Slice(3)
	d.Donor.Halt("it is to fetch no replacement")
	// A folder can be opened and deleted, but not read.
	path := store.FileOf(d.Store.Dir(), slice).Path
	must(t, os.Remove(path))
	must(t, os.Mkdir(path, 0o700))
	must(t, d.Store.Checker.Check(t.Context()))
	scrapped := func() bool {
		donor.RemoveQuarantined(d.Donor, t.Context(), []manifest.Hash{slice.Hash})
		_, err := os.Stat(path)
		return err != nil
	}
	if scrapped() {
		t.Fatal("it was deleted, though no wrong byte was read")
	}
	d.Donor.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	s.Await("a donor that is leaving deletes it", scrapped)
}

func TestARetiredSliceThatComesBackIsOfferedAsRoom(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	d, slice := donors[0], m.Slice(3)
	path := store.FileOf(d.Store.Dir(), slice).Path
	data, err := os.ReadFile(path)
	must(t, err)
	withdraw(t, s, d, "m")
	s.Await("its sweeps have ended", func() bool { return donor.Situation(d.Donor).WasCertain })
	quarantine(t, d.Store, slice)
	must(t, os.WriteFile(path, data, 0o600))
	s.Await("it offers all the room again", func() bool { return d.Store.Room.ObsoleteBytes() == m.Bytes() })
}
