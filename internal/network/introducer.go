package network

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// StandIn is the protocol by which a seed or a donor stands in for the trackers.
const StandIn Protocol = 16

// maxReferrals is the most peers whose addresses are remembered from one introducer.
const maxReferrals = 2048

// An Introducer is a seed or a donor that tells this node about other peers, and forwards calls to
// them, while no tracker answers. It may be hostile, so the Host keeps the addresses that it gives, and
// checks each before dialling it. It is safe for concurrent use.
type Introducer struct {
	host     *Host
	id       wire.PeerID
	addr     netip.AddrPort
	overUDP  bool
	trusted  bool
	transmit func(wire.Message)

	// The fields below are guarded by the lock of the Host's set of introducers.

	// referrals holds the address that the introducer gave for each peer. It is zero for a peer that cannot be dialled.
	referrals map[wire.PeerID]netip.AddrPort
	// observedAddr is this node's public UDP address, as the introducer sees it.
	observedAddr netip.AddrPort
	// gaveReachability means that the Host learnt its reachability from this introducer, and not from a tracker.
	gaveReachability bool
}

// introducers is a Host's set of Introducers. Its lock may be held while the Host's is taken.
type introducers struct {
	mu sync.Mutex
	// all lists the introducers, with the trusted ones first.
	all      []*Introducer
	unproven unprovenDials
}

// AddIntroducer has the Host make its calls through the peer at the other end of conn, in place
// of the trackers, until the Introducer is closed. Only the operator's seeds are to be trusted.
// Send must put a message on conn, or drop it, without blocking.
func (h *Host) AddIntroducer(conn Conn, trusted bool, send func(wire.Message)) *Introducer {
	i := &Introducer{
		host:      h,
		id:        conn.Remote(),
		addr:      unmapped(conn.From()),
		overUDP:   conn.OverUDP(),
		trusted:   trusted,
		transmit:  send,
		referrals: make(map[wire.PeerID]netip.AddrPort),
	}
	set := &h.introducers
	set.mu.Lock()
	defer set.mu.Unlock()
	if trusted {
		set.all = slices.Insert(set.all, 0, i)
	} else {
		set.all = append(set.all, i)
	}
	return i
}

// Close makes the Host forget the Introducer, and the peers that it has named.
func (i *Introducer) Close() {
	set := &i.host.introducers
	set.mu.Lock()
	defer set.mu.Unlock()
	set.all = slices.DeleteFunc(set.all, func(other *Introducer) bool { return other == i })
}

// send passes a call or a reply to the introducer, without blocking. It implements channel.
func (i *Introducer) send(m wire.Message) { i.transmit(m) }

// Refer records the address of a peer that the introducer has named, and returns the peer without its
// addresses. [Host.Dial] looks the address up again, for as long as the Introducer is open.
func (i *Introducer) Refer(p wire.Peer) wire.Peer {
	var addr netip.AddrPort
	switch {
	case p.ID == i.id:
		addr = i.addr
	case p.Reach == wire.ReachDialable && len(p.Addrs) > 0:
		// Only IP addresses are accepted. A host name fails to parse, and mayName refuses the result.
		named, _ := netip.ParseAddrPort(p.Addrs[0])
		if i.mayName(named) {
			addr = unmapped(named)
		}
	}

	set := &i.host.introducers
	set.mu.Lock()
	defer set.mu.Unlock()
	if len(i.referrals) >= maxReferrals {
		// When the table of peers' addresses is full, forgetting them all is safe, since later lookups name again the
		// peers that matter.
		clear(i.referrals)
	}
	i.referrals[p.ID] = addr
	return wire.Peer{ID: p.ID, Role: min(p.Role, wire.Seed), Reach: p.Reach}
}

// mayName reports whether an introducer (a peer that stands in for the trackers) may give this node an address to dial.
// It may if it could dial that address itself. So one on the Internet cannot make this node dial its own LAN, and one on
// the LAN cannot make it dial its own machine.
func (i *Introducer) mayName(addr netip.AddrPort) bool {
	ip := addr.Addr().Unmap()
	own := i.addr.Addr()
	switch {
	case addr.Port() == 0, addr.Addr().Zone() != "":
		return false
	case ip.IsLoopback():
		return own.IsLoopback()
	case !ip.IsGlobalUnicast():
		return false
	case isPrivate(ip):
		return isPrivate(own)
	case ip.Is4():
		return true
	}
	// A public IPv6 address may belong to a machine on this node's own LAN, so it needs checking too.
	atHome := isInAny(i.host.connector.ownIPv6Subnets(), ip)
	return !atHome || SubnetOf(own).Contains(ip)
}

// ownIPv6Subnets returns the public IPv6 subnets that this machine is in.
func (cn *connector) ownIPv6Subnets() (subnets []netip.Prefix) {
	for _, ip := range cn.host.localIPs() {
		if isPublic6(ip) {
			subnets = append(subnets, SubnetOf(ip))
		}
	}
	return subnets
}

// permitDial reports whether an address that the introducer gave for a peer may be dialled, and counts the dial if so.
func (i *Introducer) permitDial(id wire.PeerID, addr netip.AddrPort) bool {
	if !i.mayName(addr) {
		return false
	}
	set := &i.host.introducers
	set.mu.Lock()
	defer set.mu.Unlock()
	return i.trusted || set.unproven.add(SubnetOf(i.addr.Addr()), id, SubnetOf(addr.Addr()), time.Now())
}

