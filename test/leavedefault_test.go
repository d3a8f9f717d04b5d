//go:build unix

package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These tests repeat, in a swarm that trusts nobody, the tests of leaving that trust everyone. The seed is the anchor.

func TestByDefaultLeaveHandsOnInEachSwarmAndGivesTheDiskBack(t *testing.T) {
	t.Parallel()
	for name, move := range map[string]func(*swarm, *machine){
		"in its only swarm":     func(*swarm, *machine) {},
		"after joining another": func(s *swarm, m *machine) { newSwarmOf(s.t, generate(s.t, 2)).join(m) },
		"in two that list a slice": func(s *swarm, m *machine) {
			second := newSwarmOf(s.t, s.file, "--new-swarm")
			second.join(m).donate(1.1)
			second.await("the donor has reported", func(status wire.Status) bool { return status.Followers == 1 })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newReadySwarm(t)
			leaver := s.donor(1.1)
			s.awaitCopies(1, 1)
			s.seed.kill()
			leaver.kill()
			m := leaver.on
			move(s, m)
			m.begin("leave", "--patience", "3s").fail("no other copy", "--force")
			if held := m.heldBytes(wire.Donor); held != modelBytes {
				t.Fatalf("it kept %d bytes of the only copy", held)
			}

			s.donor(1.1)
			s.await("the heir has come", func(status wire.Status) bool { return status.Followers == 1 })
			s.startSeed()
			m.run("leave")
			s.seed.kill()
			if _, err := os.Stat(filepath.Join(m.data, "donor")); err == nil {
				t.Error("the donor's folder is still there")
			}
			s.volunteer().beginChat().wantReply(s.want)
		})
	}
}

func TestByDefaultLeaveKeepsWhatItCannotReadAndWhatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	leaver := s.donor(1.1)
	s.awaitCopies(1, 1)
	s.seed.kill()
	leaver.kill()
	m := leaver.on

	// A link to itself cannot be read even by root.
	path := m.slices(wire.Donor)[0].Path
	aside := filepath.Join(filepath.Dir(path), "aside")
	check(t, os.Rename(path, aside))
	check(t, os.Symlink(filepath.Base(path), path))
	heir := s.donor(1.1)
	m.begin("leave", "--patience", "3s").fail("could not be read", "--force")

	check(t, os.Remove(path))
	check(t, os.Link(aside, path))
	s.startSeed()
	m.run("leave")
	if held := heir.on.heldBytes(wire.Donor); held != modelBytes {
		t.Errorf("%d of %d bytes were handed on", held, modelBytes)
	}
	_, err := os.Stat(aside)
	check(t, err)
}

func TestByDefaultLeaveDeletesARetiredVersionOnlyWhileTheSeedHasIt(t *testing.T) {
	t.Parallel()
	for how, retire := range map[string]func(*swarm){
		"withdrawn": func(s *swarm) { s.operator.run("withdraw", model) },
		"replaced":  func(s *swarm) { s.operator.run("publish", generate(s.t, 2), "--name", model) },
	} {
		t.Run(how, func(t *testing.T) {
			t.Parallel()
			s := newReadySwarm(t)
			first, last := s.donor(1.1).on, s.donor(1.1).on
			s.awaitCopies(2, 2)
			last.run("config", "no-idle-fetch", "true") // It takes nothing of a new version, which would need the old one's room.
			retire(s)
			s.awaitCatalog()
			first.run("leave")

			s.deleteFile()
			leave := last.begin("leave", "--patience", "5s")
			leave.fail("no other copy", "--force")
			wantWords(t, leave.stderr.String(), "has "+how)
			if held := last.heldBytes(wire.Donor); held != modelBytes {
				t.Errorf("it kept %d bytes of the only copy", held)
			}
		})
	}
}

func TestByDefaultDonorsThatShrinkAtOnceKeepAModelBetweenThem(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	a, b := s.donor(1.1), s.donor(1.1)
	s.awaitCopies(2, 2)
	all := distinct(a)
	for _, p := range []*process{a.on.begin("config", "disk", share(0.8)), b.on.begin("config", "disk", share(0.8))} {
		p.succeed()
	}
	eventually(t, "both are within their caps", func() bool { return a.on.config().ExcessBytes+b.on.config().ExcessBytes == 0 })
	if left := distinct(a, b); left != all {
		t.Errorf("%d of %d slices are left on the donors", left, all)
	}
}
