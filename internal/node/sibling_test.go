package node_test

import (
	"bytes"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
)

func TestADonorWritesItsChattersLibraryOnlyWhileThatIsStopped(t *testing.T) {
	r := newReplacement(t)
	cfg := node.Config{DataDir: t.TempDir(), SiblingDir: t.TempDir(), DiskBytes: 1 << 20}
	root := r.Tracker.Metadata().Catalog().Root
	chatter := r.StartChatter(node.Config{DataDir: cfg.SiblingDir})
	r.offer(chatter, r.Operator)
	r.check(chatter.Close())
	before := node.SavedCatalog(cfg.SiblingDir, root)

	running, err := node.Lock(cfg.SiblingDir)
	r.check(err)
	donor := r.StartDonor(cfg)
	r.check(r.Operator.TrustEveryone(true))
	r.offer(donor, r.Operator)
	r.Await("the donor to get the manifest", func() bool { return len(donor.Metadata().Models()) > 0 })
	r.check(donor.Close())
	if !bytes.Equal(node.SavedCatalog(cfg.SiblingDir, root), before) {
		t.Error("the donor has written in a folder that is in use")
	}

	r.check(running.Close())
	donor = r.StartDonor(cfg)
	r.Await("the stopped chatter to get the news", func() bool {
		return bytes.Equal(node.SavedCatalog(cfg.SiblingDir, root), donor.Metadata().Envelope())
	})
}
