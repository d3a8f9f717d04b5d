package index_test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestASuspectIsNamedAsAKeeperThatOnlyMayHaveASlice(t *testing.T) {
	w := newWorld(3)
	asker := w.add(wire.Donor, wire.ReachDialable, 0)
	suspect := w.add(wire.Donor, wire.ReachDialable, 0)
	w.SetSuspect(suspect, true)
	for _, ref := range []manifest.Ref{w.model.Ref(0), {Model: 404}} {
		keepers := w.Keepers(asker, ref, w.now)
		if !slices.ContainsFunc(keepers, func(s wire.Source) bool { return s.ID == suspect.ID && !s.Whole }) {
			t.Errorf("the keepers of %v are %+v", ref, keepers)
		}
	}
}
