package placement_test

import (
	"math/rand/v2"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/tracker/placement"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestTheReserveOutlastsATrackersRestart(t *testing.T) {
	w := newWorld(t, 1)
	w.planner.Policy = placement.Policy{Headroom: wire.Floor, Ample: wire.Floor, KeepsSurplus: true}
	donors := w.donors(20, 100, dialable)
	w.publish(200)
	w.settle()
	w.publish(500)
	w.settle()
	saved := w.planner.Spreading
	w.planner = placement.New(w.planner.Policy, rand.New(rand.NewPCG(1, 2)))
	w.planner.Spreading = saved
	w.settle()
	w.Leave(donors[0])
	w.settle()
	if err := w.shortfall(); err != nil {
		t.Error(err)
	}
}
