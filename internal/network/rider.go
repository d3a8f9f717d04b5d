package network

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A peer's reports go to a tracker over TCP, which costs least, and tells each end
// at once when the other's process dies. But a tracker has descriptors for only so
// many. The other peers' reports ride on their rendezvous, as its second stream, and
// so cost no handshake and little memory.

// tcpOrRide is the dialer for the Tracker protocol.
func (h *Host) tcpOrRide(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*pipe, error) {
	return h.either(ctx, id, addr, h.dialTCP, h.ride)
}

// ride opens a stream beside the rendezvous with a tracker, or failing that, dials it over QUIC.
func (h *Host) ride(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*pipe, error) {
	h.mu.Lock()
	s := h.sessions[id]
	h.mu.Unlock()
	if s != nil {
		c, err := s.awaitAnswer(ctx) // a new stream by itself would not show that the tracker is alive
		if err != nil {
			return nil, err
		}
		if c != nil {
			return c.nextStream(ctx)
		}
	}
	return h.dialQUIC(ctx, id, addr)
}

// ridden reports whether the rendezvous on p has a rider.
func (p *pipe) ridden() bool { return p.udp() && p.quic.streams.Load() > 1 }

// silence returns how long the rendezvous on p may go without a message. QUIC
// may get a rider meanwhile, and finds out for itself when the other end is dead.
func (p *pipe) silence() time.Duration {
	if p.udp() {
		return 2 * riddenPingEvery
	}
	return 2*pingEvery + pingTimeout
}

// serveRiders is the tracker's side. It takes one at a time, until the connection ends.
func (h *Host) serveRiders(c *quicConn) {
	for {
		p, err := c.nextStream(h.ctx)
		if err != nil {
			return
		}
		o, err := p.opened(h.ctx)
		if err != nil || o.Protocol != Tracker || o.Path != Direct || h.isFull(p.remote, p.from().Addr()) {
			p.abort()
			continue
		}
		h.handle(p, o)
	}
}
