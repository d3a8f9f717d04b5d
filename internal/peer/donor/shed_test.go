package donor_test

import (
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestTwoDonorsSheddingAtOnceKeepOneCopy(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(2, 50)
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 2, 1)
	s.Seed.Stop()

	var shedding sync.WaitGroup
	for _, d := range donors {
		d.Store.SetLimits(1, 0)
		shedding.Go(func() {
			failures := map[wire.PeerID]int{s.Seed.ID: 9} // The tracker may still list the stopped seed, so it is ruled out as a witness.
			donor.Shed(d.Donor, t.Context(), false, failures)
		})
	}
	shedding.Wait()
	s.Await("one of them has given way", func() bool { return len(donors[0].Store.List())+len(donors[1].Store.List()) <= m.Len() })
	for i := range m.Len() {
		if hash := m.Slice(i).Hash; !donors[0].Store.Has(hash) && !donors[1].Store.Has(hash) {
			t.Errorf("both deleted slice %d", i)
		}
	}
}
