package httprange

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// ErrForbidden reports an address that a swarm may not send this machine to.
var ErrForbidden = errors.New("it is in this machine's own network, and the swarm's trackers are not")

// Beside returns a Config.Permit for a swarm whose trackers are at the given host:ports. It permits the public
// Internet, and any local network that all of the trackers are in. Trackers on this machine permit everything.
// Otherwise an operator could have volunteers send requests to their own routers and printers.
func Beside(trackers []string) func(netip.Addr) error {
	return func(ip netip.Addr) error {
		ip = ip.Unmap().WithZone("")
		lan, isLocal := localNetworkOf(ip)
		outside := func(tracker string) bool { return !vouchesFor(tracker, lan) }
		if isLocal && (len(trackers) == 0 || slices.ContainsFunc(trackers, outside)) {
			return fmt.Errorf("refusing to call %v: %w", ip, ErrForbidden)
		}
		return nil
	}
}

// vouchesFor reports whether a tracker is in lan, or on this machine. It looks up no name, because whoever owns
// one could make it point anywhere. It believes only the names that nobody on the Internet can own.
func vouchesFor(tracker string, lan netip.Prefix) bool {
	host, _, _ := net.SplitHostPort(strings.ToLower(tracker))
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.IsLoopback() || lan.Contains(ip.Unmap())
	}
	hasSuffix := func(suffix string) bool { return strings.HasSuffix(host, suffix) }
	localName := !strings.Contains(host, ".") || slices.ContainsFunc([]string{".local", ".lan", ".internal", ".home.arpa"}, hasSuffix)
	return host == "localhost" || (localName && lan.Addr().IsGlobalUnicast())
}

// localNetworkOf returns the network of an address that the Internet at large cannot reach, or should not.
func localNetworkOf(ip netip.Addr) (lan netip.Prefix, isLocal bool) {
	if !ip.IsGlobalUnicast() { // loopback, link-local and the like
		return netip.PrefixFrom(ip, ip.BitLen()), true
	}
	networks := []string{"10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7", "0.0.0.0/8"}
	own, _ := net.InterfaceAddrs() // with IPv6, a home's addresses are public ones behind a firewall
	for _, addr := range own {
		networks = append(networks, addr.String())
	}
	for _, network := range networks {
		if lan, err := netip.ParsePrefix(network); err == nil && lan.Contains(ip) {
			return lan, true
		}
	}
	return netip.Prefix{}, false
}
