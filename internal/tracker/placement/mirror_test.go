package placement_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Spare copies of one model fill the small donors' disks, and a second model needs most of that room.
func TestSpareCopiesMakeWayBesideMirrors(t *testing.T) {
	for name, c := range map[string]struct{ pinned, pinnedDisk, small, smallDisk, slices int }{
		"no mirrors":              {0, 0, 5, 100, 50},
		"two mirrors":             {2, 100, 3, 100, 50},
		"two mirrors, six others": {2, 100, 6, 50, 60},
		"two importers":           {2, 0, 6, 50, 60},
	} {
		w := newWorld(t, 1)
		old := w.publish(100)
		pinned := w.donors(c.pinned, c.pinnedDisk, dialable)
		for _, p := range pinned {
			vitals := p.Vitals
			vitals.FreeBytes = 0
			w.Report(p, &wire.Report{Vitals: vitals, News: []wire.News{{Model: old.Name, Held: old.All()}}}, w.now)
		}
		for i, p := range w.donors(c.small, c.smallDisk, dialable) {
			first := i * c.smallDisk % old.Slices
			w.tell(p, wire.News{Model: old.Name, Held: old.All()[first : first+c.smallDisk]})
		}
		w.publish(c.slices)
		for i := 0; i < 600 && w.status(1).AtRisk > 0; i++ {
			for _, o := range w.plan() {
				witnesses := slices.DeleteFunc(o.Witnesses, func(p *index.Peer) bool {
					return !slices.Contains(pinned, p) && !wire.Outranks(o.Slice.Hash(), p.ID, o.Donor.ID)
				})
				refuses := slices.Contains(pinned, o.Donor) || len(witnesses) < wire.Floor
				if ref := o.Slice.Ref(); o.Evict && refuses {
					w.tell(o.Donor, wire.News{Model: ref.Model, Failed: []uint32{ref.Index}})
				} else {
					w.obey([]placement.Order{o})
				}
			}
			w.pass(time.Second)
		}
		if status := w.status(1); status.AtRisk > 0 {
			t.Errorf("%s: the new model's slices with 0, 1, 2... copies are %v", name, status.ByCopies)
		}
	}
}
