package network

import (
	"context"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// RedialOverTCP makes a second connection for weights to a peer, to replace one that serves badly. The address must be one at
// which the peer has answered a dial, or from which it has announced itself on the LAN.
func (h *Host) RedialOverTCP(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (Conn, error) {
	if h.Paused() {
		return nil, ErrPaused
	}
	p, err := h.connector.dialTCP(ctx, id, unmapped(addr))
	if err != nil {
		return nil, err
	}
	return h.open(p, Exchange, Direct)
}

// RedialThroughRelay is like RedialOverTCP, for a peer that answers no dial. A tracker relays the connection, and is reached over TCP.
func (h *Host) RedialThroughRelay(ctx context.Context, id wire.PeerID) (Conn, error) {
	if h.Paused() {
		return nil, ErrPaused
	}
	p, err := h.connector.dialCircuit(ctx, id, h.connector.dialTCP)
	if err != nil {
		return nil, err
	}
	return h.open(p, Exchange, Relayed)
}
