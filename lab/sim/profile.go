package sim

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/popularity"
)

// profileOf returns the usage profile that a model is published with, which is zero if there is none.
func (w *world) profileOf(m *model) popularity.Profile {
	if w.Profiles == nil || !w.Profiles[m.id].Exists() {
		return popularity.Profile{}
	}
	// A file needs room for its header, so it can have more dense slices than the scenario gives it.
	p := w.Profiles[m.id]
	expertUses := p.Uses[len(p.Uses)-m.spec.Layers*m.spec.Experts:]
	p.Uses = append(slices.Repeat([]uint8{uint8(p.Chats)}, m.dense), expertUses...)
	return p
}
