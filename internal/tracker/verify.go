package tracker

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ampleCopies is the number of copies at which a slice is safe from undetected corruption. A corrupt copy counts until
// its holder reads it, so when a slice with fewer loses a copy, its holders are asked to verify theirs.
const ampleCopies = 2 * wire.Floor

// copyCounts is how many copies each slice had when it was last checked, up to ampleCopies.
type copyCounts map[*index.Model][]uint8

// losses returns the slices that have lost a copy since the last call, and are
// left with fewer than ampleCopies.
func (last copyCounts) losses(x *index.Index) (lost []*index.Slice) {
	for m := range last {
		if !slices.Contains(x.Models(), m) {
			delete(last, m)
		}
	}
	for _, m := range x.Models() {
		counts := last[m]
		if counts == nil {
			counts = make([]uint8, len(m.Slices))
			last[m] = counts
		}
		for i := range m.Slices {
			now := uint8(min(x.Copies(&m.Slices[i]), ampleCopies))
			if now < counts[i] {
				lost = append(lost, &m.Slices[i])
			}
			counts[i] = now
		}
	}
	return lost
}

// verifyAfterLosses asks this tracker's donors to verify their copies of any slice that has just lost a copy elsewhere.
func (t *Tracker) verifyAfterLosses() {
	lists := make(map[*index.Peer][]wire.Slices)
	for _, s := range t.copies.losses(t.index) {
		ref := s.Ref()
		for _, p := range s.Donors() {
			if !p.Following {
				continue
			}
			list := lists[p]
			if len(list) == 0 || list[len(list)-1].Model != ref.Model {
				list = append(list, wire.Slices{Model: ref.Model})
			}
			last := &list[len(list)-1]
			last.Indexes = append(last.Indexes, ref.Index)
			lists[p] = list
		}
	}
	for p, list := range lists {
		t.sessions[p.ID].out.push(&wire.Orders{Verify: list})
	}
}
