// Package outside works out how people on the Internet can reach a swarm that runs on this machine, and tells its operator.
//
// It asks no outside service. So Locate can sometimes prove that a swarm is unreachable, but never that it is reachable.
// That is known only when somebody connects, which a Witness reports.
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

// A Site holds the addresses at which a tracker and the seed beside it can be reached.
type Site struct {
	// Tracker and Seed are each a host:port.
	Tracker, Seed string
	// Local is the tracker's address on the home network, and is set only if Tracker is the router's public address. If the
	// router lacks hairpin NAT, machines in the home can use only Local.
	Local string
	// Guessed means that the addresses may be wrong, because no router has reported a public one, or the given name could
	// not be looked up.
	Guessed bool
	// Outlook is a message for the operator. It says who can reach the swarm, as far as is known, and how to fix that.
	Outlook string
}

// TrackerAddrs returns the tracker's addresses, as they should be signed into the catalogue.
func (s Site) TrackerAddrs() []string {
	if s.Local == "" {
		return []string{s.Tracker}
	}
	return []string{s.Tracker, s.Local}
}

// The type facts holds what this machine can find out about its own addresses, without any outside service.
type facts struct {
	// given is the host:port that the operator gave for the tracker, if any, and givenIP is what that resolves to.
	given   string
	givenIP netip.Addr
	// listen is the address from which this machine reaches the Internet, with the tracker's port. The seed listens on the
	// port after it.
	listen netip.AddrPort
	ownIPs []netip.Addr
	router routerAnswer
}

// Locate returns the site of a tracker that listens on port. The argument given is the tracker's public host:port, or empty
// if Locate should discover it. If this machine is behind a router, Locate asks it to forward the ports, unless router is
// nil.
func Locate(ctx context.Context, given string, port uint16, router *Router) Site {
	f := facts{given: given, ownIPs: ownIPs()}
	f.listen = netip.AddrPortFrom(mainIP(f.ownIPs), port)
	paused := router != nil && router.isPaused()
	if paused {
		literal, _ := netip.ParseAddrPort(given) // A name stays unknown, as if its server were late.
		f.givenIP = literal.Addr().Unmap()
	} else if given != "" {
		f.givenIP = lookUp(ctx, given)
	}
	if router != nil && f.mayNeedRouter() {
		f.router = router.ask(ctx, port)
	}
	site := f.site()
	if paused && f.nameIsUnknown() {
		site.Outlook = "Kestrel cannot tell whether this swarm can be reached from the Internet, because it looks up no name during a pause."
	}
	return site
}

// mayNeedRouter is like needsRouter, but is also true of a machine at home whose name cannot be looked up just now, as
// before the line is up.
func (f facts) mayNeedRouter() bool {
	return f.needsRouter() || (f.nameIsUnknown() && !network.IsPublic(f.listen.Addr()))
}

func (f facts) nameIsUnknown() bool { return f.given != "" && !f.givenIP.IsValid() }

func (f facts) needsRouter() bool {
	if f.given == "" {
		return !network.IsPublic(f.listen.Addr())
	}
	return network.IsPublic(f.givenIP) && !slices.Contains(f.ownIPs, f.givenIP)
}

// site chooses the tracker's and the seed's addresses from the facts, and writes the message for the operator.
func (f facts) site() Site {
	s := Site{Tracker: f.given}
	routerIsPublic := network.IsPublic(f.router.outer)
	switch {
	case f.given != "":
		s.Guessed = f.nameIsUnknown()
	case routerIsPublic && f.router.trackerPort != 0:
		s.Tracker = netip.AddrPortFrom(f.router.outer, f.router.trackerPort).String()
	case routerIsPublic:
		s.Tracker = netip.AddrPortFrom(f.router.outer, f.listen.Port()).String()
	default:
		s.Tracker = f.listen.String()
		s.Guessed = f.needsRouter()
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
		cannotTell = "Kestrel cannot tell whether this swarm can be reached from the Internet, until somebody connects. "
	)
	outer := f.router.outer
	forward := fmt.Sprintf("forward %s, for TCP and UDP, to %s (%d and %d)", ports, f.listen.Addr(), f.listen.Port(), f.listen.Port()+1)
	routerHasOtherAddress := network.IsPublic(outer) && f.given != "" && outer != f.givenIP
	switch {
	case f.nameIsUnknown():
		return cannot + "the name " + host + " has no address, as far as this machine can find."
	case f.givenIP.IsLoopback():
		return cannot + host + " works only on this machine."
	case f.given != "" && !network.IsPublic(f.givenIP):
		return cannot + host + " works only on your own network or VPN."
	case !f.needsRouter():
		return cannotTell + "If this machine has a firewall, it must let in " + ports + ", for TCP and UDP."
	case f.given == "" && !outer.IsValid():
		return cannot + "the link works only on your own network, since no router answers UPnP or NAT-PMP.\n" +
			"Turn one of them on in your router. Or have the router " + forward + ", and give its public address to --address."
	case f.given == "" && !network.IsPublic(outer):
		return cannot + "the link works only on your own network, since your router's address, " + outer.String() + ", is behind another NAT.\n" +
			"Ask your provider for a public address. Or put your friends on a VPN, and give this machine's address there to --address."
	case routerHasOtherAddress:
		return cannotTell + "Probably it cannot, because your router's public address is " + outer.String() + ", but " + host + " leads to a different one."
	case forwarded && network.IsPublic(outer):
		return cannotTell + "Probably it can: your router has agreed to forward " + ports + "."
	}
	return cannotTell + "Your router must " + forward + "."
}

// lookUp resolves the host of a host:port, preferring IPv4. It returns the zero Addr if the host has no address.
func lookUp(ctx context.Context, addr string) (ip netip.Addr) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	host, _, _ := net.SplitHostPort(addr)
	// The error is ignored. A failed DNS lookup gives no addresses, and the operator is then told that the name has none.
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host)
	for _, each := range ips {
		if !ip.Is4() {
			ip = each.Unmap()
		}
	}
	return ip
}

func ownIPs() (ips []netip.Addr) {
	addrs, _ := net.InterfaceAddrs() // If the system cannot list its addresses, the result is empty.
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
			ips = append(ips, prefix.Addr())
		}
	}
	return ips
}

// mainIP returns the source address of this machine's route to the Internet. Without such a route, it returns any of the
// machine's addresses.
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
