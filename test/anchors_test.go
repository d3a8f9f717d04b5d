//go:build unix

package test

import (
	"os"
	"strings"
	"testing"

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

func TestLeaveWithNoAnchorHandsOnAndKeepsTheFiles(t *testing.T) {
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
	s.startSeed()
	m.run("leave")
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
	s.publishFrom(s.web.url("tiny.gguf"))
	d := s.donor(1.1)
	s.awaitCopies(1, 1)

	s.spoil(modelBytes / 4)
	d.on.run("config", "disk", share(0.01))
	eventually(t, "it has deleted what the server has", func() bool {
		return strings.Contains(d.stderr.String(), "no other copy") && d.on.heldBytes(wire.Donor) < modelBytes/4
	})
	if spoilt := len(d.on.slices(wire.Donor)); spoilt < 4 {
		t.Errorf("it kept %d slices, although the server sends at least 4 wrong", spoilt)
	}

	s.operator.run("withdraw", model)
	s.awaitCatalog()
	s.spoil(0)
	d.on.run("leave")
}
