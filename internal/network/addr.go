package network

import (
	"net"
	"net/netip"
	"slices"
)

// maxLocalAddrs is how many of its own interface addresses a node advertises to other peers.
const maxLocalAddrs = 4

func localhost() netip.Addr { return netip.AddrFrom4([4]byte{127, 0, 0, 1}) }

func isLocalhost(ip netip.Addr) bool { return ip == localhost() || ip == netip.IPv6Loopback() }

func isPublic6(ip netip.Addr) bool { return ip.Is6() && ip.IsGlobalUnicast() && !ip.IsPrivate() }

// localIPs returns the addresses, other than loopback and link-local ones, that the
// sockets can be reached at from the same network.
func (h *Host) localIPs() []netip.Addr {
	ips, _ := listLocalIPs(h.sockets.Addr().Addr()) // If the system cannot list its interfaces, the node goes on without their addresses.
	return ips
}

// listLocalIPs is like Host.localIPs, for sockets at an address, and for a caller that must not take a failure for the loss of every address.
func listLocalIPs(listen netip.Addr) (ips []netip.Addr, err error) {
	ips = []netip.Addr{listen}
	if ips[0].IsUnspecified() {
		var addrs []net.Addr
		addrs, err = net.InterfaceAddrs()
		for _, addr := range addrs {
			if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
				ips = append(ips, prefix.Addr())
			}
		}
	}
	return slices.DeleteFunc(ips, func(ip netip.Addr) bool { return !ip.IsGlobalUnicast() }), err
}

// localAddrs returns a few of the machine's IPv4 and IPv6 addresses, each with the listening port, as host:port.
func (h *Host) localAddrs() []string {
	var addrs []string
	taken := make(map[bool]int)
	ips := h.localIPs()
	// A public IPv6 address must not be crowded out by private ones, since it shows that the node has that family.
	if i := slices.IndexFunc(ips, isPublic6); i > 0 {
		ips = slices.Concat(ips[i:i+1], ips[:i], ips[i+1:])
	}
	for _, ip := range ips {
		taken[ip.Is4()]++
		if taken[ip.Is4()] <= maxLocalAddrs/2 {
			addrs = append(addrs, netip.AddrPortFrom(ip, h.Port()).String())
		}
	}
	return addrs
}
