//go:build unix

package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func folderOf(t *testing.T, m *machine) *publish.Folder {
	folder, err := publish.Open(filepath.Join(m.data, "operator"))
	check(t, err)
	return folder
}

func TestTheRemedyForAStolenFolderReplacesEveryKeyAfterAKilledMove(t *testing.T) {
	t.Parallel()
	operator := newMachine(t)
	tracker := mustParseInvite(t, operator.run("init", "localhost:1")).Trackers[0].ID
	seedKey := filepath.Join(operator.data, "seed", node.KeyFile)
	formerKey, err := os.ReadFile(seedKey)
	check(t, err)
	operator.run("trackers", "--add", fmt.Sprintf("%x@localhost:1", tracker[:]))
	// This is what the command leaves if it is killed just after it has signed.
	check(t, os.Rename(seedKey, filepath.Join(operator.data, "seed", "identity.next")))
	check(t, os.WriteFile(seedKey, formerKey, 0o600))
	loot, err := folderOf(t, operator).Catalog()
	check(t, err)

	operator.run("rotate-key", "--stolen-folder", "--force")
	c, err := folderOf(t, operator).Catalog()
	check(t, err)
	if slices.ContainsFunc([]wire.PeerID{wire.PeerID(loot.Key), loot.Seeds[0], tracker}, c.IsOperator) {
		t.Errorf("a stolen key still works: %+v", c)
	}
}

func TestARevocationThatWouldShutNobodyOutIsRefused(t *testing.T) {
	t.Parallel()
	operator := newMachine(t)
	// The public invite of such a folder has no ticket, as in a swarm that 9144a3cb made.
	folder, err := publish.Init(filepath.Join(operator.data, "operator"), nil, nil)
	check(t, err)
	_, err = folder.NamedInvite("mallory")
	check(t, err)
	operator.begin("invite", "--revoke", "mallory").fail("--revoke public", "--leave-open")
	operator.run("invite", "--revoke", "public")
	operator.run("invite", "--revoke", "mallory")
}

func TestAReleaseDoesNotWaitInAFolderThatIsBehind(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.operator.run("publish", generate(t, 2), "--name", model, "--no-profile", "--staged")
	restored := newMachine(t)
	check(t, os.CopyFS(filepath.Join(restored.data, "operator"), os.DirFS(filepath.Join(s.operator.data, "operator"))))
	s.operator.run("release", model)
	restored.begin("release", model, "--when-ready").fail("catch-up")
}

func TestAWaitingReleaseUndoesNoLaterChangeOfItsModel(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.operator.run("publish", generate(t, 2), "--name", model, "--no-profile", "--staged")
	for _, change := range [][]string{{"publish", generate(t, 3), "--name", model, "--no-profile"}, {"withdraw", model}} {
		waiting := s.operator.begin("release", model, "--when-ready")
		eventually(t, "the release waits", func() bool { return strings.Contains(waiting.stderr.String(), "Waiting") })
		s.operator.run(change...)
		waiting.fail("nothing was released")
	}
}

func TestRootsHostLeavesNothingThatTheFoldersOwnerCannotUse(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a folder away")
	}
	const owner = 12345
	operator, _, _ := newHost(t)
	check(t, os.RemoveAll(filepath.Join(operator.data, "seed")))
	check(t, exec.Command("chown", "-R", fmt.Sprint(owner), operator.data).Run())
	operator.daemon("host").kill()
	for _, name := range []string{"seed", "seed/identity.key", "seed/library", "tracker/library"} {
		info, err := os.Stat(filepath.Join(operator.data, name))
		check(t, err)
		if info.Sys().(*syscall.Stat_t).Uid != owner {
			t.Errorf("%s is root's", name)
		}
	}
}

// To the server, any start looks just like a rollback to a snapshot, and so does its very first.
func TestARestartedServerDoesNotTakeItsOwnWord(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	wantDoubt := func(when string) {
		s.await("the seed is there", func(status wire.Status) bool {
			return slices.ContainsFunc(status.Peers, func(c wire.Census) bool { return c.Role == wire.Seed.String() })
		})
		if s.insider(node.Config{}).TrackerClient().Freshen(t.Context()) {
			t.Errorf("%s, the catalogue is confirmed, although the server has heard from nobody", when)
		}
	}
	wantDoubt("at the first start")
	s.seed.kill()
	s.tracker.kill()
	s.startTracker()
	s.startSeed()
	wantDoubt("after a restart")
}

func TestAnOperatorsCommandActsOnNoSwarmButTheOneThatIsNamed(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	other := mustParseInvite(t, newMachine(t).run("init", "localhost:1")).String()
	for _, command := range [][]string{{"withdraw", model}, {"invite"}, {"invite", "--revoke", "public"}} {
		s.operator.begin(append(command, "--join", other)...).fail("--data")
	}
	s.operator.run("withdraw", model, "--join", s.invite.String())
}

func TestChangesOfAccessPrintTheirResultsAsJSON(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.operator.run("enrol", "alice")
	for _, command := range [][]string{{"enrol", "--remove", "alice"}, {"enrol", "--everyone"}, {"invite", "--revoke", "alice"}} {
		var result map[string]any
		if s.operator.query(&result, command...); len(result) == 0 {
			t.Errorf("%v has printed no result", command)
		}
	}
}
