//go:build unix

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAShareThatStartsPausedKeepsTheSeedsPort(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	sharer := newMachine(t)
	share := func(args ...string) catalog.Invite {
		sharing := sharer.begin(append([]string{"share", "--releases", t.TempDir()}, args...)...)
		defer sharing.kill()
		return mustParseInvite(t, sharing.firstLine())
	}
	seed := share(generate(t, 1), "--address", addr, "--no-profile").Seeds[0].ID
	const granted = "127.0.0.1:9" // A router has granted the seed another port than the one after the tracker's.
	folder, err := publish.Open(filepath.Join(sharer.data, "operator"))
	check(t, err)
	check(t, folder.ListSeed(seed, wire.PeerID{}, granted))
	sharer.run("pause")
	if listed := share().Seeds[0].Addrs[0]; listed != granted {
		t.Errorf("the seed is listed at %s", listed)
	}
}

func TestALinkRunsAModelThatIsNewToTheMachineWhileNoTrackerAnswers(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	s.seed.kill()
	s.seed = s.operator.daemon("seed") // It listens at the address that is in the invite.
	m := s.volunteer()
	m.run("list")
	s.operator.run("publish", s.file, "--name", "newer", "--no-profile")
	s.awaitCatalog()
	s.tracker.kill()
	m.begin("run", "--max-tokens", fmt.Sprint(tokens), s.invite.String(), "newer", prompt).wantReply(s.want)
}

// Promise 3.
func TestALinkThatCannotBeSavedStillRunsWhatIsOnTheDisk(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	first := strings.TrimSpace(s.operator.run("invite", "first"))
	m := newMachine(t)
	m.run("join", first)
	m.run("pull", "--all", model)
	run := func(link string, flags ...string) *process {
		return m.begin(append([]string{"run", "--max-tokens", fmt.Sprint(tokens), link, model, prompt}, flags...)...)
	}
	s.operator.run("invite", "--revoke", "first")
	second := strings.TrimSpace(s.operator.run("invite", "second"))
	m.run("join", s.invite.String())
	s.operator.run("invite", "--revoke", "public")
	third := strings.TrimSpace(s.operator.run("invite", "third"))
	run(first).wantReply(s.want)
	run(third, "--offline").wantReply(s.want)
	if saved, _ := os.ReadFile(filepath.Join(m.data, "invite")); strings.TrimSpace(string(saved)) != s.invite.String() {
		t.Errorf("the saved invite is now %s", saved)
	}
	run(second).wantReply(s.want)
}

func mustParseInvite(t *testing.T, text string) catalog.Invite {
	invite, err := catalog.ParseInvite(text)
	check(t, err)
	return invite
}
