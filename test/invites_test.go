//go:build unix

package test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/network/loopback"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// initAsEarlierVersion makes a swarm whose public invite has no ticket, as kestrel init did up to 9144a3cb.
func initAsEarlierVersion(t *testing.T, m *machine, addr string) catalog.Invite {
	dir := datadir.Dir(m.data)
	tracker, err := node.Identity(dir.Node(wire.Tracker))
	check(t, err)
	seed, err := node.Identity(dir.Node(wire.Seed))
	check(t, err)
	folder, err := publish.Init(dir.Operator(), []wire.Peer{{ID: tracker, Addrs: []string{addr}}}, []wire.PeerID{seed}, publish.SeedBeside(addr))
	check(t, err)
	invite, err := folder.Invite()
	check(t, err)
	return invite
}

func TestARevokedInviteDoesNotWorkWithoutItsTicket(t *testing.T) {
	t.Parallel()
	operator, _, newcomerChats := newHost(t)
	operator.daemon("host", "--new-swarm")
	bob := mustParseInvite(t, operator.run("invite", "bob"))
	operator.run("invite", "--revoke", "bob")
	for _, ticket := range []catalog.Signer{{}, catalog.NewSigner()} {
		bob.Ticket = ticket
		newMachine(t).begin("status", "--join", bob.String()).fail("revoked")
	}
	newcomerChats()
}

func TestThePublicInviteDisplacesNoNamedOne(t *testing.T) {
	t.Parallel()
	operator, _, _ := newHost(t)
	operator.daemon("host", "--new-swarm")
	public := strings.TrimSpace(operator.run("invite"))
	bob := newMachine(t)
	for _, invite := range []string{public, strings.TrimSpace(operator.run("invite", "bob")), public} {
		bob.run("join", invite)
	}
	operator.run("invite", "--revoke", "public")
	bob.run("status")
}

func TestADonorThatSavedNoInviteCanLeave(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	leaver := newMachine(t)
	donating := leaver.daemon("donate", "--disk", "1GB", "--join", s.invite.String())
	for range 3 {
		s.volunteer().donate(2)
	}
	eventually(t, "the donor has slices", func() bool { return len(leaver.slices(wire.Donor)) > 0 })
	donating.kill()
	leaver.run("leave")
}

func TestShareGivesTheChecksumOfTheProgramThatItsPageOffers(t *testing.T) {
	t.Parallel()
	addr, err := loopback.FreeAddr()
	check(t, err)
	sharing := newMachine(t).begin("share", generate(t, 1), "--address", addr, "--no-profile")
	link := strings.TrimSpace(sharing.firstLine())
	var told []string
	eventually(t, "share prints a checksum", func() bool {
		told = regexp.MustCompile(`(?m)^([0-9a-f]{64})  (kestrel-\S+)$`).FindStringSubmatch(sharing.stderr.String())
		return told != nil
	})
	response, err := http.Get(link + "download/" + told[2])
	check(t, err)
	defer response.Body.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, response.Body)
	check(t, err)
	if got := fmt.Sprintf("%x", hash.Sum(nil)); got != told[1] {
		t.Errorf("the download's checksum is %s, but share said %s", got, told[1])
	}
}

func TestAPublisherReleasesFromItsOwnMachine(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	s.seed.kill()
	s.seed = s.operator.daemon("seed") // A publisher dials the seed at its listed address.
	alice := newMachine(t)
	alice.run("join", strings.TrimSpace(s.operator.run("invite", "alice", "--publishes", "alice-*")))
	first, second := generate(t, 2), generate(t, 3)
	alice.begin("publish", first, "--name", "alice-1").fail("kestrel donate")
	alice.donate(1)
	alice.begin("publish", first, "--name", model).fail("may not publish", "alice-*")
	alice.begin("withdraw", model).fail("may not publish")
	s.volunteer().begin("publish", first, "--name", "alice-1").fail("may not publish")
	wantChat := func(file string) {
		t.Helper()
		s.volunteer().begin("run", "--max-tokens", strconv.Itoa(tokens), "alice-1", prompt).wantReply(reference(t, file, prompt, tokens))
	}

	alice.run("publish", first, "--name", "alice-1")
	wantChat(first)
	alice.run("publish", second, "--name", "alice-1", "--staged")
	s.awaitCatalog()
	wantChat(first)
	alice.run("release", "alice-1")
	s.awaitCatalog()
	wantChat(second)
	if log := s.seed.stderr.String(); strings.Contains(log, "level=ERROR") {
		t.Errorf("the seed has logged an error:\n%s", log)
	}
	wantWords(t, s.operator.run("invite", "--list"), "publishes alice-*")

	saved := filepath.Join(s.operator.data, "operator", "catalog.json")
	check(t, durable.WriteFile(saved, s.envelope(), 0o644)) // The folder now looks restored.
	alice.begin("withdraw", "alice-1").fail("has been restored")
	s.operator.run("invite", "alice", "--publishes", "alice-*")
	alice.run("withdraw", "alice-1")
	s.operator.run("invite", "alice", "--publishes", "")
	alice.begin("publish", first, "--name", "alice-1").fail("may not publish")
	if c := s.catalog(); len(c.All()) != 1 {
		t.Errorf("the catalogue lists %v", c.All())
	}
}

func TestAPublisherWhoseMachineUploadsNothingReplacesNothing(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	alice := newMachine(t)
	alice.run("join", strings.TrimSpace(s.operator.run("invite", "alice", "--publishes", model)))
	alice.beginChat("--private").wantReply(s.want)
	alice.donate(1)
	was := s.catalog().Stamp()
	alice.begin("publish", generate(t, 2), "--name", model, "--no-profile").fail("private chat")
	if s.catalog().Stamp() != was {
		t.Error("the catalogue has changed")
	}
}

func TestAPublisherAsksTheTrackersThatHerMachineKnows(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	alice, second := newMachine(t), newMachine(t)
	alice.run("join", s.invite.String())
	addr, err := loopback.FreeAddr()
	check(t, err)
	tracker := second.daemon("tracker", "--join", s.invite.String(), "--listen", addr)
	s.operator.run("trackers", "--add", fmt.Sprintf("%x@%s", tracker.ID[:], addr))
	eventually(t, "both know of the second tracker", func() bool {
		alice.run("list")
		return s.heard(alice, wire.Chatter).IsOperator(tracker.ID) && s.heard(second, wire.Tracker).IsOperator(tracker.ID)
	})
	s.tracker.kill()
	alice.begin("withdraw", model).fail("may not publish") // Only a tracker can have told her that.
}
