package exchange

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// suggestEvery is how often the members on the LAN are suggested to the scheduler while it has something to fetch.
const suggestEvery = 250 * time.Millisecond

// suggestNearby has the scheduler dial the members on the LAN, without waiting for a tracker to name them. It also
// replaces the connections for which there may be a better way. It runs under the lock.
func (x *Exchange) suggestNearby() {
	if len(x.waiting) == 0 || x.cfg.SeedOnly || time.Since(x.suggestedAt) < suggestEvery {
		return
	}
	x.suggestedAt = time.Now()
	for _, p := range x.cfg.Host.Nearby().Peers() {
		x.sched.Discovered([]wire.Source{{Peer: p}})
		if l := x.links[p.ID]; l != nil && !l.onLAN {
			// The member was found only after it had connected, by a way that counts against the owner's caps.
			if addr, ok := x.cfg.Host.Nearby().TakeRedial(p.ID); ok {
				x.redial(l, addr, func() {})
			}
		}
	}
	x.escapeThrottling()
}
