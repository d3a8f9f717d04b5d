package network

import (
	"context"
	"net"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tracker may run at home, behind a router that forwards a port to it. Other nodes in that home then have two
// problems. Without hairpin NAT they cannot dial the tracker's public address, so they try a local one (WithLocalAddr).
// And the tracker sees only their private addresses, so they work out their public ones themselves (outerReachability).

// Hosting holds the extra settings of a Host that runs on the operator's own machine. Other Hosts use the zero value.
type Hosting struct {
	// TrackerMayBeLocal has the Host try its own machine for a tracker that does not answer at its public address.
	TrackerMayBeLocal bool
	// Advertised is the host:port at which the operator says that a seed can be dialled.
	Advertised string
	// AtHome makes a seed or a tracker yield bandwidth to the other users of
	// its Internet connection, as a volunteer does.
	AtHome bool
	// NoBirthday keeps the Host from making birthday punches, for a test bench whose rules allow none.
	NoBirthday bool

	// OnCaller, if set, is called for each peer that connects to the Host,
	// directly or through a relay. It must not block.
	OnCaller func(from netip.Addr, path Path)
	// OnHTTP, if set, takes each TCP connection that does not begin with TLS, so that a web page can share the Host's port.
	OnHTTP func(net.Conn)
	// OnThisMachine, if set, reports whether a peer runs on this machine, so that traffic with it costs the owner nothing.
	OnThisMachine func(wire.PeerID) bool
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
	// The address was validated when the catalogue was read, so splitting it cannot fail.
	_, port, _ := net.SplitHostPort(addrs[0])
	return append(slices.Clip(addrs), net.JoinHostPort(ip.String(), port))
}

// IsPublic reports whether ip is routed on the Internet.
func IsPublic(ip netip.Addr) bool { return ip.IsGlobalUnicast() && !isPrivate(ip.Unmap()) }

// outerReachability returns this node's reachability from the Internet, when the tracker that tested it is behind
// the same router and so saw only a private address. In any other case it returns nil.
//
// The router's port forwarding cannot be tested from inside. So a seed assumes that it can be
// dialled, as its operator says, and a volunteer assumes that it cannot.
func (r *reachMonitor) outerReachability(v *wire.Reachability, tracker wire.Peer) *wire.Reachability {
	h := r.host
	if !isInside(v.Addr.Addr()) || len(tracker.Addrs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	defer cancel()
	// If a DNS lookup fails, it is tried again after the tracker next tests whether this node can be dialled.
	advertised, _ := h.resolver.resolve(ctx, h.hosting.Advertised)
	if len(advertised) > 0 && IsPublic(advertised[0].Addr()) {
		return &wire.Reachability{Dialable: h.role == wire.Seed, Addr: advertised[0]}
	}
	router, _ := h.resolver.resolve(ctx, tracker.Addrs[0])
	if len(router) == 0 || !IsPublic(router[0].Addr()) {
		return nil
	}
	outer := &wire.Reachability{Dialable: h.role == wire.Seed, Addr: netip.AddrPortFrom(router[0].Addr(), v.Addr.Port())}
	if len(advertised) > 0 {
		outer.Addr = advertised[0]
	}
	return outer
}
