//go:build unix

package test

import (
	"encoding/hex"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestADonorThatIsRevokedBesideAnEarlierBuildIsBannedToo(t *testing.T) {
	t.Parallel()
	earlier := filepath.Join(t.TempDir(), "kestrel")
	if out, err := exec.Command("../scripts/build-commit.sh", "82c33128", earlier).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	s := newReadySwarm(t)
	alone, beside, away, unasked := s.donor(4), s.donor(4), s.donor(4), s.donor(4)
	s.awaitCopies(4, 3)
	s.operator.run("enrol", "--present")
	revoke := func(donor *daemon) *process {
		return s.operator.begin("invite", "--revoke", hex.EncodeToString(donor.ID[:8]))
	}
	revoke(alone).succeed()

	away.stop()
	unasked.stop()
	old := s.volunteer()
	old.program = earlier
	old.donate(4)
	s.await("the earlier build is here, and two donors are away", func(status wire.Status) bool {
		return status.Donors == 1 && slices.ContainsFunc(status.Versions, func(v wire.VersionCount) bool { return v.Protocol == 10 })
	})
	// 82c33128 kept no record of the ids that it enrolled.
	record := filepath.Join(s.operator.data, "operator", "donors.json")
	check(t, os.Rename(record, record+".away"))
	revoke(beside).succeed()
	revoke(away).fail("kestrel ban ID")
	s.tracker.stop()
	if revoke(unasked).fail("no tracker answers"); s.catalog().RevokesDonor(unasked.ID) {
		t.Error("the donor is revoked, so no tracker will give its id")
	}
	check(t, os.Rename(record+".away", record))
	revoke(unasked).succeed()
	if c := s.catalog(); !slices.Equal(c.BannedPeers, []wire.PeerID{beside.ID, unasked.ID}) || !c.RevokesDonor(away.ID) {
		t.Errorf("%v are banned, and %v revoked", c.BannedPeers, c.RevokedDonors)
	}
}
