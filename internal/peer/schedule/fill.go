package schedule

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// A model's fill is all the rest of it, beyond the popular slices. Package fill decides whether a chatter is to fetch it. Its
// slices are then guesses like any others, so each is fetched when it is worth its price.

// Fill replaces the slices of a model that may be fetched on a guess although few chats use them.
func (s *Scheduler) Fill(id manifest.ModelID, indexes []uint32) {
	m := s.model(id)
	if m == nil {
		return
	}
	m.fill = nil
	if len(indexes) > 0 {
		m.fill = newBitset(m.slices)
	}
	for _, index := range indexes {
		m.fill.add(index)
	}
	s.download.prefetch.reconsider(m)
}

// Fills reports whether a slice is part of its model's fill, which is the rest of the model that is fetched while the downlink is
// idle.
func (s *Scheduler) Fills(ref manifest.Ref) bool {
	m := s.modelOf(ref)
	return m != nil && m.fills(ref.Index)
}
