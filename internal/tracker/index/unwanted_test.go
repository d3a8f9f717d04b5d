package index_test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOnlyKnownModelsAreRememberedAsUnwanted(t *testing.T) {
	w := newWorld(3)
	donor := w.add(wire.Donor, wire.ReachDialable)
	known := w.model.Ref(0).Model
	var listed []manifest.ModelID
	for i := range manifest.ModelID(wire.MaxModels / 2) {
		listed = append(listed, known+1+i, known)
	}
	w.Report(donor, &wire.Report{Vitals: donor.Vitals, Unwanted: listed}, w.now)
	if !slices.Equal(donor.Unwanted, []manifest.ModelID{known}) || donor.Wants(w.Slice(w.model.Ref(0))) {
		t.Errorf("the index remembers %d models", len(donor.Unwanted))
	}
}
