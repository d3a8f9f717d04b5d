package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// wasteShare bounds the prefetched slices that are expected to go unused, as a
// share of those expected to be used.
const wasteShare = 0.08

// Likely returns the slices that are worth prefetching, given how often other
// chats used them: the likeliest, for as long as the expected waste stays small.
func Likely(demand []wire.Demand) []uint32 {
	const doubt = 0.04 // of a chat that did without the slice: one that all of few chats used is not certain
	chance := func(d wire.Demand) float64 { return min(1, float64(d.Asked)/(float64(d.Of)+doubt)) }
	band := func(d wire.Demand) int { return int(8 * (1 - chance(d))) }
	demand = slices.Clone(demand)
	slices.SortFunc(demand, func(a, b wire.Demand) int {
		return cmp.Or(cmp.Compare(band(a), band(b)), cmp.Compare(a.Index, b.Index))
	})

	var likely []uint32
	var used, wasted float64
	for _, d := range demand {
		used, wasted = used+chance(d), wasted+1-chance(d)
		if chance(d) < 0.5 || (band(d) > 0 && wasted > wasteShare*used) {
			break
		}
		likely = append(likely, d.Index)
	}
	return likely
}

// Wants are made of mostLikely slices of a prefetch list at a time, since every
// plan looks at every want. For a chat, soonLikely of them are the next in order.
const (
	mostLikely = 64
	soonLikely = 24
)

// Prefetch replaces the list of a model's slices that are worth fetching when
// the downlink has nothing better to do.
func (s *Scheduler) Prefetch(id manifest.ModelID, indexes []uint32) {
	if m := s.modelOf(manifest.Ref{Model: id}); m != nil {
		m.stake = nil
		s.list(m, indexes)
	}
}

func (s *Scheduler) list(m *model, indexes []uint32) {
	if len(indexes)+len(m.likely) == 0 {
		return
	}
	clear(m.listed)
	for _, index := range indexes {
		if int64(index) < int64(m.slices) {
			m.listed.add(index)
		}
	}
	m.likely = m.listed.minus(nil)
	s.admit(m)
}

// admit makes wants of the likely slices that are best fetched next.
func (s *Scheduler) admit(m *model) {
	var admitted bitset
	for _, index := range s.shortlist(m) {
		admitted.add(index)
		if w := s.wantFor(m.ref(index)); w != nil && !w.likely {
			w.likely = true
			s.classify(w)
		}
	}
	for _, w := range slices.Backward(s.wants.order) {
		index := w.ref.Index
		underWay := w.claimed() || !w.have.Union(w.asked).Empty()
		if w.model == m && w.likely && !admitted.has(index) && !(underWay && m.listed.has(index)) {
			w.likely = false
			s.classify(w)
		}
	}
}

// shortlist returns up to mostLikely missing slices of a prefetch list: those
// that the engine will come to next, and those that few neighbours have.
func (s *Scheduler) shortlist(m *model) []uint32 {
	if m.stake != nil && s.rests() {
		return nil
	}
	next, _ := slices.BinarySearch(m.likely, m.reached)
	missing := slices.DeleteFunc(slices.Concat(m.likely[next:], m.likely[:next]), m.held.has)
	if len(missing) <= mostLikely {
		return missing
	}
	rest := missing[soonLikely:]
	if m.stake != nil {
		rest = missing
	}
	slices.SortFunc(rest, func(a, b uint32) int { return cmp.Compare(s.rarity(m, a), s.rarity(m, b)) })
	return missing[:mostLikely]
}

// rarity ranks a slice by how many neighbours have it, and then in an order of
// this node's own.
func (s *Scheduler) rarity(m *model, index uint32) int {
	return min(int(m.copies[index]), commonCopies)<<16 + int((index+1)*s.plan.luck>>16)
}
