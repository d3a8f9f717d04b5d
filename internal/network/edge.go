package network

import (
	"context"
	"net"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An Edge stands between a Host and its sockets, so that a test bench can put
// slow links and NATs there. The product runs without one.
type Edge interface {
	// Connect is called by the side that sends the first packet, before it
	// does. It blocks for as long as the handshake should take, and returns
	// an error to forbid it. To drop the attempt silently, it waits for ctx.
	Connect(ctx context.Context, a Attempt) error

	// Observe returns the UDP address that remote's packets should seem to
	// come from, given the one they really came from.
	Observe(remote wire.PeerID, addr netip.AddrPort) netip.AddrPort

	// Wrap lets the test bench wrap a Conn, at both ends, before it is used. Only wire frames pass through the result. A
	// relayed connection is wrapped at its two ends, and not at the relay, which sees only ciphertext.
	Wrap(c Conn, info Info) Conn
}

// An Attempt describes one try at a connection to a test bench. A dial that the other end asked for, a tracker's test of
// whether a peer can be dialled, and each leg of a relayed connection all count as Direct attempts by the side that
// dials.
type Attempt struct {
	Remote wire.PeerID
	// Path is Direct, Punched, or Relayed for the handshake between the two ends of a relayed connection.
	Path Path
	// Via is the tracker that arranged the hole punch, or that relays the connection. It is zero if an earlier hole is used again.
	Via wire.PeerID
	// RoundTrips is how many round trips pass before the dialler may send: 2 for TCP
	// with TLS, and 1 for QUIC or a relayed connection.
	RoundTrips int
}

// Info describes one end of a Conn to an Edge.
type Info struct {
	Protocol Protocol
	// Caller is true at the end that called Dial.
	Caller bool
	// ID is a random number that names the connection, and is the same at both ends.
	ID uint64
	// Relay is the tracker that relays the connection, or zero if none does.
	Relay wire.PeerID
	// TCP is the underlying socket, to be used only for setting options. It is nil over QUIC or a relay.
	TCP *net.TCPConn
}

// noEdge is the Edge that a Host has outside tests. It changes nothing.
type noEdge struct{}

func (noEdge) Connect(context.Context, Attempt) error                    { return nil }
func (noEdge) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }
func (noEdge) Wrap(c Conn, _ Info) Conn                                  { return c }
