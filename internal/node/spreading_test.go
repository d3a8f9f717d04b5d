package node_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestARestartedTrackerKnowsWhichModelsNeverHadTheirCopies(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	s.Await("the tracker to plan", func() bool { return len(s.Tracker.Tracker().Spreading()) == 1 })
	s.RestartTracker()
	if got := s.Tracker.Tracker().Spreading(); len(got) != 1 || got[0] != s.Model.ID() {
		t.Errorf("at its start it knows of %v", got)
	}
}
