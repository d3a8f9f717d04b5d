package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Too few slices are left for the slow fetches to be overtaken many times, and a web server reports no load.
func TestAWebModelsLastSlicesDoNotWaitInTurnForASlowDonor(t *testing.T) {
	for name, finished := range map[string]int{"it stalls": 0, "it trickles": 1} {
		w := newWorld(t, 1)
		slow := w.donors(1, 100, dialable)[0]
		vitals := slow.Vitals
		vitals.UpBytesPerS = 1e9 // With that, it is given the whole window.
		w.Report(slow, &wire.Report{Vitals: vitals}, w.now)
		w.publishOnWeb(2 * fewPlaces)
		w.obey(w.plan()[:4]) // A quick start widens the window for a while.
		w.pass(0)
		held := slices.DeleteFunc(w.plan(), func(o placement.Order) bool { return !o.FromSeed })
		if len(slow.Tasks()) <= fewPlaces+1 {
			t.Fatalf("%s: the slow donor holds only %d first copies", name, len(slow.Tasks()))
		}
		w.donors(3, 100, dialable)
		run := func(d time.Duration) {
			for range d / time.Second {
				w.obey(slices.DeleteFunc(w.ordersWithin(time.Second, 0), func(o placement.Order) bool { return o.Donor == slow }))
			}
		}
		run(index.Patience - 10*time.Second)
		w.obey(held[:finished])
		run(30 * time.Second)
		if status := w.status(0); status.MinCopies == 0 {
			t.Errorf("%s: the slices with 0, 1, 2... copies are %v", name, status.ByCopies)
		}
	}
}

func TestASlowWebServerGetsOnlyOneNeedlessOrderAMinute(t *testing.T) {
	const minutes, count = 10, 30
	w := newWorld(t, 1)
	w.planner.Policy = placement.Policy{Headroom: 1, Ample: 1}
	w.donors(40, 100, dialable)
	w.publishOnWeb(count)
	var queue []placement.Order
	ordered := 0
	for range count {
		orders := w.ordersWithin(minutes*time.Minute/count, 0)
		ordered += len(orders)
		queue = append(queue, orders...)
		sent := queue[0].Slice
		queue = slices.DeleteFunc(queue, func(o placement.Order) bool {
			if o.Slice == sent { // A second donor gets the slice from the first.
				w.obey([]placement.Order{o})
			}
			return o.Slice == sent
		})
	}
	if ordered > count+minutes {
		t.Errorf("%d copies of %d slices were ordered in %d minutes", ordered, count, minutes)
	}
}
