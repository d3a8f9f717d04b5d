package placement

import (
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Restorations returns the repairs under way of slices that have lost every copy, as many as one message may hold. A seed puts those
// ahead of chats. So it leaves out the fetches that rest on a donor's own word, and those of donors whose copy would not count.
func Restorations(x *index.Index) (list []wire.Restoration) {
	counted := x.Counted()
	for _, p := range x.Donors() {
		for _, t := range p.Tasks() {
			isRepair := t.Class == wire.ClassRepair && !t.Evict && !t.Foreign && (counted.Has(p) || t.Trial)
			lostAll := counted.Copies(t.Slice) == 0 && counted.PeakCopies(t.Slice) > 0
			if isRepair && lostAll && len(list) < wire.MaxOrders && x.OnSeed(t.Slice) {
				list = append(list, wire.Restoration{Donor: p.ID, Ref: t.Slice.Ref()})
			}
		}
	}
	return list
}
