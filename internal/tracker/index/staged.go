package index

// Staged reports whether s belongs to a model that the operator has not released yet.
func (s *Slice) Staged() bool { return s.model.Staged }

// OnlyStaged reports whether s is staged, and no model lists the same bytes elsewhere.
func (s *Slice) OnlyStaged() bool { return s.Staged() && s.twins == nil }
