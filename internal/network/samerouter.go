package network

import (
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// MayShareLAN reports whether a peer may be another machine on this one's LAN, judging by its addresses.
func (h *Host) MayShareLAN(p wire.Peer) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return mayShareLAN(h.reach.self, h.reach.public, p)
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
