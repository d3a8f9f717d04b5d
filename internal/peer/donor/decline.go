package donor

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tracker cannot tell the room of a retired version's last donated copies from that of spare ones. So a donor that has only the
// former left fails its orders, if donors with spare copies could take them. Their word may be false, so once they have not taken
// such an order, the donor obeys for maxWithholding.

// A decliner decides whether to leave orders to other donors.
type decliner struct {
	// sparers lists the other donors that say that they keep spare retired copies.
	sparers []wire.PeerID
	// left holds the slices that were last declined, at leftAt, and the donors that could have taken each.
	left   map[manifest.Ref][]wire.PeerID
	leftAt time.Time
}

// sparersAmong returns the donors whose inventories share a slice with another.
func sparersAmong(inventories []inventory) (sparers []wire.PeerID) {
	copies := make(map[manifest.Ref]int)
	for _, inv := range inventories {
		for _, i := range inv.indexes {
			copies[inv.model.Ref(int(i))]++
		}
	}
	for _, inv := range inventories {
		isSpare := func(i uint32) bool { return copies[inv.model.Ref(int(i))] > 1 }
		if slices.ContainsFunc(inv.indexes, isSpare) && !slices.Contains(sparers, inv.peer.ID) {
			sparers = append(sparers, inv.peer.ID)
		}
	}
	return sparers
}

// declines reports whether to fail some orders, given the other donors that hold those slices and the ones that were last declined.
func (c *decliner) declines(ordered []manifest.Ref, holders map[manifest.Ref][]wire.PeerID, now time.Time) bool {
	holds := func(ref manifest.Ref) func(wire.PeerID) bool {
		return func(id wire.PeerID) bool { return slices.Contains(holders[ref], id) }
	}
	for ref, takers := range c.left {
		taken := slices.ContainsFunc(takers, holds(ref))
		if !taken && now.Sub(c.leftAt) < maxWithholding {
			return false
		}
	}
	left := make(map[manifest.Ref][]wire.PeerID)
	for _, ref := range ordered {
		left[ref] = slices.DeleteFunc(slices.Clone(c.sparers), holds(ref))
		if len(left[ref]) < max(wire.Floor-len(holders[ref]), 1) {
			return false
		}
	}
	c.left = left
	c.leftAt = now
	return true
}

// leavesOrdersToOthers reports whether the donor should fail its orders, and keep its last donated copies. Nobody else can meet the
// owner's limits, or fill a mirror. The caller must hold d.way.mu.
func (d *Donor) leavesOrdersToOthers(ctx context.Context) bool {
	c := &d.way.decliner
	d.mu.Lock()
	ordered := slices.Collect(maps.Keys(d.fetching))
	onlyOrders := len(ordered) > 0 && !slices.ContainsFunc(ordered, func(ref manifest.Ref) bool { return !d.busy[ref] })
	d.mu.Unlock()
	if !onlyOrders || len(c.sparers) == 0 || d.ExcessBytes() > 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, relookTimeout)
	defer cancel()
	refs := slices.AppendSeq(slices.Clone(ordered), maps.Keys(c.left))
	lists, err := d.cfg.Trackers.Holders(ctx, refs)
	holders := make(map[manifest.Ref][]wire.PeerID)
	for i, list := range lists {
		holders[refs[i]] = d.donorsAmong(list)
	}
	return err == nil && c.declines(ordered, holders, time.Now())
}
