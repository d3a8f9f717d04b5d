package network

import (
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Vet returns a peer's description of itself without any address that cannot be its own, given the subnet that it
// connected from. Every description must be vetted before it is passed on or dialled. Otherwise a peer could aim
// the swarm's dials at a third party, or at the dialler's own machine.
//
// The first address must be in that subnet. The others are tried only by peers behind the same
// router, or over IPv6, and must be of a kind that fits.
func Vet(p wire.Peer, seen netip.Prefix) wire.Peer {
	claimed := p.Addrs
	p.Addrs = nil
	if len(claimed) == 0 {
		return p
	}
	// A peer on this node's own network connects from a private address, so the
	// public address that it states has to be believed.
	outer := ipOf(claimed[0]).Unmap()
	insider := isPrivate(seen.Addr()) || seen.Addr().IsLoopback()
	believed := insider && outer.IsGlobalUnicast() && !isPrivate(outer)
	if !seen.Contains(outer) && !believed {
		if p.Reach == wire.ReachDialable {
			// The peer has no usable address left, so others must call it through a tracker.
			p.Reach = wire.ReachUnknown
		}
		return p
	}
	p.Addrs = claimed[:1:1]
	if p.Role == wire.Tracker {
		// Every address of a tracker gets dialled, so only the operator's catalogue may give it more than one.
		return p
	}
	for _, addr := range claimed[1:] {
		ip := ipOf(addr).Unmap()
		mayBeItsOwn := ip.IsGlobalUnicast() && (isPrivate(ip) || ip.Is6())
		if mayBeItsOwn {
			p.Addrs = append(p.Addrs, addr)
		}
	}
	return p
}

// SubnetOfPeer returns the subnet of a vetted peer's public address. All peers that have no such address count as one subnet.
func SubnetOfPeer(p wire.Peer) netip.Prefix {
	if len(p.Addrs) == 0 {
		return netip.Prefix{}
	}
	return SubnetOf(ipOf(p.Addrs[0]))
}
