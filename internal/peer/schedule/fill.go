package schedule

import (
	"iter"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A model's fill is all the rest of it, beyond the likely slices. A chatter fetches it with whatever its downlink and its
// neighbours' uplinks have to spare. Package fill decides whether to, and in what order. The scheduler prefetches those slices, at
// the lowest priority.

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

// Fills reports whether a slice is part of its model's fill, which is the rest of the model that is fetched while the downlink is
// idle.
func (s *Scheduler) Fills(ref manifest.Ref) bool {
	m := s.modelOf(ref)
	return m != nil && m.fills(ref.Index)
}

// fills reports whether a slice is among those of the model that are fetched while the downlink is idle (its fill).
func (m *model) fills(index uint32) bool {
	return slices.ContainsFunc(m.fill, func(group bitset) bool { return group.has(index) })
}

// onlyFills reports whether a slice is wanted only because the rest of its model is being fetched while the downlink is idle.
func (w *want) onlyFills() bool {
	return w.model.fill != nil && w.guessed() && !w.model.likely.has(w.ref.Index)
}

// lacksFill reports whether any slice is missing, among those of the model that are fetched while the downlink is idle.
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

// unwanted yields the slices of a group that are missing and not being fetched yet. If v is not nil, it yields only those that v's neighbour has.
func (m *model) unwanted(group bitset, from uint32, v *view) iter.Seq[uint32] {
	return members(len(group), from, func(w int) uint64 {
		word := group[w] &^ m.held[w] &^ m.wanted[w]
		if v != nil {
			word &= v.holds[w]
		}
		return word
	})
}

// isSpare reports whether no other chat seems to need a source's uplink. A source that is not asked sends no updates, so the
// evidence expires: its load counts only if this node's chat has fetched lately, and its queueing only if it has delivered lately.
func (p *prefetcher) isSpare(n *neighbour) bool {
	d := p.download
	const evidenceS = 30
	loaded := n.load > d.SpareLoad && d.now.since(d.progressAt[wire.ClassDemand]) < evidenceS
	contended := n.yieldedS > d.SpareHeldS && d.now.since(n.deliveredAt) < evidenceS
	return !loaded && !contended
}

// guessFill starts to fetch the rarest slice that a source has, among the rest of a model that is fetched while the downlink is
// idle. It does so only if the source has uplink to spare, and returns nil if it starts none.
func (p *prefetcher) guessFill(n *neighbour) *want {
	d := p.download
	// Fetching the rest of a model may use only half of the limit on slices that are prefetched at once. The other half is kept for
	// those that the chat is likely to need.
	if !p.isSpare(n) || d.wants.guesses >= d.MaxGuesses/2 {
		return nil
	}
	for _, m := range d.models {
		v := n.view(m)
		mayHaveSome := v != nil || n.isOrigin()
		if !m.guessing || !mayHaveSome {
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

// scoutFill finds sources for the idle-time download of the rest of a model. It starts to fetch up to limit slices that no
// neighbour has, which makes the node look their holders up.
func (p *prefetcher) scoutFill(m *model, limit int) {
	for _, group := range m.fill {
		for index := range m.unwanted(group, p.download.shuffleSeed%uint32(m.slices), nil) {
			if limit <= 0 {
				return
			}
			if m.copies[index] == 0 {
				p.openGuess(m, index)
				limit--
			}
		}
	}
}
