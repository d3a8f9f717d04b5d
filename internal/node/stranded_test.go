package node_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
)

func TestALeaverHandsOnWhatTheOtherHoldersHaveOnlyImported(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	if err := s.Operator.TrustEveryone(true); err != nil {
		t.Fatal(err)
	}
	leaver := s.StartDonor(node.Config{DiskBytes: 10 * s.Model.Bytes()})
	s.Await("the leaver to fill", func() bool {
		return len(leaver.Store().List()) == s.Model.Len() && leaver.Metadata().Catalog().Evicts()
	})
	importers := placement.DefaultPolicy().Headroom // Beyond that, ordinary spare copies are made only slowly.
	for range importers {
		startImporter(t, s, nil)
	}
	s.Await("the imports to count", func() bool { return int(slices.Min(s.Tracker.Tracker().Copies(s.Model.ID()))) > importers })
	s.Seed.Close()
	heir := s.StartDonor(node.Config{DiskBytes: 10 * s.Model.Bytes()})
	s.Await("the heir's trial", func() bool { return len(heir.Store().List()) > 0 })

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	err := leaver.Leave(ctx, time.Minute, donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	if kept, inherited := len(leaver.Store().List()), len(heir.Store().List()); err != nil || kept > 0 || inherited < s.Model.Len() {
		t.Errorf("of %d slices, the leaver has kept %d, and the heir has %d: %v", s.Model.Len(), kept, inherited, err)
	}
}
