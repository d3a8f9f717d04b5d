package index

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Demand is counted in chatters, not in requests, and against the chatters
// that got as far as the slice's layer: in the first minute of a launch, nobody
// has reached the last layer, and that says nothing against its slices. Counts
// outlive the chatters that made them, and fade.
const (
	hotShare       = 0.25 // of chatters, for a slice to be listed as in demand
	hotRefresh     = 100 * time.Millisecond
	demandHalfLife = time.Hour
)

// use counts a chatter's use of s, once.
func (sh *shelf) use(s *Slice) {
	m := sh.model
	if sh.used.add(s.index, len(m.Slices)) {
		s.asked++
	}
	if sh.reached.add(uint32(s.layer), len(m.reached)) {
		m.reached[s.layer]++
	}
}

// Demand returns how often chats use s.
func (s *Slice) Demand() wire.Demand {
	asked := int(s.asked)
	return wire.Demand{Index: s.index, Asked: asked, Of: max(asked, s.model.reached[s.layer])}
}

// Asked reports whether any chat has lately used s.
func (s *Slice) Asked() bool { return s.asked > 0 }

// Demand returns the slices of a model that at least a quarter of chats use,
// in order. The result never changes.
func (x *Index) Demand(id manifest.ModelID, now time.Time) []wire.Demand {
	m := x.model(id)
	if m == nil {
		return nil
	}
	if now.Sub(m.hotAt) >= hotRefresh {
		m.hot, m.hotAt = make([]wire.Demand, 0, len(m.hot)), now
		for i := range m.Slices {
			if d := m.Slices[i].Demand(); d.Asked > 0 && float64(d.Asked) >= hotShare*float64(d.Of) {
				m.hot = append(m.hot, d)
			}
		}
	}
	return m.hot
}

func (x *Index) ageDemand(now time.Time) {
	if x.demandAged.IsZero() {
		x.demandAged = now
	}
	if now.Sub(x.demandAged) < demandHalfLife {
		return
	}
	x.demandAged = now
	for _, m := range x.models {
		for i := range m.Slices {
			m.Slices[i].asked /= 2
		}
		for layer := range m.reached {
			m.reached[layer] /= 2
		}
	}
}
