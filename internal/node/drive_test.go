package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestADonorThatStartsWithoutItsSlicesKeepsARetiredManifest(t *testing.T) {
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), DiskBytes: 1 << 20}
	d := s.StartDonor(cfg)
	s.Await("a copy", func() bool { return len(d.Store().List()) > 0 })
	if err := s.Operator.Withdraw(s.Model.Name()); err != nil {
		t.Fatal(err)
	}
	s.Await("the withdrawal", func() bool { return len(d.Metadata().Retired()) > 0 })
	d.Close()

	if err := os.Rename(filepath.Join(cfg.DataDir, node.SlicesDir), filepath.Join(t.TempDir(), "away")); err != nil {
		t.Fatal(err)
	}
	d = s.StartDonor(cfg)
	s.Await("a tracker", d.TrackerClient().Current)
	time.Sleep(time.Second) // Nothing shows that a manifest has not been deleted.
	if len(d.Metadata().Retired()) == 0 {
		t.Error("it has forgotten the version")
	}
}

func TestADonorTakesNoCopiesWhileItsDriveIsAway(t *testing.T) {
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), DiskBytes: 1 << 20}
	s.StartDonor(cfg).Close()
	if err := os.RemoveAll(filepath.Join(cfg.DataDir, node.SlicesDir)); err != nil {
		t.Fatal(err)
	}
	note := filepath.Join(cfg.DataDir, "slices-on-own-drive")
	expectDrive := func() {
		if err := os.WriteFile(note, nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	expectDrive()
	d := s.StartDonor(cfg)
	other := s.StartDonor(node.Config{DiskBytes: cfg.DiskBytes})
	s.Await("another donor to fill", func() bool { return len(other.Store().List()) == s.Model.Len() })
	if held := len(d.Store().List()); held > 0 {
		t.Fatalf("it has put %d slices into the bare mount point", held)
	}

	os.Remove(note)
	s.Await("a copy once no drive is expected", func() bool { return len(d.Store().List()) > 0 })
	d.Close()

	// Now it looks like a donor whose owner has moved its slices off the drive.
	expectDrive()
	d = s.StartDonor(cfg)
	d.Store().Remove(d.Store().List()[0])
	s.Await("the moved donor to fill", func() bool { return len(d.Store().List()) == s.Model.Len() })
}
