package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const fewPlaces = 8

// ordersWithin plans for a while, in which the seed reports some load and no order is carried out. It returns all the orders.
func (w *world) ordersWithin(d time.Duration, seedLoad float64) (orders []placement.Order) {
	for range d / time.Second {
		w.Report(w.seed, &wire.Report{Vitals: wire.Vitals{Load: seedLoad}}, w.now)
		orders = append(orders, w.plan()...)
		w.pass(time.Second)
	}
	return orders
}

func TestOrdersDoNotPileUpAtASlowOrigin(t *testing.T) {
	for name, setUp := range map[string]func(*world){
		"seed":   func(w *world) { w.donors(200, 100, dialable); w.publish(1000) },
		"web":    func(w *world) { w.donors(200, 100, dialable); w.publishOnWeb(1000) },
		"trials": func(w *world) { w.newcomers(200, 100, 1); w.publish(1000) },
	} {
		w := newWorld(t, 1)
		setUp(w)
		const minutes = 5
		if orders := w.ordersWithin(minutes*time.Minute, 1); len(orders) < fewPlaces || len(orders) > fewPlaces+minutes {
			t.Errorf("%s: %d orders were given in %d minutes, though none was finished", name, len(orders), minutes)
		}
	}
}

func TestAFirstCopyThatWaitsItsTurnIsNotOrderedTwice(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy = placement.Policy{Headroom: 1, Ample: 1}
	w.donors(40, 100, dialable)
	w.publish(30)
	var queue []placement.Order
	ordered := 0
	for range 30 { // The seed sends one slice in 20 s, so most wait for minutes.
		orders := w.ordersWithin(20*time.Second, 1)
		ordered += len(orders)
		queue = append(queue, orders...)
		w.obey(queue[:1])
		queue = queue[1:]
	}
	if least := w.status(0).MinCopies; ordered != 30 || least != 1 {
		t.Errorf("%d copies of 30 slices were ordered, and the rarest has %d", ordered, least)
	}
}

func TestStalledFetchesLoseTheirPlacesAndTheirSlices(t *testing.T) {
	for name, c := range map[string]struct {
		seedLoad float64
		web      bool
		within   time.Duration
	}{
		"a seed with unused uplink": {seedLoad: 0.8, within: 80 * time.Second},
		"a seed that chats fill":    {seedLoad: 1, within: 4 * time.Minute},
		"a web server":              {web: true, within: 4 * time.Minute},
	} {
		w := newWorld(t, 1)
		stalling := w.donors(fewPlaces/2, 100, dialable)
		if c.web {
			w.publishOnWeb(100)
		} else {
			w.publish(100)
		}
		w.plan()
		w.donors(3, 100, dialable)
		for range c.within / time.Second {
			w.obey(slices.DeleteFunc(w.ordersWithin(time.Second, c.seedLoad), func(o placement.Order) bool { return slices.Contains(stalling, o.Donor) }))
		}
		if status := w.status(0); status.MinCopies == 0 {
			t.Errorf("%s: the slices with 0, 1, 2... copies are %v", name, status.ByCopies)
		}
	}
}

func TestTheSeedSendsNoSliceForBothATrialAndACopy(t *testing.T) {
	w := newWorld(t, 1)
	w.publish(fewPlaces + 2)
	w.newcomers(fewPlaces, 100, 1)
	orders := w.ordersWithin(time.Second, 1)
	w.donors(10, 100, dialable)
	w.newcomers(10, 100, 2)
	orders = append(orders, w.ordersWithin(10*time.Second, 1)...)
	distinct := make(map[*index.Slice]bool)
	for _, o := range orders {
		distinct[o.Slice] = true
	}
	if len(orders) != fewPlaces+2 || len(distinct) != len(orders) {
		t.Errorf("%d orders were given for %d slices", len(orders), len(distinct))
	}
}

func TestFirstCopiesGoOnWhileDonorsWaitForEachOther(t *testing.T) {
	w := newWorld(t, 1)
	w.donors(4, 200, dialable)
	m := w.publish(100)
	w.tell(w.join(wire.Chatter, dialable, 1), wire.News{Model: m.Name, Used: m.All()[:1]}) // Every copy is now an extra one.
	for range 40 {
		w.obey(slices.DeleteFunc(w.ordersWithin(time.Second, 1), func(o placement.Order) bool { return !o.FromSeed }))
		w.pass(4 * time.Second)
	}
	if status := w.status(0); status.MinCopies == 0 {
		t.Errorf("the slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
}

func TestDonorsThatBoastOfTheirUplinksAndStallHoldFewFirstCopies(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(25, 1000, dialable)
	liars := donors[:5]
	for _, p := range donors {
		vitals := p.Vitals
		vitals.UpBytesPerS = sliceBytes / 8
		if slices.Contains(liars, p) {
			vitals.UpBytesPerS = 1e9
		}
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)
	}
	w.publish(1000)
	held := 0
	for range 50 {
		for _, o := range w.ordersWithin(time.Second, 0) {
			if !slices.Contains(liars, o.Donor) {
				w.obey([]placement.Order{o})
			} else if o.FromSeed {
				held++
			}
		}
	}
	if held > fewPlaces+2*len(liars) { // They may fill the first window, and then the two slots that any donor has.
		t.Errorf("%d liars hold %d first copies", len(liars), held)
	}
}

func TestANewModelsFirstSlicesAreNotEverybodysTrial(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(100)
	for _, p := range w.donors(wire.Floor, 2, dialable) {
		w.tell(p, wire.News{Model: m.Name, Held: m.All()[:2]})
	}
	w.newcomers(200, 100, 1)
	surplus := slices.DeleteFunc(w.ordersWithin(30*time.Second, 1), func(o placement.Order) bool { return o.FromSeed })
	if len(surplus) == 0 || len(surplus) > 2*2 {
		t.Errorf("%d trials were given for two slices that have their copies", len(surplus))
	}
}

func TestAFastUplinkDoesNotWinASmallModelsFirstCopies(t *testing.T) {
	w := newWorld(t, 1)
	for i, p := range w.donors(5, 100, dialable) {
		vitals := p.Vitals
		vitals.UpBytesPerS = sliceBytes / 16
		if i == 0 {
			vitals.UpBytesPerS = 100 * sliceBytes
		}
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)
	}
	w.publish(13)
	given := make(map[*index.Peer]int)
	for _, o := range w.plan() {
		given[o.Donor]++
	}
	for _, n := range given {
		if 2*n > fewPlaces {
			t.Errorf("one donor has %d of the window's %d places", n, fewPlaces)
		}
	}
	if len(given) == 0 {
		t.Error("no first copy was ordered")
	}
}
