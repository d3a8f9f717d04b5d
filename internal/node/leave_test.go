package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestALeaverHandsOnItsImportedCopyOrSaysThatItCannot(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	own := filepath.Join(t.TempDir(), "own.gguf")
	data, _ := os.ReadFile(s.File)
	os.WriteFile(own, data, 0o600)
	cfg := node.Config{DataDir: t.TempDir(), SiblingDir: t.TempDir(), DiskBytes: 1}
	chatter := s.StartChatter(node.Config{DataDir: cfg.SiblingDir})
	if _, err := chatter.Import(t.Context(), s.Model.Name(), own); err != nil {
		t.Fatal(err)
	}
	chatter.Close()
	s.Seed.Close()

	leaver := s.StartDonor(cfg)
	s.Await("the manifest, and the tracker to miss the seed", func() bool {
		lists, err := leaver.TrackerClient().Holders(t.Context(), []manifest.Ref{s.Model.Ref(0)})
		return err == nil && len(lists[0]) == 0 && len(leaver.Metadata().Models()) > 0
	})
	leave := func() error {
		return leaver.Leave(t.Context(), time.Minute, donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	}
	if err := leave(); !errors.Is(err, donor.ErrLastImport) {
		t.Fatalf("with the only copy, leaving gives %v", err)
	}
	heir := s.StartDonor(node.Config{DiskBytes: 10 * s.Model.Bytes()})
	s.Await("the leaver to be free", func() bool { return leave() == nil })
	if held := len(heir.Store().List()); held < s.Model.Len() {
		t.Errorf("the other donor has %d of %d slices", held, s.Model.Len())
	}
}

// startImporter starts a donor whose owner has imported a copy of the model's file.
func startImporter(t *testing.T, s *nodetest.Swarm, edge network.Edge) (_ *node.Donor, file string) {
	t.Helper()
	file = filepath.Join(t.TempDir(), "own.gguf")
	data, _ := os.ReadFile(s.File)
	os.WriteFile(file, data, 0o600)
	cfg := node.Config{DataDir: t.TempDir(), SiblingDir: t.TempDir(), DiskBytes: 10 * s.Model.Bytes(), Edge: edge}
	chatter := s.StartChatter(node.Config{DataDir: cfg.SiblingDir})
	if _, err := chatter.Import(t.Context(), s.Model.Name(), file); err != nil {
		t.Fatal(err)
	}
	chatter.Close()
	importer := s.StartDonor(cfg)
	s.Await("the import to be lent", func() bool { return len(importer.Store().List()) == s.Model.Len() })
	return importer, file
}

func leaveWithin(t *testing.T, d *node.Donor, patience time.Duration) error {
	return d.Leave(t.Context(), patience, donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
}

func TestATrustedDonorsImportedFileIsACopyButNoAnchor(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	if err := s.Operator.TrustEveryone(true); err != nil {
		t.Fatal(err)
	}
	importer, _ := startImporter(t, s, nil)
	leaver := s.StartDonor(node.Config{DiskBytes: 10 * s.Model.Bytes()})
	s.Await("the other donor to fill", func() bool {
		return len(leaver.Store().List()) == s.Model.Len() && leaver.Metadata().Catalog().Evicts()
	})
	s.Seed.Close()

	sample := audit.Sample{Ref: s.Model.Ref(1), Slice: s.Model.Slice(1)}
	testimony, err := audit.ExamineWitness(t.Context(), leaver.Host(), audit.Claim{Peer: importer.Self(), Keeper: true, Samples: []audit.Sample{sample}})
	if proofs := testimony.Proofs(); len(proofs) != 1 || proofs[0].Custody != (wire.Custody{Imported: true, Pinned: true}) {
		t.Errorf("the importer's proofs are %+v: %v", proofs, err)
	}
	leaveWithin(t, leaver, 3*time.Second)
	if held := len(leaver.Store().List()); held < s.Model.Len() {
		t.Errorf("%d slices are left only in a file that any program may delete", s.Model.Len()-held)
	}
}

func TestALeaverDoesNotOverlookAnImportWhoseDriveIsAway(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	leaver, file := startImporter(t, s, nil)
	s.Seed.Close()
	os.Rename(file, file+".away")
	s.Await("the donor to miss the file", func() bool { return len(leaver.Store().List()) == 0 })
	if err := leaveWithin(t, leaver, time.Second); !errors.Is(err, donor.ErrLastImport) {
		t.Errorf("leaving gives %v", err)
	}
}

func TestLeavingEndsWhenTheDriveGoes(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	cfg := node.Config{DataDir: t.TempDir(), DiskBytes: 10 * s.Model.Bytes()}
	leaver := s.StartDonor(cfg)
	s.Await("the donor to fill", func() bool { return len(leaver.Store().List()) == s.Model.Len() })
	s.Seed.Close()
	heir := s.StartDonor(node.Config{DiskBytes: cfg.DiskBytes, DownBytesPerS: 5000})
	left := make(chan error, 1)
	go func() { left <- leaveWithin(t, leaver, time.Hour) }()
	s.Await("the heir to begin", func() bool { return len(heir.Store().List()) > 0 })

	os.Rename(filepath.Join(cfg.DataDir, node.SlicesDir), filepath.Join(t.TempDir(), "away"))
	os.WriteFile(filepath.Join(cfg.DataDir, "slices-on-own-drive"), nil, 0o600)
	s.Await("the end of leaving", func() bool { return len(left) > 0 })
	if err := <-left; err == nil || !strings.Contains(err.Error(), "is not there") {
		t.Errorf("leaving gives %v", err)
	}
}