// Hear takes a message from the introducer, and reports whether it was one for the Host.
func (i *Introducer) Hear(message wire.Message) bool {
	switch m := message.(type) {
	// A birthday punch sends too many packets to be aimed on a stand-in's word.
	case *wire.Call:
		m.BirthdayReach = 0
		i.takeCall(m)
	case *wire.Reply:
		m.Birthday = false
		m.Accepted = m.Accepted && i.permitDial(m.Peer, m.Addr)
		i.host.connector.calls.replied(i.id, m)
	case *wire.Observed:
		i.noteObservedAddr(m.Addr)
	case *wire.Reachability:
		i.noteReachability(m)
	default:
		return false
	}
	return true
}

func (i *Introducer) takeCall(m *wire.Call) {
	if m.Peer == i.id || !i.permitDial(m.Peer, m.Addr) {
		i.send(&wire.Reply{Token: m.Token, Peer: m.Peer})
		return
	}
	i.host.connector.answer(wire.Peer{ID: i.id}, i, m)
}

// noteReachability takes the result of a trusted introducer's dial-back, if no tracker has yet tested this Host.
func (i *Introducer) noteReachability(v *wire.Reachability) {
	h := i.host
	h.introducers.mu.Lock()
	defer h.introducers.mu.Unlock()
	h.mu.Lock()
	defer h.mu.Unlock()
	if !i.trusted || h.reach.self.Reach != wire.ReachUnknown {
		return
	}
	i.gaveReachability = true
	h.reach.public = v.Addr.Addr()
	h.reach.self = wire.Peer{ID: h.id, Role: h.role, Reach: h.introducers.kindOfNAT()}
	if v.Dialable {
		h.reach.self.Reach = wire.ReachDialable
		h.reach.self.Addrs = []string{v.Addr.String()}
	}
	h.reach.changed.fire()
}

// noteObservedAddr records this node's public address as the introducer sees it. It takes two
// observers to detect a symmetric NAT, so this may correct what a seed found.
func (i *Introducer) noteObservedAddr(addr netip.AddrPort) {
	h := i.host
	h.introducers.mu.Lock()
	defer h.introducers.mu.Unlock()
	if i.overUDP {
		i.observedAddr = addr
	}
	fromIntroducer := slices.ContainsFunc(h.introducers.all, func(i *Introducer) bool { return i.gaveReachability })
	h.mu.Lock()
	defer h.mu.Unlock()
	mayBeWrong := fromIntroducer && h.reach.self.Reach == wire.ReachCone
	if mayBeWrong && h.introducers.kindOfNAT() == wire.ReachSymmetric {
		h.reach.self.Reach = wire.ReachSymmetric
		h.reach.changed.fire()
	}
}

// kindOfNAT tells a cone NAT from a symmetric one by the addresses that the
// introducers have observed. The lock must be held.
func (set *introducers) kindOfNAT() wire.Reach {
	var observedAddrs []netip.AddrPort
	for _, i := range set.all {
		if i.observedAddr.IsValid() {
			observedAddrs = append(observedAddrs, i.observedAddr)
		}
	}
	return kindOfNAT(observedAddrs, netip.AddrPort{})
}

// locate returns a peer with the address at which an introducer has named it, and that introducer.
// It leaves alone a peer that has addresses already, or that no introducer has an address for.
func (set *introducers) locate(p wire.Peer) (wire.Peer, *Introducer) {
	set.mu.Lock()
	defer set.mu.Unlock()
	for _, i := range set.all {
		if addr := i.referrals[p.ID]; addr.IsValid() && len(p.Addrs) == 0 {
			p.Reach = wire.ReachDialable
			p.Addrs = []string{addr.String()}
			return p, i
		}
	}
	return p, nil
}

// address returns a peer that is about to be dialled, with the address that an introducer gave for
// it. It adds no address if that introducer has used up its quota of dials.
func (set *introducers) address(p wire.Peer) wire.Peer {
	located, by := set.locate(p)
	if by == nil || !by.permitDial(p.ID, netip.MustParseAddrPort(located.Addrs[0])) {
		return p
	}
	return located
}

// permitOwnClaims returns those of the addresses that a peer has stated for itself which may be dialled now, and counts
// the dials. Nobody has checked them, so they have the quota of a stand-in's, with the peer's subnet as the introducer.
func (set *introducers) permitOwnClaims(p wire.Peer, addrs []string) []string {
	set.mu.Lock()
	defer set.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool {
		return !set.unproven.add(SubnetOf(ipOf(p.Addrs[0])), p.ID, SubnetOf(ipOf(addr)), time.Now())
	})
}

// channelsTo returns the introducers that have named a peer, and the others, which may still know it.
func (set *introducers) channelsTo(id wire.PeerID) (named, others []channel) {
	set.mu.Lock()
	defer set.mu.Unlock()
	for _, i := range set.all {
		if _, ok := i.referrals[id]; ok {
			named = append(named, i)
		} else {
			others = append(others, i)
		}
	}
	return named, others
}

// noteConn records that a peer has connected from a subnet. That proves right the addresses that stand-ins gave for it
// there, so the dials to those no longer count against their quota.
func (set *introducers) noteConn(id wire.PeerID, subnet netip.Prefix) {
	set.mu.Lock()
	defer set.mu.Unlock()
	set.unproven.prove(id, subnet)
}

// CanDial reports whether a peer answers at an address. It tries TCP from a fresh
// port, since UDP would slip in through the mapping that the peer's own Conn holds open.
func (h *Host) CanDial(ctx context.Context, id wire.PeerID, addr netip.AddrPort) bool {
	p, err := h.connector.dialTCP(ctx, id, addr)
	if err == nil {
		p.Abort()
	}
	return err == nil
}

// PublicPort returns the port at which the Host hopes to be dialled: its own, or one that its router maps to that.
func (h *Host) PublicPort() uint16 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.reach.port
}

func unmapped(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}
