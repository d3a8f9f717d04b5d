package lan

import (
	"errors"
	"net"
	"net/netip"
	"regexp"
	"slices"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// Port is the UDP port at which members listen for announcements.
const Port = 4099

// A link is this machine's place on one LAN, in one address family.
type link struct {
	// device is the index of the network interface.
	device int
	// prefix is the machine's own address, with the length of the LAN's prefix.
	prefix netip.Prefix
}

// group returns the multicast address of announcements. No router passes either on.
func (l link) group() netip.AddrPort {
	if l.prefix.Addr().Is4() {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{239, 255, 75, 67}), Port)
	}
	return netip.AddrPortFrom(netip.MustParseAddr("ff12::4b43"), Port)
}

// listen returns a socket that receives the link's announcements, and those that are sent to this machine alone.
func (l link) listen() (*net.UDPConn, error) {
	device, err := net.InterfaceByIndex(l.device)
	if err != nil {
		return nil, err
	}
	network := "udp6"
	if l.prefix.Addr().Is4() {
		network = "udp4"
	}
	return net.ListenMulticastUDP(network, device, net.UDPAddrFromAddrPort(l.group()))
}

// speak returns a socket whose multicasts go to the link, whatever the machine's routes are, and which receives their answers.
func (l link) speak() (*net.UDPConn, error) {
	device, err := net.InterfaceByIndex(l.device)
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: l.prefix.Addr().AsSlice()})
	if err != nil {
		return nil, err
	}
	if l.prefix.Addr().Is4() {
		err = ipv4.NewPacketConn(socket).SetMulticastInterface(device)
	} else {
		err = ipv6.NewPacketConn(socket).SetMulticastInterface(device)
	}
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// findLinks returns the LANs on which a node that listens at the given address can be dialled.
func findLinks(listen netip.Addr) (links []link) {
	// Errors are ignored. A machine that cannot list its interfaces has no LAN.
	devices, _ := net.Interfaces()
	tunnels := tunnelDevices()
	for _, device := range devices {
		if !isEthernet(device) || tunnels[device.Index] {
			continue
		}
		addrs, _ := device.Addrs()
		for _, prefix := range lanPrefixes(addrs) {
			if listen.IsUnspecified() || listen == prefix.Addr() {
				links = append(links, link{device.Index, prefix})
			}
		}
	}
	return links
}

// tunnelName matches the names that VPNs give to interfaces which pass for Ethernet.
var tunnelName = regexp.MustCompile(`(?i)^(u?tun|tap|wg|zt|feth|ppp|ham|ipsec)|vpn|tailscale|zerotier|wireguard`)

// isEthernet reports whether an interface is a working Ethernet or Wi-Fi one, as far as its flags and its name can tell.
func isEthernet(device net.Interface) bool {
	const needed = net.FlagUp | net.FlagBroadcast | net.FlagMulticast
	const macBytes = 6
	isShared := device.Flags&(needed|net.FlagLoopback|net.FlagPointToPoint) == needed
	return isShared && len(device.HardwareAddr) == macBytes && !tunnelName.MatchString(device.Name)
}

// lanPrefixes returns one of an interface's addresses for each LAN prefix that it is in. An interface with a public or
// carrier's IPv4 address has none: its neighbours are a provider's other customers, and traffic with them may be billed.
func lanPrefixes(addrs []net.Addr) (prefixes []netip.Prefix) {
	for _, addr := range addrs {
		prefix, _ := netip.ParsePrefix(addr.String())
		ip := prefix.Addr()
		switch {
		case ip.Is4() && !isLocal(ip):
			return nil
		case !ip.Is4() && !ip.IsGlobalUnicast(), prefix.IsSingleIP():
		case !slices.ContainsFunc(prefixes, prefix.Overlaps):
			prefixes = append(prefixes, prefix)
		}
	}
	return prefixes
}

func isLocal(ip netip.Addr) bool { return ip.IsPrivate() || ip.IsLinkLocalUnicast() }

// SourceToward returns the address from which this machine would send to another, or the zero address if it has no route.
func SourceToward(to netip.Addr) netip.Addr {
	// Connecting a UDP socket sends nothing.
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(to, Port)))
	if err != nil {
		return netip.Addr{}
	}
	defer socket.Close()
	return socket.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

// isOnLink reports whether an address is on one of the links, and is not routed into a tunnel in spite of that.
func isOnLink(links []link, ip netip.Addr) bool {
	source := SourceToward(ip)
	return slices.ContainsFunc(links, func(l link) bool { return l.prefix.Contains(ip) && l.prefix.Contains(source) })
}
