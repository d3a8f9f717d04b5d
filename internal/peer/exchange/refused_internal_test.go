package exchange

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// chatterFacts is all that a scheduler with no wants asks for.
type chatterFacts struct{ schedule.Facts }

func (chatterFacts) Self() wire.Peer { return wire.Peer{Role: wire.Chatter} }

func TestASliceThatCannotBeStoredIsNoProgress(t *testing.T) {
	sched := schedule.New(schedule.Config{Facts: chatterFacts{}, Tuning: schedule.DefaultTuning(), Rand: rand.New(rand.NewPCG(1, 1))}, time.Now())
	export := &fetch{class: wire.ClassPrefetch}
	x := &Exchange{waiting: map[manifest.Ref][]*fetch{}, queued: map[*fetch]bool{export: true}, sched: sched}
	ticks := ticksUntilExhausted(&export.patience, func() {
		ref := manifest.Ref{Index: 1}
		x.waiting[ref] = []*fetch{{class: wire.ClassDemand}}
		x.finish(ref, store.ErrFull)
	})
	if ticks > patienceTicks+1 {
		t.Errorf("an export waited %d ticks behind a chat that stored nothing", ticks)
	}
}
