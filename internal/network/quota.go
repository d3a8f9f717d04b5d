package network

import (
	"math"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// The shares of the free places that one subnet may hold.
const (
	// usualShare lets the first greedy subnet fill a fifth of all places, and each
	// further one a fifth of the rest. Four leave 40 of 100 free; it takes 17 to leave none.
	usualShare = 0.25
	// trackerShare is larger because everybody on a campus needs the same trackers.
	trackerShare = 1.0
)

func shareFor(role wire.Role) float64 {
	if role == wire.Tracker {
		return trackerShare
	}
	return usualShare
}

// places divides something scarce, such as connections, among subnets. A subnet may
// take a place only while it holds less than a share of those that are free, which is
// how a switch divides its buffer among ports (dynamic thresholds). Nothing is reserved
// and nobody is evicted, yet a subnet that holds none gets in for as long as one is free.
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

// limit returns how many places a subnet may hold now.
func (p *subnetQuota) limit() int { return int(math.Ceil(p.share * float64(p.capacity-p.taken))) }

// accepts reports whether a peer at ip may take a place. Whoever runs a swarm on
// one machine is not attacking it, so localhost may take them all.
func (p *subnetQuota) accepts(ip netip.Addr) bool {
	if isLocalhost(ip) {
		return p.taken < p.capacity
	}
	return p.bySubnet[SubnetOf(ip)] < p.limit()
}

// add counts places as taken by a peer at ip, or with a negative change as given back.
func (p *subnetQuota) add(ip netip.Addr, change int) {
	p.taken += change
	p.bySubnet.add(SubnetOf(ip), change)
}
