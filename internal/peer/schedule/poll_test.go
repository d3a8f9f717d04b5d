package schedule

import (
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestCountsArePolledQuicklyOnlyWhileMoreSlicesBecomeLikely(t *testing.T) {
	var p DemandPoll
	steps := []struct {
		slices, chats int
		pause         time.Duration
	}{
		{1, 1, quickPoll}, {2, 1, quickPoll},
		{2, 2, 2 * quickPoll}, {2, 3, driftPoll}, {2, 4, driftPoll},
		{2, 4, 2 * driftPoll}, {2, 4, slowPoll}, {2, 4, slowPoll},
		{2, 5, driftPoll}, {3, 5, quickPoll},
	}
	for i, step := range steps {
		var demand []wire.Demand
		for index := range uint32(step.slices) {
			demand = append(demand, wire.Demand{Index: index, Asked: step.chats, Of: step.chats})
		}
		p.Answered(demand)
		if pause := p.Pause(); pause != step.pause {
			t.Errorf("after poll %d the pause is %v, want %v", i, pause, step.pause)
		}
	}
}
