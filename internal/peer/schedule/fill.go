package schedule

import (
	"iter"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A fill is the rest of a model, which a chatter fetches with what its downlink and its neighbours' uplinks have
// to spare. Package fill says whether to, and in what order. Its slices are guesses of the lowest class.

// Fill replaces the slices of a model that are fetched when there is nothing else to fetch. An earlier group goes first.
func (s *Scheduler) Fill(id manifest.ModelID, groups [][]uint32) {
	m := s.model(id)
	if m == nil {
		return
	}
	m.fill = nil
	for _, group := range groups {
		set := newBitset(m.slices)
		for _, index := range group {
			set.add(index)
		}
		m.fill = append(m.fill, set)
	}
	s.download.prefetch.setDemand(m, m.demand)
}

// Fills reports whether a slice is part of its model's fill.
func (s *Scheduler) Fills(ref manifest.Ref) bool {
	m := s.modelOf(ref)
	return m != nil && m.fills(ref.Index)
}

// fills reports whether a slice is part of the model's fill.
func (m *model) fills(index uint32) bool {
	return slices.ContainsFunc(m.fill, func(group bitset) bool { return group.has(index) })
}

// onlyFills reports whether a want has no reason but its model's fill.
func (w *want) onlyFills() bool {
	return w.model.fill != nil && w.guessed() && !w.model.likely.has(w.ref.Index)
}

// lacksFill reports whether any slice of the model's fill is missing.
func (m *model) lacksFill() bool {
	for _, group := range m.fill {
		for w := range group {
			if group[w]&^m.held[w] != 0 {
				return true
			}
		}
	}
	return false
}

// unwanted yields the slices of a group that are missing and not yet wanted. If v is not nil, they are only those which that neighbour has.
func (m *model) unwanted(group bitset, from uint32, v *view) iter.Seq[uint32] {
	return members(len(group), from, func(w int) uint64 {
		word := group[w] &^ m.held[w] &^ m.wanted[w]
		if v != nil {
			word &= v.holds[w]
		}
		return word
	})
}

// isSpare reports whether no other chat seems to want a source's uplink. Little is heard of a source
// that is not asked, so its load counts only while this node's chat is fetching, and a wait only for a while.
func (p *prefetcher) isSpare(n *neighbour) bool {
	d := p.download
	const evidenceS = 30
	loaded := n.load > d.SpareLoad && d.now.since(d.progressAt[wire.ClassDemand]) < evidenceS
	contended := n.yieldedS > d.SpareHeldS && d.now.since(n.deliveredAt) < evidenceS
	return !loaded && !contended
}

// guessFill makes a want of the slice of a fill that is best fetched from a source, if the source has uplink to spare.
func (p *prefetcher) guessFill(n *neighbour) *want {
	d := p.download
	if !p.isSpare(n) || d.wants.guesses >= d.MaxGuesses/2 { // the other half is kept for likely slices
		return nil
	}
	for _, m := range d.models {
		v := n.view(m)
		if !m.guessing || (v == nil && !n.isOrigin()) {
			continue
		}
		for _, group := range m.fill {
			if index, ok := p.rarest(m, m.unwanted(group, d.shuffleSeed%uint32(m.slices), v)); ok {
				return p.guessAt(n, m, index)
			}
		}
	}
	return nil
}

// scoutFill makes wants of a few slices of a fill that no neighbour has, so that their holders are looked up.
func (p *prefetcher) scoutFill(m *model, places int) {
	for _, group := range m.fill {
		for index := range m.unwanted(group, p.download.shuffleSeed%uint32(m.slices), nil) {
			if places <= 0 {
				return
			}
			if m.copies[index] == 0 {
				p.openGuess(m, index)
				places--
			}
		}
	}
}
