package index

import (
	"math"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Demand is counted in chatters, not in requests, and against the chatters
// that got as far as the slice's layer: in the first minute of a launch, nobody
// has reached the last layer, and that says nothing against its slices.
const (
	hotShare   = 0.25 // of chatters, for a slice to be listed as in demand
	hotRefresh = 100 * time.Millisecond
	// hotRefreshPerSlice keeps the time that refreshing takes under a hundredth, for the largest models.
	hotRefreshPerSlice = 5 * time.Microsecond
	inUseTime          = 10 * time.Second // after a chat last needed a slice that was new to it
)

// Demand returns how often chats use s. Of is the number of ballots that reached
// its layer, and Asked is the part of that which its share of the vote comes to.
func (s *Slice) Demand() wire.Demand {
	d, layer := wire.Demand{Index: s.index}, s.model.reached[s.layer]
	if layer.weight > 0 {
		d.Of = int(layer.ballots)
		d.Asked = int(math.Round(float64(d.Of) * float64(s.asked.weight) / float64(layer.weight)))
	}
	return d
}

// Asked reports whether any chat has lately used s.
func (s *Slice) Asked() bool { return s.asked.ballots > 0 }

// Demand returns the slices of a model that at least a quarter of chats use,
// in order. The result never changes.
func (x *Index) Demand(id manifest.ModelID, now time.Time) []wire.Demand {
	m := x.model(id)
	if m == nil {
		return nil
	}
	if now.Sub(m.hotAt) >= max(hotRefresh, time.Duration(len(m.Slices))*hotRefreshPerSlice) {
		m.hot, m.hotAt = make([]wire.Demand, 0, len(m.hot)), now
		for i := range m.Slices {
			if d := m.Slices[i].Demand(); d.Asked > 0 && float64(d.Asked) >= hotShare*float64(d.Of) {
				m.hot = append(m.hot, d)
			}
		}
	}
	return m.hot
}

// InUse reports whether chats are fetching the model of s.
func (s *Slice) InUse(now time.Time) bool { return now.Sub(s.model.usedAt) < inUseTime }
