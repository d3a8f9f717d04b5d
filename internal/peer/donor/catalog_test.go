package donor_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The metadata can be older than the slices: a full disk may have kept the
// newest catalogue from being saved.
func TestOldCatalogueDoesNotCondemnANewModel(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	s.Publish("old", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	library := filepath.Join(d.Dir, "library")
	backup := filepath.Join(t.TempDir(), "library")
	if err := os.CopyFS(backup, os.DirFS(library)); err != nil {
		t.Fatal(err)
	}
	s.Publish("new", 5)
	s.AwaitRest(s.Trackers[0], 1, 2)
	held := len(d.Store.List())

	s.Seed.Stop()
	d.Stop()
	if err := errors.Join(os.RemoveAll(library), os.Rename(backup, library)); err != nil {
		t.Fatal(err)
	}
	s.Trackers[0].Silence()
	d.Start()
	s.Await("it has checked its disk", func() bool { return d.Donor.Stats().Standing == wire.Keeping })
	d.Stop() // Stopping the donor waits for any sweep that has begun.
	if left, _ := store.Survey(d.SlicesDir()); len(left) != held {
		t.Errorf("%d of %d slices are left", len(left), held)
	}
}
