package placement_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (w *world) copiesMadeIn(d time.Duration) (copies int) {
	for range d / time.Second {
		orders := w.plan()
		copies += len(orders)
		w.obey(orders)
		w.pass(time.Second)
	}
	return copies
}

func TestOnlyPromisedCopiesAreReplacedDuringAGrace(t *testing.T) {
	for gone, grace := range map[int]time.Duration{1: 2 * time.Minute, 20: 15 * time.Minute} {
		w := newWorld(t, 1)
		w.planner.Policy.Ample = w.planner.Policy.Headroom
		donors := w.donors(40, 100, dialable)
		w.publish(100)
		w.settle()
		for _, p := range donors[:gone] {
			w.Leave(p)
		}
		needed := int(placement.MissingBytes(w.Index, w.Models()[0]) / sliceBytes)
		if made := w.copiesMadeIn(10 * time.Second); made != needed || w.shortfall() != nil {
			t.Errorf("with %d gone, %d copies were made at once, and %d were needed", gone, made, needed)
		}
		if made := w.copiesMadeIn(grace - 15*time.Second); made > 0 {
			t.Errorf("with %d gone, %d more copies were made during the grace", gone, made)
		}
		w.copiesMadeIn(time.Minute)
		if status := w.status(0); status.MinCopies < w.planner.Policy.Headroom {
			t.Errorf("with %d gone, the slices by their copies are %v after the grace", gone, status.ByCopies)
		}
	}
}

func TestADonorThatComesBackEmptyGetsNoGrace(t *testing.T) {
	w := newWorld(t, 1)
	p := w.donors(5, 100, dialable)[0]
	w.publish(20)
	w.settle()
	vitals := p.Vitals
	vitals.FreeBytes = vitals.DiskBytes
	w.Report(w.Join(p.Peer, p.Network), &wire.Report{Vitals: vitals}, w.now)
	if made := w.copiesMadeIn(time.Minute); made != 20 {
		t.Errorf("%d of its 20 copies were made again", made)
	}
}

func TestARepairThatQueuesAtABusySeedIsNotOrderedAgain(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(3, 100, dialable)
	w.publish(4)
	w.settle()
	for _, p := range donors {
		w.Leave(p)
	}
	w.donors(10, 100, dialable)
	orders := 0
	for range 50 {
		w.Report(w.seed, &wire.Report{Vitals: wire.Vitals{Load: 1}}, w.now)
		orders += len(w.plan())
		w.pass(time.Second)
	}
	if orders != 4 {
		t.Errorf("the seed has %d orders for 4 slices", orders)
	}
}

func TestOtherRepairsLeaveRoomForTheSlicesThatWaitForASlowSeed(t *testing.T) {
	for _, keepsSurplus := range []bool{false, true} {
		w := newWorld(t, 1)
		w.planner.Policy.KeepsSurplus = keepsSurplus
		donors := w.donors(40, 90, dialable)
		w.publish(1000)
		w.settle()
		for _, p := range donors[:20] {
			w.Leave(p)
		}
		var atSeed []placement.Order
		for range 400 {
			w.Report(w.seed, &wire.Report{Vitals: wire.Vitals{Load: 1}}, w.now)
			for _, o := range w.plan() {
				if o.FromSeed {
					atSeed = append(atSeed, o)
				} else {
					w.obey([]placement.Order{o})
				}
			}
			if len(atSeed) > 0 {
				w.obey(atSeed[:1])
				atSeed = atSeed[1:]
			}
			w.pass(time.Second)
		}
		if status := w.status(0); status.MinCopies == 0 {
			t.Errorf("where surplus is kept: %v, the slices by their copies are %v", keepsSurplus, status.ByCopies)
		}
	}
}
