// Package outside works out how people outside can get to a swarm that runs on this machine, and tells its operator.
//
// No third party is asked. So from here it can be known that a swarm cannot be reached, but that it can is known
// only when somebody comes. Locate says the first, or that it cannot tell. A Witness says the second.
package outside

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
)

const lookupTimeout = 5 * time.Second

// anyPublicIP stands for the Internet when looking up a route. No packet is sent to it.
func anyPublicIP() netip.Addr { return netip.AddrFrom4([4]byte{198, 51, 100, 1}) }

// A Site is where a tracker and the seed beside it are to be found.
type Site struct {
	// Tracker and Seed are each a host:port.
	Tracker, Seed string
	// Local is the tracker's address on the home's own network, if Tracker is a router's. Without hairpin NAT, only this one works there.
	Local string
	// Outlook says who can get to the site, as far as is known, and what to do about it.
	Outlook string
}

// TrackerAddrs returns the addresses to sign for the tracker.
func (s Site) TrackerAddrs() []string {
	if s.Local == "" {
		return []string{s.Tracker}
	}
	return []string{s.Tracker, s.Local}
}

// facts are what this machine can find out by itself.
type facts struct {
	// given is the host:port that the operator gave for the tracker, if any, and givenIP is what that resolves to.
	given   string
	givenIP netip.Addr
	// listen is this machine's address toward the Internet, and the tracker's port. The seed has the next port.
	listen netip.AddrPort
	ownIPs []netip.Addr
	router routerAnswer
}

// Locate returns the site of a tracker that listens on port. Given is its public host:port, or empty if that is to be
// found out. If this machine is behind a router, Locate has the ports forwarded, unless router is nil.
func Locate(ctx context.Context, given string, port uint16, router *Router) Site {
	f := facts{given: given, ownIPs: ownIPs()}
	f.listen = netip.AddrPortFrom(mainIP(f.ownIPs), port)
	if given != "" {
		f.givenIP = lookUp(ctx, given)
	}
	if router != nil && f.needsRouter() {
		f.router = router.ask(ctx, port)
	}
	return f.site()
}

func (f facts) needsRouter() bool {
	if f.given == "" {
		return !network.IsPublic(f.listen.Addr())
	}
	return network.IsPublic(f.givenIP) && !slices.Contains(f.ownIPs, f.givenIP)
}

// site decides on the addresses, and puts the outlook into words.
func (f facts) site() Site {
	s := Site{Tracker: f.given}
	routerIsPublic := network.IsPublic(f.router.outer)
	switch {
	case f.given != "":
	case routerIsPublic && f.router.trackerPort != 0:
		s.Tracker = netip.AddrPortFrom(f.router.outer, f.router.trackerPort).String()
	case routerIsPublic:
		s.Tracker = netip.AddrPortFrom(f.router.outer, f.listen.Port()).String()
	default:
		s.Tracker = f.listen.String()
	}
	host, portText, _ := net.SplitHostPort(s.Tracker)
	port, _ := strconv.Atoi(portText)
	seedPort := port + 1
	forwarded := int(f.router.trackerPort) == port && f.router.seedPort != 0
	if forwarded {
		seedPort = int(f.router.seedPort)
	}
	s.Seed = net.JoinHostPort(host, strconv.Itoa(seedPort))
	if f.needsRouter() && s.Tracker != f.listen.String() {
		s.Local = f.listen.String()
	}
	s.Outlook = f.outlook(host, fmt.Sprintf("ports %d and %d", port, seedPort), forwarded)
	return s
}

func (f facts) outlook(host, ports string, forwarded bool) string {
	const (
		cannot     = "This swarm cannot be reached from the Internet: "
		cannotTell = "Kestrel cannot tell whether this swarm can be reached from the Internet, until somebody comes. "
	)
	outer := f.router.outer
	forward := fmt.Sprintf("forward %s, for TCP and UDP, to %s (%d and %d)", ports, f.listen.Addr(), f.listen.Port(), f.listen.Port()+1)
	switch {
	case f.given != "" && !f.givenIP.IsValid():
		return cannot + "the name " + host + " has no address, as far as this machine can find."
	case f.givenIP.IsLoopback():
		return cannot + host + " works only on this machine."
	case f.given != "" && !network.IsPublic(f.givenIP):
		return cannot + host + " works only on your own network or VPN."
	case !f.needsRouter():
		return cannotTell + "Any firewall must let in " + ports + ", for TCP and UDP."
	case f.given == "" && !outer.IsValid():
		return cannot + "the link works only on your own network, since no router answers UPnP or NAT-PMP.\n" +
			"Turn one of them on in your router. Or have it " + forward + ", and give its public address to --address."
	case f.given == "" && !network.IsPublic(outer):
		return cannot + "the link works only on your own network, since your router's address, " + outer.String() + ", is behind another NAT.\n" +
			"Ask your provider for a public address. Or put your friends on a VPN, and give this machine's address there to --address."
	case network.IsPublic(outer) && f.given != "" && outer != f.givenIP:
		return cannotTell + "Probably it cannot: your router's address is " + outer.String() + ", and " + host + " is not that."
	case forwarded && network.IsPublic(outer):
		return cannotTell + "Probably it can: your router has agreed to forward " + ports + "."
	}
	return cannotTell + "Your router must " + forward + "."
}

// lookUp returns the address of a host:port, over IPv4 if it has one, or none.
func lookUp(ctx context.Context, addr string) (ip netip.Addr) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(addr)
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host) // the outlook says so if there is none
	for _, each := range ips {
		if !ip.Is4() {
			ip = each.Unmap()
		}
	}
	return ip
}

func ownIPs() (ips []netip.Addr) {
	addrs, _ := net.InterfaceAddrs() // if the system will not say, we know of none
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			ips = append(ips, prefix.Addr())
		}
	}
	return ips
}

// mainIP returns the address that this machine sends to the Internet from, or else any that it has.
func mainIP(own []netip.Addr) netip.Addr {
	c, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(anyPublicIP(), 1)))
	switch {
	case err == nil:
		defer c.Close()
		return c.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
	case len(own) > 0:
		return own[0]
	}
	return netip.AddrFrom4([4]byte{127, 0, 0, 1})
}
