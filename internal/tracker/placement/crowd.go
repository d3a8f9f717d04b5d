package placement

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// crowdIn orders a third copy in one network for the slices that are on fewer than three disks, and for which no other network has
// room. Such a copy does not count, but it outlasts the loss of two donors. Without it, two tiny donors in other networks would
// keep a swarm that is all in one at two copies.
func (r *round) crowdIn() {
	if r.roomless >= r.floor || r.pool.Networks() < index.SpreadNetworks || r.pool.Clearing() > 0 {
		return
	}
	keptAll := r.keepsAll
	defer r.crowdWithoutEvicting()()
	misses := 0
	for _, s := range r.short() {
		level := r.pool.Files(s) + r.pool.Incoming(s)
		wouldCount := func(t *taker) bool { return t.roomBytes >= s.Bytes() && mayHold(r.pool, t.Peer, s) }
		if misses == maxMisses || len(r.orders) >= maxOrders {
			return
		}
		if level < index.PerNetwork || level >= r.floor || slices.ContainsFunc(r.takers.roomy, wouldCount) {
			continue
		}
		couldTake := func(t *taker) bool { return t.DiskBytes >= s.Bytes() && lacks(t.Peer, s) }
		if r.place(s, level) == missed && (keptAll || !r.evictAnySurplus(wire.ClassRepair, couldTake)) {
			misses++
		}
	}
}

// crowdWithoutEvicting lets copies go to any network, but only into empty room, until restore is called.
func (r *round) crowdWithoutEvicting() (restore func()) {
	keptAll := r.keepsAll
	r.crowding = true
	r.keepsAll = true
	return func() {
		r.crowding = false
		r.keepsAll = keptAll
	}
}
