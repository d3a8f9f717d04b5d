//go:build unix

package test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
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
	// A copy of the catalogue's file makes the folder look restored.
	check(t, durable.WriteFile(filepath.Join(s.operator.data, "operator", "catalog.json"), s.envelope(), 0o644))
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

func TestAHostListsItsSeedBesideItsOwnTracker(t *testing.T) {
	t.Parallel()
	for _, oldIsRemoved := range []bool{false, true} {
		old, _, _ := newHost(t)
		s := &swarm{t: t, operator: newMachine(t)}
		for _, folder := range []string{"operator", "seed"} {
			check(t, os.CopyFS(filepath.Join(s.operator.data, folder), os.DirFS(filepath.Join(old.data, folder))))
		}
		first := s.catalog()
		id, err := node.Identity(filepath.Join(s.operator.data, "tracker"))
		check(t, err)
		addr, err := loopback.FreeAddr()
		check(t, err)
		s.operator.run("trackers", "--add", fmt.Sprintf("%x@%s", id[:], addr))
		if oldIsRemoved {
			s.operator.run("trackers", "--remove", fmt.Sprintf("%x", first.Trackers[0].ID[:]))
		}
		s.operator.daemon("host")
		if got := s.catalog().SeedAddrs[first.Seeds[0]]; got != publish.SeedBeside(addr) {
			t.Errorf("beside the tracker at %s, the seed is listed at %s", addr, got)
		}
	}
}

func TestDoctorTellsOfAnOldHostThatIsStillRunning(t *testing.T) {
	t.Parallel()
	operator, _, _ := newHost(t)
	examine := func() string {
		examining := operator.begin("doctor")
		examining.wait()
		return examining.stdout.String()
	}
	host := operator.daemon("host")
	if said := examine(); strings.Contains(said, "still running") {
		t.Errorf("beside a host of its own version, doctor says:\n%s", said)
	}
	host.kill()

	old, err := control.Offer(filepath.Join(operator.data, "seed"), nil, oldHost{}, nil)
	check(t, err)
	defer old.Close()
	wantWords(t, examine(), "seed is still running a different version")
}

// oldHost is a host of a version that does not name itself.
type oldHost struct{ control.Process }

func (oldHost) Status(context.Context) (control.Status, error) { return control.Status{}, nil }

// G17 promised that an upgrade keeps invites. The link of an earlier share has no secret, so it cannot also be kept private.
func TestAnUpgradeKeepsTheLinkOfAShare(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	sharer := newMachine(t)
	// Earlier versions left an open swarm, and this folder.
	oldLink := initAsEarlierVersion(t, sharer, addr).Link(addr)
	check(t, os.Mkdir(filepath.Join(sharer.data, "release"), 0o700))
	sharer.begin("share", generate(t, 1), "--address", addr, "--no-profile", "--releases", t.TempDir()).firstLine()

	joining := newMachine(t).begin("join", oldLink)
	if joining.wait() != 0 {
		wantWords(t, joining.stderr.String(), "revoked")
		err = errors.New("the link from before the upgrade is refused")
	}
	knownbug.Shows(t, "9.19-documents-contradict-each-other", err, "the link from before the upgrade is refused")
}
