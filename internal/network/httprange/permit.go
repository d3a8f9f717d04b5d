package httprange

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"syscall"
)

// ErrForbidden reports a download address inside this machine's own network, which a swarm outside it may not use.
var ErrForbidden = errors.New("the address is inside this machine's own network, where a swarm with trackers on the Internet may not send it")

// Beside returns a Config.Permit for a swarm whose trackers are at the given host:ports. It permits the public
// Internet, and a local network only if all of the trackers are in it or on this machine. Otherwise an operator
// could have volunteers send requests to their own routers and printers.
func Beside(trackers []string) func(netip.Addr) error {
	return func(ip netip.Addr) error { return permitAmong(net.InterfaceAddrs, ip, trackers) }
}

// permitAmong is the rule of Beside, for a machine whose addresses are listed by a function. A system that never lets a process
// list them leaves only the private ranges to go by. Any other failure passes, and until then no address can be judged.
func permitAmong(list func() ([]net.Addr, error), ip netip.Addr, trackers []string) error {
	own, err := list()
	isBarred := errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EAFNOSUPPORT) || errors.Is(err, syscall.EPROTONOSUPPORT) || errors.Is(err, errors.ErrUnsupported)
	if refusal := permit(ip, trackers, own); refusal != nil || err == nil || isBarred {
		return refusal
	}
	return fmt.Errorf("cannot tell whether %v is inside this machine's own network: %w", ip, err)
}

// permit is the rule of Beside, for a machine whose interfaces have the given addresses.
func permit(ip netip.Addr, trackers []string, own []net.Addr) error {
	ip = ip.Unmap().WithZone("")
	lan, isLocal := localNetworkOf(translated(ip), own)
	outside := func(tracker string) bool { return !vouchesFor(tracker, lan) }
	forbidden := isLocal && (len(trackers) == 0 || slices.ContainsFunc(trackers, outside))
	if forbidden {
		return fmt.Errorf("refusing to download from %v: %w", ip, ErrForbidden)
	}
	return nil
}

// IsStandIn reports whether ip is one that a tunnel on this machine has given to some name on the Internet. Such a tunnel takes
// its addresses from 198.18.0.0/15, and puts at least half of that range on its interface.
func IsStandIn(ip netip.Addr) bool {
	own, _ := net.InterfaceAddrs()
	return isStandIn(ip.Unmap(), own)
}

func isStandIn(ip netip.Addr, own []net.Addr) (standIn bool) {
	for _, addr := range own {
		network, err := netip.ParsePrefix(addr.String())
		if err != nil || !network.Contains(ip) {
			continue
		}
		if network.Bits() > 16 || network.Addr() == ip {
			return false
		}
		standIn = netip.MustParsePrefix("198.18.0.0/15").Contains(ip)
	}
	return standIn
}

// ownersChoiceKey marks the context of a request to the user's own mirror, which Config.Permit does not judge.
type ownersChoiceKey struct{}

// markIfMirror marks a request to u if that is on the mirror's site, unless the signed address has redirected there.
func (f *File) markIfMirror(ctx context.Context, start, u *url.URL) context.Context {
	onMirror := f.mirror != nil && u.Scheme == f.mirror.Scheme && u.Host == f.mirror.Host
	if onMirror && start != f.address {
		return context.WithValue(ctx, ownersChoiceKey{}, true)
	}
	return ctx
}

// CheckForMembers returns an error if the members of a swarm with the given trackers would all refuse a web address.
// It looks no name up, since this machine may be given a private address for a server that others reach at a public one.
func CheckForMembers(address string, trackers []string) error {
	u, err := url.Parse(address)
	if err != nil {
		return err
	}
	host := strings.TrimSuffix(strings.ToLower(u.Hostname()), ".")
	if host == "localhost" || strings.HasSuffix(host, ".localhost") {
		host = "127.0.0.1"
	}
	if ip, err := netip.ParseAddr(host); err == nil {
		return permit(ip, trackers, nil)
	}
	if isLocalName(host) && slices.ContainsFunc(trackers, isOnTheInternet) {
		return fmt.Errorf("refusing to download from %s: %w", host, ErrForbidden)
	}
	return nil
}

func isOnTheInternet(tracker string) bool {
	host, _, _ := net.SplitHostPort(strings.ToLower(tracker))
	if ip, err := netip.ParseAddr(host); err == nil {
		_, isLocal := localNetworkOf(ip.Unmap(), nil)
		return !isLocal
	}
	return !isLocalName(host)
}

// translated returns the IPv4 address that NAT64 or 6to4 would send a packet for ip to, or else ip itself.
func translated(ip netip.Addr) netip.Addr {
	raw := ip.As16()
	switch {
	case netip.MustParsePrefix("64:ff9b::/32").Contains(ip):
		return netip.AddrFrom4([4]byte(raw[12:]))
	case netip.MustParsePrefix("2002::/16").Contains(ip):
		return netip.AddrFrom4([4]byte(raw[2:]))
	}
	return ip
}

// vouchesFor reports whether a tracker is in lan, or on this machine. It makes no DNS lookup, because a name's owner
// could point it anywhere, and trusts only names that cannot be registered on the Internet.
func vouchesFor(tracker string, lan netip.Prefix) bool {
	host, _, _ := net.SplitHostPort(strings.ToLower(tracker))
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip.IsLoopback() || lan.Contains(ip.Unmap())
	}
	return host == "localhost" || (isLocalName(host) && lan.Addr().IsGlobalUnicast())
}

// isLocalName reports whether a name in lower case is one that cannot be registered on the Internet.
func isLocalName(host string) bool {
	hasSuffix := func(suffix string) bool { return strings.HasSuffix(host, suffix) }
	return !strings.Contains(host, ".") || slices.ContainsFunc([]string{".local", ".lan", ".internal", ".home.arpa"}, hasSuffix)
}

// localNetworkOf reports whether ip is private or on one of this machine's own networks, and returns that network.
func localNetworkOf(ip netip.Addr, own []net.Addr) (lan netip.Prefix, isLocal bool) {
	// A loopback, link-local or multicast address counts as a local network by itself.
	if !ip.IsGlobalUnicast() {
		return netip.PrefixFrom(ip, ip.BitLen()), true
	}
	networks := []string{"10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "fc00::/7", "0.0.0.0/8"}
	// The machine's own networks count as local too, since a home's IPv6 addresses are public ones behind a firewall.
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
