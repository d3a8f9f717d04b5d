package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// tick is how often the tracker plans.
const tick = 250 * time.Millisecond

// place carries out the real planner's orders to fetch.
func (w *world) place() {
	w.index.Tick(w.clock())
	orders, _ := w.planner.Plan(w.index, w.clock())
	for _, o := range orders {
		if n, ref := w.node(o.Donor.ID), o.Slice.Ref(); !o.Evict {
			n.tell(wire.News{Model: ref.Model, Taken: []uint32{ref.Index}})
			n.do(func() { n.sched.Want(ref, o.Class) })
		}
	}
	w.after(tick, w.place)
}

// rush tells the helpers of the models that a crowd is rushing.
func (w *world) rush() {
	for _, m := range w.models {
		likely := w.index.Rush(m.id, w.clock())
		byID := func(a, b *index.Peer) int { return bytes.Compare(a.ID[:], b.ID[:]) }
		for _, p := range slices.SortedFunc(w.index.Helpers(m.id), byID) {
			n := w.node(p.ID)
			n.do(func() { n.sched.Rush(m.id, likely) })
		}
	}
	w.after(time.Second, w.rush)
}
