package node_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestEvenTheShortestPauseMakesATrackerCatchUp(t *testing.T) {
	s := nodetest.New(t)
	s.Await("a tracker that is ready", func() bool { return s.Tracker.Tracker().Status().Ready })
	s.Tracker.SetPaused("paused")
	s.Tracker.SetPaused("")
	s.Await("a tracker that catches up", func() bool { return !s.Tracker.Tracker().Status().Ready })
}
