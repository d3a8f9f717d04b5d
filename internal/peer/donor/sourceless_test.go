package donor_test

import (
	"context"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A stuckFetcher gets nothing, and passes on the class of each fetch.
type stuckFetcher chan wire.Class

func (f stuckFetcher) Fetch(ctx context.Context, class wire.Class, _ ...manifest.Ref) error {
	f <- class
	<-ctx.Done()
	return ctx.Err()
}

// withSourcelessModel returns a donor that has room for just one more model, which nobody can send.
func withSourcelessModel(t *testing.T) (*trackertest.Swarm, *manifest.Manifest, *donor.Donor, stuckFetcher) {
	s, first, donors := untrusted(t, 1)
	n := donors[0]
	n.Donor.Halt("it is to fetch none of the new model")
	m := s.Publish("new", 5)
	s.Await("it has the manifest", func() bool { return len(n.Metadata.Models()) == 2 })
	s.Seed.Stop()
	fetcher := make(stuckFetcher, 2*m.Len())
	d, files := twin(t, n, donor.Config{Fetcher: fetcher})
	files.Room.SetLimits(first.Bytes()+m.Bytes(), 0)
	return s, m, d, fetcher
}

func order(t *testing.T, d *donor.Donor, class wire.Class, refs ...manifest.Ref) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	orders := new(wire.Orders)
	for _, ref := range refs {
		orders.Fetch = append(orders.Fetch, wire.Assignment{Ref: ref, Class: class})
	}
	donor.Obey(d, t.Context(), orders, &running)
}

func TestAFullDonorGivesUpOrdersThatHaveNoSource(t *testing.T) {
	t.Parallel()
	s, m, d, _ := withSourcelessModel(t)
	var all []manifest.Ref
	for i := range m.Len() {
		all = append(all, m.Ref(i))
	}
	order(t, d, wire.ClassExtra, all...)
	s.Await("it has given them up", func() bool { return d.Stats().Orders == 0 })
}

func TestAnExtraCopyThatIsOrderedAgainIsFetchedAsARepair(t *testing.T) {
	t.Parallel()
	s, m, d, fetches := withSourcelessModel(t)
	for _, class := range []wire.Class{wire.ClassExtra, wire.ClassRepair} {
		order(t, d, class, m.Ref(1))
		s.Await("it fetches the slice", func() bool { return len(fetches) > 0 })
		if got := <-fetches; got != class {
			t.Errorf("it fetches in class %v, want %v", got, class)
		}
	}
}

func TestAMirrorOffersRepairsTheRoomThatItCannotFill(t *testing.T) {
	t.Parallel()
	s, m, d, fetches := withSourcelessModel(t)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { donor.NewMirror(d, donor.Mirrored{Names: []string{"new"}}).Run(t.Context()) })
	s.Await("it has kept the room, and then offers it to promised copies alone", func() bool {
		space := donor.OfferedSpace(d)
		return len(fetches) > 0 && space.LimitBytes-space.UsedBytes == m.Bytes() && space.ObsoleteBytes == m.Bytes()
	})
}
