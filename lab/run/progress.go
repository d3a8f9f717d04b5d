//go:build linux

package run

import (
	"fmt"
	"time"
)

// progressS is the time between lines of progress.
const progressS = 10

func (s *swarm) showProgress() {
	var up, open, ended, failed, all int
	var received int64
	for _, h := range s.nodes {
		if h.process != nil {
			up++
		}
		if h.Replacement && !h.arrived {
			continue
		}
		if h.Chat != nil {
			received += s.fabric.Counts(h.ID).WeightsReceived
		}
		for i, t := range h.turns {
			all++
			switch {
			case t.end != nil && t.end.Error != "":
				ended++
				failed++
			case t.end != nil:
				ended++
			case i == h.nextTurn()-1 && h.chatting():
				open++
			}
		}
	}
	s.printf("%4.0f s: %d nodes up; %d of %d turns over (%d failed), %d open; %.0f GB to chatters; lag %v",
		s.clock.nowS(), up, ended, all, failed, open, float64(received)*s.plan.Scenario.Scale/1e9,
		s.fabric.Lag().Round(100*time.Microsecond))
}

func (o Options) printf(format string, args ...any) {
	fmt.Fprintf(o.Progress, format+"\n", args...)
}
