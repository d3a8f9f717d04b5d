package wire

import "net/netip"

// ReachNone is a node's reach in an address family that it does not have. It is never sent.
const ReachNone Reach = 255

// Families says how a node can be reached in each address family.
type Families struct{ IPv4, IPv6 Reach }

// Families works out a peer's reach in each family. Its Reach was tested in the family of its first address. IPv6 beside IPv4 is
// taken to be behind a firewall, which a punch gets through, and IPv4 beside IPv6 to be behind a NAT that no tracker has seen.
// A peer that shows no public address may have either family.
func (p Peer) Families() Families {
	f := Families{IPv4: ReachNone, IPv6: ReachNone}
	var first netip.Addr
	for i, text := range p.Addrs {
		addr, _ := netip.ParseAddrPort(text)
		ip := addr.Addr().Unmap()
		switch {
		case i == 0:
			first = ip
		case ip.Is4():
			f.IPv4 = ReachSymmetric
		case isGlobal(ip):
			f.IPv6 = ReachCone
		}
	}
	switch {
	case !isGlobal(first):
		return Families{IPv4: p.Reach, IPv6: p.Reach}
	case first.Is4():
		f.IPv4 = p.Reach
	default:
		f.IPv6 = p.Reach
	}
	return f
}

func isGlobal(ip netip.Addr) bool { return ip.IsGlobalUnicast() && !ip.IsPrivate() }

// Meets reports whether two nodes may be able to connect without a relay, in either family.
func (f Families) Meets(other Families) bool {
	meet := func(a, b Reach) bool { return a != ReachNone && b != ReachNone && a.Meets(b) }
	return meet(f.IPv4, other.IPv4) || meet(f.IPv6, other.IPv6)
}
