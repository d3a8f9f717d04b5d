package index_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/popularity"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestRealUseTakesOverFromAProfile(t *testing.T) {
	w := newWorld(6) // Slice 0 is dense, and slices 1 and 5 are in one layer.
	wantDemand := func(when string, want ...wire.Demand) {
		t.Helper()
		w.now = w.now.Add(time.Second)
		if got := w.Demand(w.model.Name, w.now); !slices.Equal(got, want) {
			t.Errorf("%s: the demand is %v, want %v", when, got, want)
		}
	}
	model := w.Models()[0]
	model.SetProfile(popularity.Profile{Chats: 2, Uses: []uint8{0, 2, 0, 0, 0, 0}})
	model.SetProfile(popularity.Profile{Chats: 6, Uses: []uint8{6, 0, 0, 0, 0, 6}})
	wantDemand("before any chat", wire.Demand{Index: 0, Asked: 6, Of: 6}, wire.Demand{Index: 5, Asked: 6, Of: 6})
	if model.Slices[0].InUse(w.now) {
		t.Error("a profile put the model in use")
	}

	for range 19 {
		w.tell(w.add(wire.Chatter, wire.ReachDialable), wire.Vitals{}, wire.News{Used: []uint32{0, 1}})
	}
	wantDemand("after chats that the profile did not foresee", wire.Demand{Index: 0, Asked: 25, Of: 25}, wire.Demand{Index: 1, Asked: 19, Of: 25})
	model.SetProfile(popularity.Profile{})
	wantDemand("without the profile", wire.Demand{Index: 0, Asked: 19, Of: 19}, wire.Demand{Index: 1, Asked: 19, Of: 19})
}
