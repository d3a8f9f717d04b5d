package index_test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASuspectIsNamedOnlyForASliceThatNobodyElseHas(t *testing.T) {
	w := newWorld(4)
	suspect := w.add(wire.Donor, wire.ReachDialable, 1, 2)
	w.add(wire.Donor, wire.ReachDialable, 1)
	w.SetSuspect(suspect, true)
	asker := w.add(wire.Chatter, wire.ReachDialable)
	if shared, sole := w.lookup(asker, 1), w.lookup(asker, 2); names(shared, suspect) || !names(sole, suspect) {
		t.Errorf("the sources of a shared slice are %v, and of its own %v", shared, sole)
	}
	isWhole := func(s wire.Source) bool { return s.Whole }
	if ref := w.model.Ref(2); w.Copies(w.Slice(ref)) > 0 || slices.ContainsFunc(w.Keepers(asker, ref, w.now), isWhole) {
		t.Error("its copy counts")
	}
}
