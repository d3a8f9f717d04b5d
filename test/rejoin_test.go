//go:build unix

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestJoiningAgainWithARevokedInviteSaysSo(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	invite := strings.TrimSpace(s.operator.run("invite", "bob"))
	m := newMachine(t)
	m.run("join", invite)
	s.operator.run("invite", "--revoke", "bob")
	s.awaitCatalog()
	m.begin("join", invite).fail("revoked")

	// The swarm's id still leads back to the models that are on the disk.
	returning := m.begin("join", s.invite.Root.String())
	returning.succeed()
	wantWords(t, returning.stderr.String(), "revoked")
}

func TestAFreshInviteIsSavedBesideADonorThatIsShutOut(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	revoked := strings.TrimSpace(s.operator.run("invite", "bob"))
	fresh := strings.TrimSpace(s.operator.run("invite", "bob2"))
	s.operator.run("invite", "--revoke", "bob")
	s.awaitCatalog()
	m := newMachine(t)
	donor := m.donate(1, "--join", revoked)
	m.begin("join", revoked).fail()
	m.run("join", fresh)
	donor.kill()
	m.beginChat().wantReply(s.want)
}

func TestRotateKeyDoesNotPassOffTheOperatorsOwnInvite(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.operator.run("invite", "--revoke", "public")
	rotating := s.operator.begin("rotate-key")
	rotating.succeed()
	wantWords(t, rotating.stderr.String(), "your own machines", "kestrel invite NAME")
}

func TestAMovedFolderRetiresItsKeyOnceTheTrackerHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.seed.kill()
	s.tracker.kill()
	// A change of the file's mode makes the folder look restored.
	check(t, os.Chmod(filepath.Join(s.operator.data, "operator", "catalog.json"), 0o640))
	unheard := s.operator.begin("rotate-key")
	unheard.succeed()
	wantWords(t, unheard.stderr.String(), "not retired")

	s.startTracker()
	s.startSeed()
	s.awaitCatalog()
	rotating := s.operator.begin("rotate-key")
	eventually(t, "the command waits", func() bool { return rotating.hasExited() || strings.Contains(rotating.stderr.String(), "Waiting") })
	s.tracker.kill()
	s.startTracker("--new-swarm")
	rotating.succeed()
	if c := s.catalog(); c.RetiredBefore != c.Epoch {
		t.Errorf("the keys before epoch %d are not all retired", c.Epoch)
	}
}
