package network

import (
	"io"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Protocol says what a Conn is for.
type Protocol uint8

// These are the protocols that a connection can be opened for. A protocol's number is never reused.
const (
	// Exchange is the protocol that carries slices between neighbours.
	Exchange Protocol = 1 + iota
	// Tracker is the protocol that carries a peer's reports, queries and requests for connections to a tracker.
	Tracker
	// Proof is the protocol that carries a peer's proofs that it holds slices, for an audit or before another donor
	// deletes its copy.
	Proof
	_
	_
	// addressObserver asks a peer for the public address that the caller's packets come from, as STUN does.
	addressObserver

	// The protocols below are used inside this package, and their streams never become a Conn.

	// callBack is the protocol of a connection that a peer dials because the other end asked it to, through a tracker.
	// The peer that asked then says what the connection is for.
	callBack
	// circuitHop opens the first leg of a relayed connection, from the caller to the relay.
	circuitHop
	// circuitStop opens the second leg of a relayed connection, from the relay to the peer that is called.
	circuitStop
	_
	// ticketRequest asks a tracker for the ticket with which a peer can begin a datagram session.
	ticketRequest
	// lane is the protocol of a TCP connection that carries the weights of a QUIC connection while that is fast.
	lane
)

// Path says how a connection got to its peer: directly, through NAT, or by a relay.
type Path uint8

// These are the paths that a connection can take, best first.
const (
	Direct Path = iota
	Reverse
	Punched
	// Relayed means that a tracker forwards the connection's bytes.
	Relayed
)

func (p Path) String() string { return [...]string{"direct", "reverse", "punched", "relayed"}[p] }

// A Conn is an encrypted connection to a peer whose identity is proven. One
// goroutine may read while another writes. A write that times out breaks it.
//
// On a Conn whose rate the governor controls, Write returns once the last byte has been allowed onto the
// uplink. Writes of up to governor.ControlBytes go ahead of other connections' weights. The Conn's owner must
// keep reading, because over TCP the governor's probes arrive in the stream.
//
// Close does not block. It ends calls in progress, and what has been written is
// still delivered if that takes no more than a few seconds.
type Conn interface {
	io.ReadWriteCloser
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error

	Remote() wire.PeerID
	// Ticket returns the public key of the named invite that the peer proved in the handshake.
	Ticket() Ticket
	Path() Path
	// Subnet returns the subnet that the peer connected from, which stays the same if QUIC later follows the peer to a
	// new address. On a relayed connection, the called end gets the caller's subnet and the caller gets the relay's.
	Subnet() netip.Prefix
	// From returns the address that the peer's packets come from now. On a
	// relayed connection only its subnet is meaningful.
	From() netip.AddrPort
	// Observed returns the peer's public address. It is the same as From, unless a test is emulating NAT.
	Observed() netip.AddrPort
	OverUDP() bool
	// Unread returns about how many bytes have arrived and have not been read, or zero if that is unknown.
	Unread() int64

	// Interject sends a short message ahead of the rest of a write that is in progress. It does not block, and reports false if it cannot.
	Interject(wire.Message) bool
	// OnInterjection has Read pass on the messages that the peer has interjected. It must be called before the first Read.
	OnInterjection(func(wire.Message) error)
}

// conn implements Conn over a transport stream. It counts against the Host's limit on connections until it is closed.
type conn struct {
	*transport.Stream
	edge    Edge
	path    Path
	subnet  netip.Prefix
	counts  *byteCounts
	release func()
}

func (h *Host) newConn(p *transport.Stream, o opening, caller bool) Conn {
	addr := p.From()
	from := addr.Addr()
	withTracker := h.isTracker(p.Remote())
	h.countConn(from, withTracker, +1)
	c := &conn{Stream: p, edge: h.edge, path: o.Path, subnet: SubnetOf(from)}
	h.introducers.noteConn(p.Remote(), c.subnet)
	c.counts = h.traffic.open(o.Protocol, c.subnet)
	isVisitor := o.Protocol == StandIn && !caller && !withTracker
	c.release = sync.OnceFunc(func() {
		h.countConn(from, withTracker, -1)
		if isVisitor {
			h.removeVisitor(c)
		}
		c.counts.conns.Add(-1)
		if crossesNAT := o.Path == Punched || o.Path == Reverse; crossesNAT && p.OverUDP() {
			h.connector.holes.add(p.Remote(), addr)
		}
	})
	if isVisitor {
		h.addVisitor(c)
	}
	return h.edge.Wrap(c, Info{Protocol: o.Protocol, Caller: caller, ID: o.Token, Relay: p.Relay(), TCP: p.TCP()})
}

func (h *Host) countConn(from netip.Addr, withTracker bool, change int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.conns.add(from, change)
	h.sockets.SetMaxBondLanes(h.conns.bondLanes(h.limitIsOwners))
	if withTracker {
		h.trackerConns += change
	}
}

func (c *conn) Path() Path           { return c.path }
func (c *conn) Subnet() netip.Prefix { return c.subnet }

func (c *conn) Observed() netip.AddrPort {
	if !c.OverUDP() {
		return unmapped(c.From())
	}
	return unmapped(c.edge.Observe(c.Remote(), c.From()))
}

// Park lets the reader of a datagram session wait without a goroutine, as [datagram.Conn.Park] describes.
// It reports false for any other Conn, and for one that an Edge has wrapped.
func Park(c Conn, respond func(request []byte) (used int, ok bool), resume func()) bool {
	plain, ok := c.(*conn)
	return ok && plain.Datagrams() != nil && plain.Datagrams().Park(respond, resume)
}

// AwaitWindow waits until a datagram session has sent all that was written to it. A writer of bulk data calls it before
// each write, so that an urgent message finds little queued ahead of it. It returns at once for any other Conn.
func AwaitWindow(c Conn, deadline time.Time) error {
	if plain, ok := c.(*conn); ok && plain.Datagrams() != nil {
		return plain.Datagrams().AwaitWindow(deadline)
	}
	return nil
}

// FitWindow returns how many of n bytes of bulk data to write next. That is all of them, unless c is a datagram session with a small window.
func FitWindow(c Conn, n int) int {
	if plain, ok := c.(*conn); ok && plain.Datagrams() != nil {
		return min(n, plain.Datagrams().PieceBytes())
	}
	return n
}

func (c *conn) Close() error {
	c.release()
	return c.Stream.Close()
}
