package network

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A peer's reports go to a tracker over TCP, which costs least, and tells each end
// at once when the other's process dies. But a tracker has descriptors for only so
// many. The other peers' reports are the second stream of their rendezvous's connection,
// and so cost no handshake and little memory.

// tcpOrSecondStream is the dialer for the Tracker protocol.
func (h *Host) tcpOrSecondStream(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
	return h.either(ctx, id, addr, h.dialTCP, h.openSecondStream)
}

// openSecondStream opens a stream beside the rendezvous with a tracker, or failing that, dials it over QUIC.
func (h *Host) openSecondStream(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
	h.mu.Lock()
	s := h.sessions[id]
	h.mu.Unlock()
	if s != nil {
		c, err := s.awaitAnswer(ctx) // a new stream by itself would not show that the tracker is alive
		if err != nil {
			return nil, err
		}
		if c != nil {
			return c.NextStream(ctx)
		}
	}
	return h.dialQUIC(ctx, id, addr)
}

// isMultiplexed reports whether reports share a connection with the rendezvous on p.
func isMultiplexed(p *transport.Stream) bool { return p.OverUDP() && p.QUIC().Streams() > 1 }

// longestSilence returns how long a rendezvous may go without a message. QUIC may get
// a second stream meanwhile, and finds out for itself when the other end is dead.
func longestSilence(overUDP bool) time.Duration {
	if overUDP {
		return 2 * multiplexedPingEvery
	}
	return 2*pingEvery + pingTimeout
}

// serveSecondStreams is the tracker's side. It takes one at a time, until the connection ends.
func (h *Host) serveSecondStreams(c *transport.QUICConn) {
	for {
		p, err := c.NextStream(h.ctx)
		if err != nil {
			return
		}
		o, err := awaitOpening(h.ctx, p)
		if err != nil || o.Protocol != Tracker || o.Path != Direct || h.isFull(p.Remote(), p.From().Addr()) {
			p.Abort()
			continue
		}
		h.handle(p, o)
	}
}
