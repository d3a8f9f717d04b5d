package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestOnlyLikelySlicesThatNeighboursLackAreScouted(t *testing.T) {
	b := newBench(t, wire.Chatter)
	for peer := 1; peer <= scarceCopies; peer++ {
		b.connect(peer)
	}
	b.Prefetch(benchModel, []uint32{0, 1})
	for peer := 1; peer <= scarceCopies; peer++ {
		b.Receive(id(peer), &wire.Have{Model: benchModel, Whole: []uint32{0}})
	}
	if b.wait(time.Second); !slices.Equal(b.lookups, []manifest.Ref{ref(1)}) {
		t.Fatalf("looked up %v, want only %v", b.lookups, ref(1))
	}
	b.Found(b.lookups, [][]wire.Source{{holder(10), holder(11), holder(12)}})
	if b.wait(time.Second); len(b.dials) != scoutProspects {
		t.Fatalf("dialled %v, want %d of the three holders", b.dials, scoutProspects)
	}
	if b.connect(10); b.asked(10, 1).Empty() {
		t.Error("the holder is not asked for the slice")
	}
}

func TestScoutingSeeksOnlyAFewSlicesAtOnce(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.Prefetch(benchModel, []uint32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9})
	if b.wait(5 * time.Second); len(b.lookups) != scoutWants {
		t.Errorf("looked up %v, want %d slices", b.lookups, scoutWants)
	}
}

func TestAChatDoesNotWaitForScoutingsNextLookup(t *testing.T) {
	b := newBench(t, wire.Chatter)
	b.Prefetch(benchModel, []uint32{0})
	for range 30 {
		if b.wait(time.Second); b.wants.order[0].search.looking != 0 {
			b.Found([]manifest.Ref{ref(0)}, [][]wire.Source{nil})
		}
	}
	b.lookups = nil
	b.Want(ref(0), wire.ClassDemand)
	if b.Act(); len(b.lookups) != 1 {
		t.Errorf("looked up %v when the engine asked", b.lookups)
	}
}
