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
