package node_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// startWithDamagedFile returns a full donor that has found one of its files cut short. It calls stopped before it restarts the donor.
func startWithDamagedFile(t *testing.T, s *nodetest.Swarm, stopped func(dir string)) (*node.Donor, store.File) {
	cfg := node.Config{DataDir: t.TempDir(), DiskBytes: s.Model.Bytes()}
	d := s.StartDonor(cfg)
	s.Await("it to fill", func() bool { return len(d.Store().List()) == s.Model.Len() })
	d.Close()
	file := store.FileOf(d.Store().Dir(), s.Model.Slice(s.Model.Len()-1))
	if err := os.Truncate(file.Path, 10); err != nil {
		t.Fatal(err)
	}
	stopped(cfg.DataDir)
	d = s.StartDonor(cfg)
	s.Await("it to find the damage", func() bool { return len(d.Store().Quarantine.List()) > 0 })
	return d, file
}

func TestAFullDonorKeepsADamagedFileUntilItCanReplaceIt(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	d, file := startWithDamagedFile(t, s, func(string) { s.Seed.SetPaused("not now") })
	time.Sleep(2 * time.Second) // Nothing shows that a file has not been deleted.
	if _, err := os.Stat(file.Path); err != nil {
		t.Fatal(err)
	}
	s.Seed.SetPaused("")
	s.Await("the replacement", func() bool { return d.Store().Durable(file.Slice.Hash) })
	if err := file.Verify(); err != nil {
		t.Error(err)
	}
}

func TestADonorThatMayNotFetchDeletesADamagedFileOnAnAnchorsProof(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	d, file := startWithDamagedFile(t, s, func(dir string) {
		s.Seed.SetPaused("not now")
		os.WriteFile(filepath.Join(dir, "slices-on-own-drive"), nil, 0o600) // A donor that misses its drive fetches nothing.
	})
	s.Seed.SetPaused("")
	s.Await("the file to go", func() bool { return len(d.Store().Quarantine.List()) == 0 })
	if err := file.Verify(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the file gives %v", err)
	}
}
