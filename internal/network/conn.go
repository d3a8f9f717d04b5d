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

// The protocols. A number is never reused.
const (
	Exchange Protocol = 1 + iota // slices, between neighbours
	Tracker                      // a peer's reports, questions and calls
	Proof                        // audits, and proofs before an eviction
	_
	_
	addressObserver // asks where the caller's packets come from

	// These are streams that never become a Conn.
	callBack    // the answer to a reverse call; the caller then says what it is for
	circuitHop  // from a circuit's caller to the relay
	circuitStop // from the relay to the circuit's other end
	_
	ticketRequest // asks a tracker for a session ticket
)

// Path says how a Conn came about.
type Path uint8

// The paths, best first.
const (
	Direct Path = iota
	Reverse
	Punched
	Relayed // a circuit through a tracker
)

func (p Path) String() string { return [...]string{"direct", "reverse", "punched", "relayed"}[p] }

// A Conn is an encrypted connection to a peer whose identity is proven. One
// goroutine may read while another writes. A write that times out breaks it.
//
// On a paced Conn, Write returns once the last byte has had its turn at the uplink.
// Writes of up to governor.ControlBytes go ahead of other connections' weights. Its
// owner must keep reading, since over TCP the governor's probes arrive that way.
//
// Close does not block. It ends calls in progress, and what has been written is
// still delivered if that takes no more than a few seconds.
type Conn interface {
	io.ReadWriteCloser
	SetDeadline(time.Time) error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error

	Remote() wire.PeerID
	// Ticket is that of the named invite which the peer proved in the handshake.
	Ticket() Ticket
	Path() Path
	// Subnet is SubnetOf the address that the peer connected from, and stays the same
	// if QUIC later follows the peer elsewhere. The called end of a circuit gets the
	// caller's subnet, which the relay has seen. The caller gets the relay's.
	Subnet() netip.Prefix
	// From is the address that the peer's packets come from now. In a circuit it says no more than Subnet does.
	From() netip.AddrPort
	// Observed is From as the peer's NAT shows it, which a test bench may make believe.
	Observed() netip.AddrPort
	OverUDP() bool
}

// conn is a stream that has been put to use, and counts against the Host's limit.
type conn struct {
	*transport.Stream
	edge    Edge
	path    Path
	subnet  netip.Prefix
	counts  *byteCounts
	release func()
}

func (h *Host) newConn(p *transport.Stream, o opening, caller bool) Conn {
	from := p.From().Addr()
	h.countConn(from, +1)
	c := &conn{Stream: p, edge: h.edge, path: o.Path, subnet: SubnetOf(from)}
	h.introducers.noteConn(p.Remote(), c.subnet)
	c.counts = h.traffic.open(o.Protocol, c.subnet)
	c.release = sync.OnceFunc(func() {
		h.countConn(from, -1)
		c.counts.conns.Add(-1)
	})
	return h.edge.Wrap(c, Info{Protocol: o.Protocol, Caller: caller, ID: o.Token, Relay: p.Relay(), TCP: p.TCP()})
}

func (h *Host) countConn(from netip.Addr, change int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.conns.add(from, change)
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

func (c *conn) Close() error {
	c.release()
	return c.Stream.Close()
}
