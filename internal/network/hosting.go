package network

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tracker may run at home, behind a router that forwards a port to it. The nodes in that home then have two troubles.
// Without hairpin NAT they cannot dial the tracker by its public address, so they need a local one (WithLocalAddr).
// And the tracker sees them at addresses that are of no use to anybody outside, so they work out their outer ones (outerReachability).

// Hosting describes a Host on an operator's machine. The zero value suits any other.
type Hosting struct {
	// TrackerMayBeLocal has the Host try its own machine for a tracker that does not answer at its public address.
	TrackerMayBeLocal bool
	// Advertised is the host:port at which the operator says that a seed can be dialled.
	Advertised string
	// AtHome has a seed or a tracker give way to its link's other users, as a volunteer does.
	AtHome bool

	// OnCaller, if set, hears of each peer that dials the Host, or gets to it through a relay. It must not block.
	OnCaller func(from netip.Addr, path Path)
	// OnHTTP, if set, takes each TCP connection that does not begin with TLS, so that a web page can share the Host's port.
	OnHTTP func(net.Conn)
}

// WithLocalAddr returns a tracker's addresses, followed by the first one's port at an IP address of this machine.
// Trying that is safe wherever the tracker is, since whoever answers must prove the tracker's key.
func WithLocalAddr(addrs []string, ip netip.Addr) []string {
	if len(addrs) == 0 || ipOf(addrs[0]).IsLoopback() {
		return addrs
	}
	if !ip.IsValid() || ip.IsUnspecified() {
		ip = localhost()
	}
	_, port, _ := net.SplitHostPort(addrs[0]) // the catalogue has checked it
	return append(slices.Clip(addrs), net.JoinHostPort(ip.String(), port))
}

// IsPublic reports whether ip is routed on the Internet.
func IsPublic(ip netip.Addr) bool { return ip.IsGlobalUnicast() && !isPrivate(ip.Unmap()) }

// outerReachability returns what the world would find, if a tracker with a public address has seen this node at a
// private one, and so is behind the same router. Otherwise it returns nil.
//
// Nobody inside can test the router's forwarding. So a seed takes the operator's word that it can be dialled, and a volunteer assumes not.
func (r *reachMonitor) outerReachability(v *wire.Reachability, tracker wire.Peer) *wire.Reachability {
	h := r.host
	if !isInside(v.Addr.Addr()) || len(tracker.Addrs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	router, _ := resolve(ctx, tracker.Addrs[0]) // the next verdict tries again
	if len(router) == 0 || !IsPublic(router[0].Addr()) {
		return nil
	}
	outer := &wire.Reachability{Dialable: h.role == wire.Seed, Addr: netip.AddrPortFrom(router[0].Addr(), v.Addr.Port())}
	if advertised, _ := resolve(ctx, h.hosting.Advertised); len(advertised) > 0 {
		outer.Addr = advertised[0]
	}
	return outer
}
