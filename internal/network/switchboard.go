package network

import (
	"context"
	"net/netip"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A Switchboard is the part of a tracker's Host that its broker uses, to dial peers
// back and forward calls. It is safe for concurrent use.
type Switchboard struct {
	host  *Host
	route atomic.Pointer[func(wire.PeerID) func(wire.Message)]
}

// Switchboard returns what a tracker's broker needs of the Host, or nil if the Host is not a tracker.
func (h *Host) Switchboard() *Switchboard { return h.switchboard }

// ID returns the tracker's peer id.
func (b *Switchboard) ID() wire.PeerID { return b.host.id }

// SetRoute says how the tracker's own requests for a connection, for audits and relaying, get to a
// peer. The function route returns a function that sends the peer a message without blocking, or nil
// if the peer is not in touch.
func (b *Switchboard) SetRoute(route func(to wire.PeerID) (send func(wire.Message))) {
	b.route.Store(&route)
}

// TakeReply takes a peer's reply to one of the tracker's own calls.
func (b *Switchboard) TakeReply(r *wire.Reply) { b.host.connector.calls.replied(b.host.id, r) }

// CanDial reports whether a peer answers at an address before the handshake times out.
func (b *Switchboard) CanDial(ctx context.Context, id wire.PeerID, addr netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(ctx, transport.HandshakeTimeout)
	defer cancel()
	return b.host.CanDial(ctx, id, addr)
}

// channelsTo returns the one way by which a tracker can ask the peer id for a connection, which is
// over that peer's own session.
func (b *Switchboard) channelsTo(id wire.PeerID) ([]channel, error) {
	if route := b.route.Load(); route != nil {
		if send := (*route)(id); send != nil {
			return []channel{sendFunc(send)}, nil
		}
	}
	return nil, errDeclined
}

type sendFunc func(wire.Message)

func (f sendFunc) send(m wire.Message) { f(m) }
