package placement_test

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/tracker/index/indextest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestALeadersOrderForADeadWebServerDoesNotHideItsNeglect(t *testing.T) {
	w := newWorld(t, 1)
	donors := w.donors(5, 100, wire.ReachDialable)
	w.followAnother(donors...)
	onWeb := indextest.Model{Name: 2, Slices: 10, SliceBytes: sliceBytes}
	w.SetModels(w.publish(30), onWeb)
	w.Models()[1].OnWeb = true
	w.tell(donors[0], wire.News{Model: onWeb.Name, Taken: []uint32{0}})
	w.obeyRescues(100)
	knownbug.Shows(t, "dead-web-server-stops-rescue", w.shortfall())
}

func TestATrackerThatIsNotFollowedRepairsAsFastAsDonorsFinish(t *testing.T) {
	w := newWorld(t, 1)
	m := w.publish(2000)
	donors := w.donors(wire.Floor, 2000, wire.ReachDialable)
	for _, p := range donors[1:] {
		w.tell(p, wire.News{Model: m.Name, Held: m.All()})
	}
	w.followAnother(donors...)
	const delay = 20 * time.Second
	const repairUnderALeader = 15 * time.Second
	for end := w.now.Add(delay + repairUnderALeader); w.now.Before(end); w.pass(time.Second / 4) {
		w.obey(w.plan())
	}
	knownbug.Shows(t, "rescue-is-slower-than-its-bound", w.shortfall())
}
