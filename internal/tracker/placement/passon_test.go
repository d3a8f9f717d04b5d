package placement_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (w *world) stateUplink(bytesPerS int64, donors ...*index.Peer) {
	for _, p := range donors {
		vitals := p.Vitals
		vitals.UpBytesPerS = bytesPerS
		w.Report(p, &wire.Report{Vitals: vitals}, w.now)
	}
}

func TestAStrangerWhoClaimsANewModelOnASlowUplinkDoesNotHoldItUp(t *testing.T) {
	for name, distrust := range map[string]func(w *world, donors []*index.Peer){
		"on probation": func(w *world, donors []*index.Peer) { w.SetProbation(donors[0], true) },
		"not enrolled": func(w *world, donors []*index.Peer) { w.enrol(donors[1:]...) },
	} {
		w := newWorld(t, 1)
		donors := w.donors(40, 1000, dialable)
		w.stateUplink(sliceBytes, donors...)
		w.stateUplink(1, donors[0])
		distrust(w, donors)
		m := w.publish(1000)
		w.tell(donors[0], wire.News{Model: m.Name, Held: m.All()})
		for range 12 {
			orders := w.plan()
			w.pass(5 * time.Second) // Each donor gives up on the stranger, and turns to the seed.
			w.obey(orders)
		}
		if status := w.status(0); status.MinCopies < wire.Floor {
			t.Errorf("%s: after a minute, the slices by their copies are %v", name, status.ByCopies)
		}
	}
}

func TestABoasterThatPassesNothingOnGetsFewFirstCopies(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(40, 1000, dialable)
	boaster := donors[0]
	w.stateUplink(sliceBytes/4, donors...)
	w.stateUplink(1e12, boaster)
	m := w.publish(1000)
	firstCopies := make(map[*index.Peer]int)
	var atSeed []placement.Order
	atDonors := make([][]placement.Order, 8) // These take 8 s, while the seed sends four slices a second.
	for range 300 {
		var passedOn []placement.Order
		for _, o := range w.ordersWithin(time.Second, 1) {
			if o.FromSeed {
				atSeed = append(atSeed, o)
				firstCopies[o.Donor]++
			} else if !boaster.Holds(o.Slice) {
				passedOn = append(passedOn, o)
			}
		}
		sent := min(4, len(atSeed))
		w.obey(atSeed[:sent])
		atSeed = atSeed[sent:]
		w.obey(atDonors[0])
		atDonors = append(atDonors[1:], passedOn)
	}
	if status := w.status(0); status.MinCopies == 0 || firstCopies[boaster] > m.Slices/7 {
		t.Errorf("the boaster got %d first copies, and the slices by their copies are %v", firstCopies[boaster], status.ByCopies)
	}
}
