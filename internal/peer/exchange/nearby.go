package exchange

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// suggestEvery is how often the members on the LAN are suggested to the scheduler while it has something to fetch.
const suggestEvery = 250 * time.Millisecond

// suggestNearby has the scheduler dial the members on the LAN, without waiting for a tracker to name them. It runs under the lock.
func (x *Exchange) suggestNearby() {
	if len(x.waiting) == 0 || x.cfg.SeedOnly || time.Since(x.suggestedAt) < suggestEvery {
		return
	}
	x.suggestedAt = time.Now()
	for _, p := range x.cfg.Host.Nearby().Peers() {
		x.sched.Discovered([]wire.Source{{Peer: p}})
	}
}
