//go:build unix

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAVouchedDonorsOwnKeyIsNoInvite(t *testing.T) {
	t.Parallel()
	s := newReadySwarm(t)
	bob := newMachine(t)
	bob.run("join", strings.TrimSpace(s.operator.run("invite", "bob")))
	bob.donate(2)
	s.awaitCopies(1, 1)
	if status := s.operator.run("status"); strings.Contains(status, "--present") {
		t.Errorf("with half of the room free, status suggests trusting whoever is there:\n%s", status)
	}
	s.operator.run("enrol", "--present", "--all")
	s.await("the donor counts", func(status wire.Status) bool { return status.Enrols && status.Donors == 1 })
	s.operator.run("invite", "--revoke", "public")
	revoke := s.operator.begin("invite", "--revoke", "bob")
	revoke.succeed()
	if said := revoke.stderr.String(); strings.Contains(said, "lost") || !strings.Contains(said, "--present") {
		t.Errorf("the donor's key is taken for an invite's: %s", said)
	}

	key, err := os.ReadFile(filepath.Join(datadir.Dir(bob.data).Node(wire.Donor), node.KeyFile))
	check(t, err)
	homemade := s.invite
	homemade.Ticket, err = catalog.ParseSigner(key)
	check(t, err)
	newMachine(t).beginChat("--join", homemade.String()).fail("revoked")
}
