package network

import (
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Vet returns a peer's description of itself without the addresses that it has no
// business naming, given the subnet that it connected from. Whoever passes a description
// on, or dials by it, must vet it first. Otherwise a peer could aim the swarm's dials at
// a third party, or at the dialler's own machine.
//
// The first address must be in that subnet. The others are tried only by peers behind the same
// router, or over IPv6, and must be of a kind that fits.
func Vet(p wire.Peer, seen netip.Prefix) wire.Peer {
	claimed := p.Addrs
	p.Addrs = nil
	if len(claimed) == 0 {
		return p
	}
	// From our own network we cannot see a peer's outer address, and have to take its word.
	outer, insider := ipOf(claimed[0]).Unmap(), isPrivate(seen.Addr()) || seen.Addr().IsLoopback()
	if !seen.Contains(outer) && !(insider && outer.IsGlobalUnicast() && !isPrivate(outer)) {
		if p.Reach == wire.ReachDialable {
			p.Reach = wire.ReachUnknown // so that others call it through a tracker
		}
		return p
	}
	p.Addrs = claimed[:1:1]
	if p.Role == wire.Tracker {
		return p // a tracker is dialled at all of its addresses, so only the operator may give it more
	}
	for _, addr := range claimed[1:] {
		if ip := ipOf(addr).Unmap(); ip.IsGlobalUnicast() && (isPrivate(ip) || ip.Is6()) {
			p.Addrs = append(p.Addrs, addr)
		}
	}
	return p
}
