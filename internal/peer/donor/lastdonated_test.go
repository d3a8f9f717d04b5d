package donor_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

func TestOtherDonorsSpareCopiesMakeWayBeforeALastDonatedOne(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	old := s.Publish("old", 50)
	donors := s.Donors(5, 200)
	awaitWhole(s, old, donors)
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	must(t, s.Folder.Withdraw("old"))
	s.Await("the donors offer its room", func() bool {
		return !slices.ContainsFunc(donors, func(d *trackertest.Node) bool { return len(d.Store.Room.Obsolete()) < old.Len() })
	})
	// Four donors are full of the same slices, and could make room for all of the new model. The first alone has the rest.
	const shared = 40
	for n, d := range donors {
		for i := range old.Len() {
			if (n == 0) == (i < shared) {
				storetest.Lose(d.Store, old.Slice(i).Hash)
			}
		}
		d.Store.Room.SetLimits(d.Store.Room.ObsoleteBytes(), 0)
	}

	awaitCopiesOrLack(s, s.Publish("new", 10), false)
	if lost := lostSlices(old, donors); lost > 0 {
		t.Errorf("%d of the retired version's slices are left only at the seed", lost)
	}
}

func TestARetiredVersionsMostPlentifulSlicesMakeWayFirst(t *testing.T) {
	t.Parallel()
	for _, trusted := range []bool{true, false} {
		t.Run(fmt.Sprint("trusted=", trusted), func(t *testing.T) {
			t.Parallel()
			s := trackertest.New(t, 1)
			must(t, s.Folder.TrustEveryone(trusted))
			old := s.Publish("old", 20)
			donors := s.Donors(3, 50)
			awaitWhole(s, old, donors)
			s.AwaitRest(s.Trackers[0], len(donors), 1)
			must(t, s.Folder.Withdraw("old"))
			s.Await("the donors offer its room", func() bool {
				return !slices.ContainsFunc(donors, func(d *trackertest.Node) bool { return len(d.Store.Room.Obsolete()) < old.Len() })
			})
			const plentiful = 16
			for i := range old.Len() - plentiful {
				storetest.Lose(donors[2].Store, old.Slice(i).Hash)
			}

			d, files := twin(t, donors[0], donor.Config{})
			for i := old.Len() - plentiful; i < old.Len(); i++ {
				// A slice's highest holder gives it up last. Room is needed a little at a time, as it is for orders.
				if ranked(old.Slice(i), donors)[0] != donors[0] {
					files.Room.SetLimits(files.Room.ObsoleteBytes()-1, 0)
					donor.MakeWay(d, t.Context())
				}
			}
			for i := range old.Len() - plentiful {
				if !files.Has(old.Slice(i).Hash) {
					t.Errorf("slice %d is down to one copy, while others have three", i)
				}
			}
			if d.ExcessBytes() > 0 {
				t.Error("it has made too little room")
			}
		})
	}
}
