package tracker

import (
	"testing"
	"time"
)

func TestCatchUp(t *testing.T) {
	type phase struct {
		what string
		// sleep is how long the tracker is stalled before the first tick.
		sleep  time.Duration
		length time.Duration
		donors int
		// gain is how many more networks are connected at each tick.
		gain int
		// shed is how many peers are refused at each tick.
		shed  int
		ready bool
	}
	const s = time.Second
	for name, c := range map[string]struct {
		newSwarm bool
		phases   []phase
	}{
		"a restart": {phases: []phase{
			{what: "some are back", length: 24 * s, donors: 500},
			{what: "all have had time", length: 2 * s, donors: 500, ready: true},
		}},
		"a new swarm": {newSwarm: true, phases: []phase{{what: "at once", length: tick, ready: true}}},
		"a queue of peers waiting to join": {phases: []phase{
			{what: "they keep coming", length: 40 * s, donors: 1, gain: 30},
			{what: "they have all come", length: 3 * s, donors: 4800, ready: true},
		}},
		"too busy to let them in": {phases: []phase{
			{what: "they are turned away", length: 40 * s, donors: 4000, shed: 100},
			{what: "they wait their turn", length: 7 * s, donors: 4000},
			{what: "only a few are turned away", length: 2 * s, donors: 4000, shed: 1, ready: true},
		}},
		"a fifth die": {newSwarm: true, phases: []phase{
			{what: "before", length: 20 * s, donors: 600, ready: true},
			{what: "after", length: tick, donors: 480, ready: true},
		}},
		"the tracker is cut off": {newSwarm: true, phases: []phase{
			{what: "before", length: 20 * s, donors: 600, ready: true},
			{what: "cut off", length: 300 * s},
			{what: "the first are back", length: 10 * s, donors: 50},
			{what: "all are back", length: 20 * s, donors: 600, ready: true},
		}},
		"the tracker is cut off with a few donors": {newSwarm: true, phases: []phase{
			{what: "before", length: 20 * s, donors: 600, ready: true},
			{what: "cut off", length: 20 * s, donors: 20},
			{what: "they may be all that is left", length: 10 * s, donors: 20, ready: true},
		}},
		"donors leave in a body again and again": {newSwarm: true, phases: []phase{
			{what: "before", length: 20 * s, donors: 30, ready: true},
			{what: "the first time", length: 26 * s, donors: 5, ready: true},
			{what: "they are back", length: 20 * s, donors: 30, ready: true},
			{what: "the second time", length: tick, donors: 5, ready: true},
		}},
		"the tracker is starved while it catches up": {phases: []phase{
			{what: "the first are back", length: s, donors: 5},
			{what: "it stands still", sleep: 9 * s, length: tick, donors: 5},
			{what: "it stands still again", sleep: 9 * s, length: tick, donors: 5},
			{what: "25 s have passed, but it has listened for few", sleep: 9 * s, length: tick, donors: 5},
			{what: "it has listened for long enough", length: 22 * s, donors: 5, ready: true},
		}},
		"the tracker is paused": {newSwarm: true, phases: []phase{
			{what: "before", length: 20 * s, donors: 5, ready: true},
			{what: "just after", sleep: time.Minute, length: 20 * s, donors: 5},
			{what: "later", length: 10 * s, donors: 5, ready: true},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Unix(0, 0)
			catchUp := newCatchUp(c.newSwarm, now)
			for _, p := range c.phases {
				var ready bool
				now = now.Add(p.sleep)
				for end := now.Add(p.length); now.Before(end); now, p.donors = now.Add(tick), p.donors+p.gain {
					catchUp.noteShed(now, p.shed, p.donors)
					ready = catchUp.ready(now, p.donors)
				}
				if ready != p.ready {
					t.Fatalf("%s: ready is %v", p.what, ready)
				}
			}
		})
	}
}
