package chatter_test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAReplacedVersionIsExportedFromItsDonors(t *testing.T) {
	t.Parallel()
	u, m := withAllButOne(t)
	s := u.swarm
	// Only a chatter can pull, and its folder has the same layout as a donor's.
	puller := newUser(t, s, node.Config{})
	puller.pull(u.model)
	puller.Close()
	donor := s.StartDonor(node.Config{DataDir: puller.cfg.DataDir, DiskBytes: 10 * m.Bytes()})
	s.Await("the tracker to name the donor", func() bool {
		found, _ := u.TrackerClient().Lookup(t.Context(), m.RefsOf([]int{m.Len() - 1}), wire.ClassExtra)
		return len(found) > 0 && slices.ContainsFunc(found[0], func(source wire.Source) bool { return source.ID == donor.Self().ID && source.Role == wire.Donor })
	})
	u.publishOther(u.model, 1)
	wantExport(t, u.Chatter, inventory.FullName(m), s.File)
}
