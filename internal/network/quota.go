package network

import (
	"math"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// These constants are the fractions of the free connection slots that one subnet may hold.
const (
	// usualShare is one subnet's share of a node's free connection slots. It lets the first greedy subnet fill a
	// fifth of all slots, and each further one a fifth of the rest. Four such subnets leave 40 of 100 slots free,
	// and it takes 17 to fill them all.
	usualShare = 0.25
	// trackerShare lets one subnet fill half of a tracker's slots, because all
	// the peers on a campus need the same trackers.
	trackerShare = 1.0
)

func shareFor(role wire.Role) float64 {
	if role == wire.Tracker {
		return trackerShare
	}
	return usualShare
}

// A subnetQuota divides a limited number of slots, such as connections, among subnets. A subnet may take a slot only
// while it holds less than a share of the free ones, which is how a switch divides its buffer among ports (dynamic
// thresholds). Nothing is reserved or evicted, yet a subnet that holds no slot can always take a free one.
//
// Its owner's lock guards it.
type subnetQuota struct {
	capacity int
	share    float64
	taken    int
	bySubnet tally
}

func newSubnetQuota(capacity int, share float64) *subnetQuota {
	return &subnetQuota{capacity: capacity, share: share, bySubnet: make(tally)}
}

// limit returns how many slots one subnet may hold now.
func (p *subnetQuota) limit() int { return int(math.Ceil(p.share * float64(p.capacity-p.taken))) }

// accepts reports whether a peer at ip may take a slot. Localhost may take them
// all, so that a whole test swarm can run on one machine.
func (p *subnetQuota) accepts(ip netip.Addr) bool {
	if isLocalhost(ip) {
		return p.taken < p.capacity
	}
	return p.bySubnet[SubnetOf(ip)] < p.limit()
}

// halfTaken reports whether half of all slots are taken, or the subnet of ip holds half of its limit or of maxSlots.
func (p *subnetQuota) halfTaken(ip netip.Addr, maxSlots int) bool {
	return p.taken >= p.capacity/2 || p.bySubnet[SubnetOf(ip)] >= min(maxSlots, p.limit())/2
}

// add counts slots as taken by a peer at ip, or as released if change is negative.
func (p *subnetQuota) add(ip netip.Addr, change int) {
	p.taken += change
	p.bySubnet.add(SubnetOf(ip), change)
}
