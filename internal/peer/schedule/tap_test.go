package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestALateChatTapsIdleHoldersAndSoonStopsLookingForBusyOnes(t *testing.T) {
	const spell = 6 * time.Second
	for name, c := range map[string]struct {
		waiting               bool
		load                  float64
		leastDials, mostDials int
		mostLookups           int
	}{
		"idle holders":      {true, 0, 20, benchSlices, benchSlices},
		"busy holders":      {true, 0.9, 0, 0, tapSavings + 2},
		"a chat not behind": {false, 0, 0, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t, wire.Chatter)
			var all []uint32
			for i := range uint32(benchSlices) {
				all = append(all, i)
			}
			b.Prefetch(benchModel, all)
			for peer := 1; peer <= enoughHolders; peer++ { // who have everything, and are too busy to send it
				b.connect(peer)
				b.Receive(id(peer), &wire.Have{Model: benchModel, Whole: all})
			}
			if b.lookups = nil; c.waiting {
				b.Want(ref(0), wire.ClassDemand)
			}
			lookups := 0
			for range spell / trip {
				b.wait(trip)
				for _, r := range b.lookups {
					source := holder(100 + int(r.Index))
					if source.Load = c.load; r != ref(0) {
						b.Found([]manifest.Ref{r}, [][]wire.Source{{source}})
						lookups++
					}
				}
				b.lookups = nil
			}
			if dials := len(b.dials); dials < c.leastDials || dials > c.mostDials || lookups > c.mostLookups {
				t.Errorf("%d dials after %d lookups", dials, lookups)
			}
		})
	}
}
