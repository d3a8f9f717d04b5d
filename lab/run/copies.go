//go:build linux

package run

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// sweep keeps the census up to date until ctx ends.
func (s *swarm) sweep(ctx context.Context) {
	for {
		began := time.Now()
		s.census.Sweep()
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.sweepRest(time.Since(began))):
		}
	}
}

// sweepRest returns the wait after a sweep that took some time. Looking must not take much of the machine, though it may take
// more while a repair is timed.
func (s *swarm) sweepRest(took time.Duration) time.Duration {
	if s.census.Repairing() {
		return max(100*time.Millisecond, 2*took)
	}
	return max(250*time.Millisecond, 7*took)
}

// recount tells the census whether the host's copies count now.
func (s *swarm) recount(h *host) {
	switch {
	case h.Role != scenario.Donor || h.Misbehaviour != scenario.Honest:
	case h.live() && h.process.pauses == 0 && h.cuts == 0:
		s.census.Admit(h.ID, h.storeDir())
	default:
		s.census.Suspend(h.ID)
	}
}

// crash is how a donor is lost when its process exits by itself.
const crash scenario.Action = "crash"

// loss ties a donor's death to its repair in the census.
type loss struct {
	node   string
	how    scenario.Action
	repair int
}

// lose starts timing the repair that follows the loss of those victims that are donors.
func (s *swarm) lose(how scenario.Action, victims ...*host) {
	if len(victims) == 0 || victims[0].Role != scenario.Donor {
		return
	}
	repair := s.census.Lose(ids(victims)...)
	for _, h := range victims {
		s.losses = append(s.losses, loss{h.Name(), how, repair})
	}
}
