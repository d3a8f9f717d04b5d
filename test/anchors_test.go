//go:build unix

package test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// trustEveryone makes every donor an anchor, so that its proof lets another delete a copy.
func (s *swarm) trustEveryone() *swarm {
	s.operator.run("enrol", "--everyone")
	s.awaitCatalog()
	return s
}

// deleteFile deletes the operator's file of the model, so that the seed cannot prove that version once it is retired.
func (s *swarm) deleteFile() { check(s.t, os.Remove(s.file)) }

func TestLeaveWithNoAnchorHandsOnAndKeepsTheFilesUntilOneReturns(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.donor(1.1).on
	s.awaitCopies(1, 1)
	s.seed.kill()
	m.run("config", "max-upload", "4Mbit") // The stranger is still fetching when the owner leaves.
	stranger := s.donor(1.1)
	s.await("the stranger has come", func(status wire.Status) bool { return status.Followers == 2 })

	m.begin("leave", "--patience", "5s").fail("no other copy", "seed", "trusts", "--force")
	if kept, handedOn := m.heldBytes(wire.Donor), stranger.on.heldBytes(wire.Donor); kept != modelBytes || handedOn != modelBytes {
		t.Fatalf("of %d bytes, it kept %d and handed on %d", modelBytes, kept, handedOn)
	}

	m.donate(1.1).kill() // A size on the command line calls the leaving off.
	if status := m.run("config"); strings.Contains(status, "leaving") {
		t.Errorf("it still says: %s", status)
	}
	m.begin("leave", "--patience", "3s").fail("no other copy")
	d := m.daemon("donate") // No size has ever been saved, and none is needed.
	wantWords(t, m.run("config"), "is leaving", "--force")
	s.startSeed()
	eventually(t, "the donor has finished", func() bool { return strings.Contains(d.stderr.String(), "has finished leaving") })
	if held := m.heldBytes(wire.Donor); held > 0 {
		t.Errorf("it still has %d bytes", held)
	}
	m.run("leave")
	if _, err := os.Stat(filepath.Join(m.data, "donor")); err == nil {
		t.Error("the donor's folder is still there")
	}
}

func TestASeedsFileLetsADonorLeaveWithARetiredVersion(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	m := s.donor(1.1).on
	s.awaitCopies(1, 1)
	s.seed.kill()
	s.operator.run("withdraw", model)
	s.startSeed()
	s.awaitCatalog()
	m.run("leave")
}

func TestAWebOriginIsAnAnchorOnlyForTheSlicesThatItServesRight(t *testing.T) {
	t.Parallel()
	s := unpublishedWebSwarm(t, "")
	s.tracker.kill()
	s.startTracker("--new-swarm")
	hash := s.publishFrom(s.web.url("tiny.gguf")).Manifest
	m, err := manifest.Parse(readFile(t, filepath.Join(s.operator.data, "operator", "models", hash.String()+".manifest")), hash)
	check(t, err)
	d := s.donor(1.1)
	s.awaitCopies(1, 1)

	s.spoil(modelBytes / 60)
	served := readFile(t, filepath.Join(s.web.root, "tiny.gguf"))
	var wrong []manifest.Hash
	for i := range m.Len() {
		data := make([]byte, m.Slice(i).Bytes)
		check(t, manifest.ReadExtents([]*bytes.Reader{bytes.NewReader(served)}, m.Extents(i), 0, data))
		if manifest.Cut(data, chunkBytes).Slice() != m.Slice(i) {
			wrong = append(wrong, m.Slice(i).Hash)
		}
	}
	sentBefore, countedBefore := s.web.sentBytes(), d.on.config().Traffic.ReceivedBytes
	d.on.run("config", "max-download", "500kB")
	d.on.run("config", "disk", share(0.1)) // That is less than the wrong slices take.
	eventually(t, "it has deleted all that it may", func() bool {
		return strings.Contains(d.stderr.String(), "no other copy") && len(d.on.slices(wire.Donor)) <= len(wrong)
	})
	kept := d.on.slices(wire.Donor)
	if len(kept) < len(wrong) || slices.ContainsFunc(kept, func(f store.File) bool { return !slices.Contains(wrong, f.Slice.Hash) }) {
		t.Errorf("it kept %d slices, and not just the %d that the server sends wrong", len(kept), len(wrong))
	}
	sent := s.web.sentBytes() - sentBefore
	eventually(t, "the download has been counted", func() bool { return d.on.config().Traffic.ReceivedBytes-countedBefore >= sent })
	if sent > modelBytes*11/10 {
		t.Errorf("it downloaded %d bytes, so it asked for wrong slices again", sent)
	}

	s.operator.run("withdraw", model)
	s.awaitCatalog()
	s.spoil(0)
	d.on.run("leave")
}
