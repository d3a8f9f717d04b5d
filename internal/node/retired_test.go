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
