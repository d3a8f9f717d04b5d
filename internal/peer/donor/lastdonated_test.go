package donor_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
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
	var err error
	if lost := lostSlices(old, donors); lost > 0 {
		err = fmt.Errorf("%d of the retired version's slices are left only at the seed", lost)
	}
	knownbug.Shows(t, "last-donated-copies-go-before-spare-ones", err, "of the retired version's slices are left only at the seed")
}
