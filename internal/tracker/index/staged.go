package index

import "slices"

// Staged reports whether s belongs to a model that the operator has not released yet.
func (s *Slice) Staged() bool { return s.model.Staged }

// OnlyStaged reports whether s is staged, and no released model lists the same bytes.
func (s *Slice) OnlyStaged() bool {
	isReleased := func(m *Model) bool { return !m.Staged }
	return s.Staged() && (s.twins == nil || !slices.ContainsFunc(s.twins.models, isReleased))
}
