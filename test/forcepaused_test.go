//go:build unix

package test

import (
	"fmt"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAPausedDonorSavesAForcedCapButDeletesNothingBlindly(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	d := s.donor(1.1)
	s.awaitCopies(1, 1)
	s.seed.kill()
	m := d.on
	size := fmt.Sprint(modelBytes/2000, "kB")
	m.run("pause")
	m.begin("config", "disk", size, "--force").fail("last", "kestrel resume")
	if held := m.heldBytes(wire.Donor); held != modelBytes {
		t.Fatalf("it has %d bytes of %d, although it could ask nobody", held, modelBytes)
	}
	inForce := m.config().Settings["disk"]
	d.kill()
	if saved := m.config().Settings["disk"]; saved != inForce || saved == "" {
		t.Errorf("disk was %q, but %q is saved", inForce, saved)
	}

	m.donate(1.1)
	m.run("resume")
	m.begin("config", "disk", size, "--force").fail("last", "over", "--delete-last-copies")
	if held := m.heldBytes(wire.Donor); held != modelBytes {
		t.Fatalf("it has %d bytes of %d, although nobody else has any", held, modelBytes)
	}
	m.run("pause")
	forced := m.begin("config", "disk", size, "--delete-last-copies")
	forced.succeed()
	wantWords(t, forced.stderr.String(), "no other copy was proved")
	if held := m.heldBytes(wire.Donor); held > modelBytes/2 {
		t.Errorf("it still has %d bytes", held)
	}
}

func TestAForcedCapIsMetOnAStrangersProofs(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	forced, other := s.donor(1.1), s.donor(1.1)
	s.awaitCopies(2, 2)
	s.seed.kill()
	forced.on.run("config", "disk", fmt.Sprint(modelBytes/2000, "kB"), "--force")
	if held, theirs := forced.on.heldBytes(wire.Donor), other.on.heldBytes(wire.Donor); held > modelBytes/2 || theirs != modelBytes {
		t.Errorf("of %d bytes it has %d, and the other donor %d", modelBytes, held, theirs)
	}
}
