package wire

import "net/netip"

// The rendezvous messages share a peer's session with each of its trackers (tracker.go).
// By them a peer learns how it can be reached, and is put through to peers
// that it cannot dial.
//
//	peer               tracker                 other peer
//	Register  ------>
//	          <------  Observed
//	                   (dials the peer back)
//	          <------  Reachability
//	Call      ------>  Call  --------------->
//	          <------  Reply <---------------  Reply
//	KeepAlive ------>
//	          <------  KeepAlive
//
// A tracker passes on only addresses that it has observed, so that nobody can aim
// the swarm's dials at a stranger.

// Limits on the rendezvous protocol.
const (
	MaxRendezvousBytes = 16 << 10 // of one message's fields
	MaxObservers       = 2        // in one Reachability
)

// Register asks for a Reachability, and to be sent calls.
type Register struct {
	Role Role
	Port uint16 // where the peer hopes that it can be dialled

	// Tested is the address in the Reachability of an earlier session. If that is
	// still the one to try, a busy tracker may send no new Reachability.
	Tested netip.AddrPort
}

// Kind implements Message.
func (*Register) Kind() Kind { return KindRegister }

func (m *Register) fields(c *codec) {
	bounded(c, &m.Role, Tracker)
	number(c, &m.Port)
	c.addrPort(&m.Tested)
}

// Observed tells a peer where its packets come from.
type Observed struct {
	Addr netip.AddrPort
}

// Kind implements Message.
func (*Observed) Kind() Kind { return KindObserved }

func (m *Observed) fields(c *codec) { c.addrPort(&m.Addr) }

// Reachability says whether a tracker could dial a peer. A slow dial may overturn an
// earlier no.
type Reachability struct {
	Dialable  bool
	Addr      netip.AddrPort // that was tried
	Observers []Peer         // dialable peers that can say where they see its packets come from
}

// Kind implements Message.
func (*Reachability) Kind() Kind { return KindReachability }

func (m *Reachability) fields(c *codec) {
	c.bool(&m.Dialable)
	c.addrPort(&m.Addr)
	list(c, &m.Observers, MaxObservers, (*codec).peer)
}

// Way is how a caller proposes to get through.
type Way uint8

// The ways.
const (
	WayReverse Way = iota // the other peer dials the caller
	WayPunch              // both send at once
)

// Call asks for a connection. The tracker that passes it on replaces Peer, the one
// called, by the caller, and fills in the caller's address.
type Call struct {
	Token uint64 // random; pairs the Reply and the connection with the call
	Peer  PeerID
	Way   Way
	Addr  netip.AddrPort
}

// Kind implements Message.
func (*Call) Kind() Kind { return KindCall }

func (m *Call) fields(c *codec) {
	number(c, &m.Token)
	c.fixed(m.Peer[:])
	bounded(c, &m.Way, WayPunch)
	c.addrPort(&m.Addr)
}

// Reply answers a Call, and is passed on in the same way. A reverse call that is
// accepted has no Reply: the connection is the answer.
type Reply struct {
	Token    uint64
	Peer     PeerID
	Accepted bool
	Addr     netip.AddrPort // to punch
}

// Kind implements Message.
func (*Reply) Kind() Kind { return KindReply }

func (m *Reply) fields(c *codec) {
	number(c, &m.Token)
	c.fixed(m.Peer[:])
	c.bool(&m.Accepted)
	c.addrPort(&m.Addr)
}

// KeepAlive is the heartbeat of a peer that sends no reports. The tracker echoes it.
type KeepAlive struct{}

// Kind implements Message.
func (*KeepAlive) Kind() Kind { return KindKeepAlive }

func (*KeepAlive) fields(*codec) {}

// addrPort codes an IP address, which may be absent, and a port.
func (c *codec) addrPort(v *netip.AddrPort) {
	ip, port := v.Addr().AsSlice(), v.Port()
	c.bytes(&ip, 16)
	number(c, &port)
	if !c.decoding {
		return
	}
	addr, ok := netip.AddrFromSlice(ip)
	if !ok && len(ip) > 0 {
		c.fail()
	}
	*v = netip.AddrPortFrom(addr, port)
}
