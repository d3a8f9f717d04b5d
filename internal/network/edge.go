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

	// Wrap is called at both ends of every Conn before it is used. All that
	// passes through the result is frames. The two legs of a circuit carry
	// ciphertext and are not wrapped: its ends are, and name the relay.
	Wrap(c Conn, info Info) Conn
}

// An Attempt is one try at a connection. A reverse dial, a tracker's dial-back
// and each leg of a circuit are Direct attempts by the side that dials.
type Attempt struct {
	Remote     wire.PeerID
	Path       Path        // Direct, Punched, or Relayed for the handshake between a circuit's ends
	Via        wire.PeerID // the tracker that arranged a punch, or carries a circuit
	RoundTrips int         // until the dialler may send: 2 for TCP and TLS, 1 for QUIC or inside a circuit
}

// Info describes one end of a Conn to an Edge.
type Info struct {
	Protocol Protocol
	Caller   bool         // this end called Dial
	ID       uint64       // random, and the same at both ends
	Relay    wire.PeerID  // set if the path is Relayed
	TCP      *net.TCPConn // the socket beneath, for its options only; nil over QUIC or a circuit
}

// noEdge is the Edge of the product: it changes nothing.
type noEdge struct{}

func (noEdge) Connect(context.Context, Attempt) error                    { return nil }
func (noEdge) Observe(_ wire.PeerID, addr netip.AddrPort) netip.AddrPort { return addr }
func (noEdge) Wrap(c Conn, _ Info) Conn                                  { return c }
