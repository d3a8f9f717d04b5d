package placement_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// afterADeath returns a world whose only slice has lost its third copy, and in which a donor has room for a new one.
func afterADeath(t *testing.T) (w *world, s *index.Slice, taken wire.News) {
	w = newWorld(t, 1)
	donors := w.donors(wire.Floor, 100, dialable)
	m := w.publish(1)
	w.settle()
	w.Leave(donors[0])
	w.donors(1, 100, dialable)
	return w, w.Slice(m.Ref(0)), wire.News{Model: m.Name, Taken: m.All()}
}

// outsider adds a donor that follows another tracker.
func (w *world) outsider() *index.Peer {
	p := w.join(wire.Donor, dialable, w.peers+1000)
	w.Report(p, &wire.Report{Vitals: wire.Vitals{Standing: wire.Keeping, DiskBytes: 100 * sliceBytes, FreeBytes: 100 * sliceBytes}}, w.now)
	return p
}

func TestAFalseTakerDelaysARepairOnlySoLong(t *testing.T) {
	// Each trick ends the liar's task, so that it can begin another.
	for name, trick := range map[string]func(w *world, liar *index.Peer, n wire.News) *index.Peer{
		"failing": func(w *world, liar *index.Peer, n wire.News) *index.Peer {
			w.tell(liar, wire.News{Model: n.Model, Failed: n.Taken})
			return liar
		},
		"holding for a round": func(w *world, liar *index.Peer, n wire.News) *index.Peer {
			w.tell(liar, wire.News{Model: n.Model, Held: n.Taken})
			w.plan()
			w.tell(liar, wire.News{Model: n.Model, Dropped: n.Taken})
			return liar
		},
		"a new identity": func(w *world, liar *index.Peer, _ wire.News) *index.Peer {
			w.Leave(liar)
			return w.outsider()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, s, taken := afterADeath(t)
			// With no extra copies wanted, any order must be the repair.
			w.planner.Policy.Headroom, w.planner.Policy.Ample = wire.Floor, wire.Floor
			liar := w.outsider()
			for range index.Patience/time.Second + 1 {
				w.tell(liar, taken)
				w.obey(w.plan())
				liar = trick(w, liar, taken)
				w.pass(time.Second)
			}
			if w.Copies(s) < wire.Floor {
				t.Errorf("after %v the slice still has %d copies", index.Patience, w.Copies(s))
			}
		})
	}
}

func TestAnotherTrackersRepairsAreNotDuplicated(t *testing.T) {
	w, _, taken := afterADeath(t)
	w.planner.Policy.Headroom = wire.Floor
	w.planner.Policy.Ample = wire.Floor
	for death := range 3 {
		taker := w.outsider()
		w.tell(taker, taken)
		for second := range 2 * index.Patience / time.Second {
			if orders := w.plan(); len(orders) > 0 {
				t.Fatalf("%d s after death %d, orders are %+v", second, death, orders)
			}
			// The liar acts just before its task would be overdue.
			if second == index.Patience/time.Second-1 {
				w.tell(taker, wire.News{Model: taken.Model, Held: taken.Taken})
			}
			w.pass(time.Second)
		}
		w.Leave(taker)
	}
}
