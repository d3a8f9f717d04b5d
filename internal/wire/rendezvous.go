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
// the swarm's dials at a stranger. The exception is the IPv6 address of a punch, which its receiver rations.

// These constants limit the messages with which peers get connections through NAT.
const (
	// MaxRendezvousBytes is the most bytes of fields in one message about NAT traversal.
	MaxRendezvousBytes = 16 << 10
	// MaxObservers is the most address observers that one Reachability message may suggest.
	MaxObservers = 2
)

// Register asks a tracker to test whether the peer can be dialled, and to forward other peers' calls to it.
type Register struct {
	Role Role
	// Port is the public port at which the tracker should try to dial the peer.
	Port uint16

	// Tested is the address that the tracker dialled back in an earlier session. If the
	// address has not changed, a busy tracker may skip the test.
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

// Reachability tells a peer whether a tracker could dial it. If a slow dial
// succeeds after all, a second message corrects the first.
type Reachability struct {
	Dialable bool
	// Addr is the address that the tracker dialled.
	Addr netip.AddrPort
	// Observers lists peers that can be dialled and asked for the receiver's public address, to find its kind of NAT.
	Observers []Peer
}

// Kind implements Message.
func (*Reachability) Kind() Kind { return KindReachability }

func (m *Reachability) fields(c *codec) {
	c.bool(&m.Dialable)
	c.addrPort(&m.Addr)
	list(c, &m.Observers, MaxObservers, (*codec).peer)
}

// Way is the method of NAT traversal that a caller proposes.
type Way uint8

// These are the methods of NAT traversal.
const (
	// WayReverse asks the called peer to dial the caller.
	WayReverse Way = iota
	// WayPunch is UDP hole punching, in which both peers send to each other at once.
	WayPunch
)

// A Call asks a peer, through a tracker, for a connection. The caller sets Peer to the peer that it wants. The tracker
// changes Peer to the caller, and fills in the caller's address, as it forwards the Call.
//
// A Call whose Peer is zero asks the tracker itself whether it has uplink to spare for a circuit. Its Reply is Accepted if so.
type Call struct {
	// Token is a random number that matches the Reply, and the resulting connection, to this call.
	Token uint64
	Peer  PeerID
	Way   Way
	Addr  netip.AddrPort
	// IPv6 is the address from which the caller says that it will punch over IPv6, if any. Nobody has checked it.
	IPv6 netip.AddrPort
	// BirthdayReach, unless it is zero, asks that the punch be a birthday punch. It is the reach that the
	// called peer must have, which is cone if the caller's is symmetric, and the other way round.
	BirthdayReach Reach
}

// Kind implements Message.
func (*Call) Kind() Kind { return KindCall }

func (m *Call) fields(c *codec) {
	number(c, &m.Token)
	c.fixed(m.Peer[:])
	bounded(c, &m.Way, WayPunch)
	c.addrPort(&m.Addr)
	c.addrPort(&m.IPv6)
	if !c.ended() {
		bounded(c, &m.BirthdayReach, ReachSymmetric)
	}
}

// Reply answers a Call, which is a request for a connection, and a tracker forwards it in the same way. A peer that
// agrees to dial the caller back sends no Reply, because the connection is the answer.
type Reply struct {
	Token    uint64
	Peer     PeerID
	Accepted bool
	// Addr is the replying peer's public UDP address, to which the caller sends its hole punch.
	Addr netip.AddrPort
	// IPv6 is the address at which the replying peer says that it expects a punch over IPv6, if any. Nobody has checked it.
	IPv6 netip.AddrPort
	// Birthday means that the peer has begun the birthday punch that was asked for.
	Birthday bool
}

// Kind implements Message.
func (*Reply) Kind() Kind { return KindReply }

func (m *Reply) fields(c *codec) {
	number(c, &m.Token)
	c.fixed(m.Peer[:])
	c.bool(&m.Accepted)
	c.addrPort(&m.Addr)
	c.addrPort(&m.IPv6)
	if !c.ended() {
		c.bool(&m.Birthday)
	}
}

// KeepAlive is the heartbeat of a peer that sends no reports. The tracker echoes it.
type KeepAlive struct{}

// Kind implements Message.
func (*KeepAlive) Kind() Kind { return KindKeepAlive }

func (*KeepAlive) fields(*codec) {}

// addrPort encodes or decodes a port and an IP address, which may be absent.
func (c *codec) addrPort(v *netip.AddrPort) {
	ip := v.Addr().AsSlice()
	port := v.Port()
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
