package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// rush gives idle donors the popular slices that have the least uplink behind them.
func (r *round) rush() {
	if r.Policy.Rush == 0 {
		return
	}
	type hot struct {
		s      *index.Slice
		uplink float64
	}
	var hots []hot
	useful := map[*index.Peer]bool{}
	var all float64
	n := 0
	for _, m := range r.x.Models() {
		for i := range m.Slices {
			s := &m.Slices[i]
			if !s.InUse(r.now) || !s.Asked() || s.Demand().Asked < 2 || 2*s.Demand().Asked < s.Demand().Of {
				continue
			}
			var uplink, busy float64
			for _, p := range s.Donors() {
				useful[p] = true
				up := r.x.Uplink(p)
				if !dialable(p) {
					up *= 0.6
				}
				uplink += up
				busy += up * p.Load
			}
			all += uplink
			n++
			if uplink > 0 && busy >= r.Policy.RushLoad*uplink && r.pool.Incoming(s) < 2 {
				hots = append(hots, hot{s, uplink + float64(r.pool.Incoming(s))})
			}
		}
	}
	slices.SortStableFunc(hots, func(a, b hot) int { return cmp.Compare(a.uplink, b.uplink) })
	var idle []*taker
	for i := range r.takers.all {
		t := &r.takers.all[i]
		if !useful[t.Peer] && t.Load < 0.2 && t.roomBytes >= r.catalog.sliceBytes() && !slices.ContainsFunc(t.Tasks(), func(t *index.Task) bool { return t.Class != wire.ClassExtra }) {
			idle = append(idle, t)
		}
	}
	slices.SortStableFunc(idle, func(a, b *taker) int { return cmp.Compare(r.x.Uplink(b.Peer), r.x.Uplink(a.Peer)) })
	for i, h := range hots[:min(len(hots), len(idle))] {
		if h.uplink < r.Policy.RushBelow*all/float64(n) && !idle[i].Holds(h.s) && idle[i].Task(h.s) == nil {
			r.order(idle[i], Order{Task: index.Task{Donor: idle[i].Peer, Slice: h.s, Class: wire.Class(r.Policy.Rush)}})
		}
	}
}
