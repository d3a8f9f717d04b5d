package network

import (
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// MayShareLAN reports whether a peer may be another machine on this one's LAN, judging by its addresses.
func (h *Host) MayShareLAN(p wire.Peer) bool {
	// A chat's first dials come before any dial-back, so the addresses at which trackers and stand-ins see this node count too.
	var observed []netip.AddrPort
	h.introducers.mu.Lock()
	for _, i := range h.introducers.all {
		observed = append(observed, i.observedAddr)
	}
	h.introducers.mu.Unlock()

	h.mu.Lock()
	defer h.mu.Unlock()
	observed = append(observed, h.reach.observedAddrs()...)
	observed = append(observed, netip.AddrPortFrom(h.reach.public, 0))
	return slices.ContainsFunc(observed, func(own netip.AddrPort) bool { return mayShareLAN(h.reach.self, own.Addr().Unmap(), p) })
}

// MayBeUnnamedOnLAN is like MayShareLAN, but is false for a member that FindNearby has found. A private node finds only those
// that its user has named.
func (h *Host) MayBeUnnamedOnLAN(p wire.Peer) bool {
	return h.MayShareLAN(p) && len(h.nearby.AddrsOf(p.ID)) == 0
}

func mayShareLAN(self wire.Peer, public netip.Addr, p wire.Peer) bool {
	for i, addr := range p.Addrs {
		ip := ipOf(addr)
		sameRouter := i == 0 && ip.IsValid() && ip == public && !ip.IsLoopback()
		if sameRouter || isInAny(ipv6SubnetsOf(self), ip) {
			return true
		}
	}
	return false
}
