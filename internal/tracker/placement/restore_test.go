package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOnlyOrderedRepairsOfSlicesWithNoCopyAreVouchedFor(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(3, 100, wire.ReachDialable)
	m := w.publish(10)
	want := func(when string, wanted ...wire.Restoration) {
		t.Helper()
		if got := placement.Restorations(w.Index); !slices.Equal(got, wanted) {
			t.Errorf("%s, the seed is told of %v, want %v", when, got, wanted)
		}
	}
	orders := w.plan()
	want("for a new model")
	w.obey(orders)
	w.settle()

	w.tell(donors[0], wire.News{Model: m.Name, Dropped: []uint32{1}})
	for _, p := range donors {
		w.tell(p, wire.News{Model: m.Name, Dropped: []uint32{2}})
	}
	w.pass(time.Second)
	orders = w.plan()
	i := slices.IndexFunc(orders, func(o placement.Order) bool { return o.Slice.Ref().Index == 2 })
	want("after losses", wire.Restoration{Donor: orders[i].Donor.ID, Ref: orders[i].Slice.Ref()})
	w.obey(orders)
	w.settle()

	for _, p := range donors {
		w.tell(p, wire.News{Model: m.Name, Dropped: []uint32{3}})
	}
	w.tell(donors[0], wire.News{Model: m.Name, Taken: []uint32{3}})
	want("on a donor's own word")
}
