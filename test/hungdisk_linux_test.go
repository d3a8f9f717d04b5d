package test

import (
	"path/filepath"
	"syscall"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node/swarmdir"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestADonorWhoseDiskHangsOverACatalogueGoesOnServing(t *testing.T) {
	t.Parallel()
	s := newSwarm(t)
	m := s.volunteer()
	m.donate(3)
	s.awaitCopies(1, 1)
	// A new catalogue has the donor read every manifest in its folder, and reading a pipe hangs.
	library := filepath.Join(swarmdir.Find(filepath.Join(m.data, wire.Donor.String()), s.invite.Root), swarmdir.Library)
	check(t, syscall.Mkfifo(filepath.Join(library, manifest.Hash{1}.String()+".manifest"), 0o600))

	s.publish(generate(t, 2))
	s.awaitCatalog()
	s.awaitCopies(1, 1)
	s.seed.kill()
	s.volunteer().beginChat().wantReply(s.want)
}
