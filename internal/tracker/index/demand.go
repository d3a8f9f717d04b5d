package index

import (
	"cmp"
	"math"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Demand is counted in chatters, not in requests, and against the chatters
// that got as far as the slice's layer: in the first minute of a launch, nobody
// has reached the last layer, and that says nothing against its slices.
const (
	// hotShare is the fraction of chatters that must use a slice for it to be listed as in demand.
	hotShare   = 0.25
	hotRefresh = 100 * time.Millisecond
	// hotRefreshPerSlice lengthens the interval between updates of a large model's list of
	// popular slices, so that they take under 1% of the time.
	hotRefreshPerSlice = 5 * time.Microsecond
	// promptModels is how many models may each take that much. More models share the same time.
	promptModels = 5
	// inUseTime is how long a model counts as in use after a chat last used a new slice of it.
	inUseTime = 10 * time.Second
)

// Demand returns how often chats use s. In the result, Of is the number of chatters that reached its layer,
// and Asked is how many of them used it, weighted so that each network has one vote.
func (s *Slice) Demand() wire.Demand {
	d := wire.Demand{Index: s.index}
	layer := s.model.reached[s.layer]
	if layer.weight > 0 {
		d.Of = int(layer.ballots)
		d.Asked = int(math.Round(float64(d.Of) * float64(s.asked.weight) / float64(layer.weight)))
	}
	return d
}

// Asked reports whether any chat has lately used s.
func (s *Slice) Asked() bool { return s.asked.ballots > 0 }

// Demand returns, in order, the slices of a model that at least a quarter of chats use. The list also has the most used
// slice of the deepest layer that any chat has reached, so it shows how far chats have got even if no slice is popular.
// The counts are only approximate once there are many chats (demandlist.go). The returned list is never modified later.
func (x *Index) Demand(id manifest.ModelID, now time.Time) []wire.Demand {
	m := x.model(id)
	if m == nil {
		return nil
	}
	crowding := max(float64(len(x.models))/promptModels, 1)
	interval := time.Duration(crowding*float64(len(m.Slices))) * hotRefreshPerSlice
	if now.Sub(m.demand.refreshedAt) >= max(hotRefresh, interval) {
		m.demand.refresh(m, now)
	}
	return m.demand.listed
}

// DemandSince is like Demand, but returns only what has changed if the asker has a recent list.
func (x *Index) DemandSince(query *wire.GetDemand, now time.Time) *wire.Demands {
	if len(x.Demand(query.Model, now)) == 0 {
		return new(wire.Demands)
	}
	return x.model(query.Model).demand.since(query.Known)
}

// deepestUsed returns the most used slice of the deepest layer that any chat has reached, or nil if no slice has been used.
func (m *Model) deepestUsed() (deepest *Slice) {
	for i := range m.Slices {
		s := &m.Slices[i]
		if !s.Asked() {
			continue
		}
		if deepest == nil || cmp.Or(cmp.Compare(s.layer, deepest.layer), cmp.Compare(s.asked.weight, deepest.asked.weight)) > 0 {
			deepest = s
		}
	}
	return deepest
}

// InUse reports whether chats are fetching the model of s.
func (s *Slice) InUse(now time.Time) bool { return now.Sub(s.model.usedAt) < inUseTime }
