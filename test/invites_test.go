//go:build unix

package test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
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
