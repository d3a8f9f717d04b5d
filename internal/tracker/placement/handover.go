package placement

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// heirPatience is how long a leaving donor waits for others that went while it needed them. They may only be restarting.
const heirPatience = time.Minute

// A Handover follows one donor that is leaving. Its zero value is ready for use.
type Handover struct {
	// mostStaying is the most donors that meant to stay, at any time when the leaver was needed.
	mostStaying int
	neededAt    time.Time
}

// Done reports whether p may go. Call it at each round of planning.
func (h *Handover) Done(x *index.Index, p *index.Peer, now time.Time) bool {
	staying := 0
	for _, d := range x.Donors() {
		if d.Standing != wire.Leaving {
			staying++
		}
	}
	if Needed(x, p) {
		h.mostStaying = max(h.mostStaying, staying)
		h.neededAt = now
		return false
	}
	if staying >= h.mostStaying || now.Sub(h.neededAt) >= heirPatience {
		return true
	}
	for s := range p.Holdings() {
		if x.Copies(s) < wire.Floor {
			return false
		}
	}
	return true
}
