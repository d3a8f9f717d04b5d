package placement_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// publishAmongSpares returns how a new model fares where five copies of another fill every disk, and two holders may be mirrors.
func publishAmongSpares(t *testing.T, withMirrors bool) wire.ModelStatus {
	w := newWorld(t, 1)
	donors := w.donors(5, 100, wire.ReachDialable)
	w.hold(w.publish(100), donors...)
	w.publish(50)
	for range 600 {
		for _, o := range w.plan() {
			if ref := o.Slice.Ref(); withMirrors && o.Evict && slices.Contains(donors[:2], o.Donor) {
				w.tell(o.Donor, wire.News{Model: ref.Model, Failed: []uint32{ref.Index}})
			} else {
				w.obey([]placement.Order{o})
			}
		}
		w.pass(time.Second)
	}
	return w.status(1)
}

func TestSpareCopiesMakeWayBesideMirrors(t *testing.T) {
	if status := publishAmongSpares(t, false); status.AtRisk > 0 {
		t.Fatalf("with no mirrors, the new model's slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
	var err error
	if status := publishAmongSpares(t, true); status.AtRisk > 0 {
		err = fmt.Errorf("beside two mirrors, the new model's slices with 0, 1, 2... copies are %v", status.ByCopies)
	}
	knownbug.Shows(t, "mirrors-pin-spare-copies", err, "beside two mirrors, the new model's slices with 0, 1, 2")
}
