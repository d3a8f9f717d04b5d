package network

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A circuit is a connection that a tracker relays between two peers. It is used only when there is no other path:
//
//	caller --- circuitHop ---> tracker --- circuitStop ---> target
//	   '-------------------- TLS, end to end ------------------'
//
// The tracker gets to the target by a reverse call, so nobody holds a reservation or
// an idle connection. It is told only the target's id, and calls only its own members,
// so it is no use as a proxy to anything else.

const (
	// relayWait is how long a circuit through one tracker is tried before the next tracker is tried too.
	relayWait = 2 * time.Second

	circuitTimeout = relayWait + 2*dialTimeout
)

// dialCircuit gets a relayed stream to a peer, through any tracker that this node has a session with.
// It reaches that tracker by dial.
func (cn *connector) dialCircuit(ctx context.Context, to wire.PeerID, dial dialer) (*transport.Stream, error) {
	h := cn.host
	ctx, cancel := context.WithTimeout(ctx, circuitTimeout)
	defer cancel()
	var tries []try
	h.mu.Lock()
	// Iterating over a map has no fixed order, which spreads relayed connections over the trackers.
	for _, l := range h.links {
		if l.session != nil && l.session.silentFor() < wire.Silence {
			relay := l.session.locate(l.tracker)
			tries = append(tries, try{relayWait, func(ctx context.Context) (*transport.Stream, error) {
				return cn.dialThrough(ctx, relay, to, dial)
			}})
		}
	}
	h.mu.Unlock()
	return first(ctx, tries...)
}

func (cn *connector) dialThrough(ctx context.Context, relay wire.Peer, to wire.PeerID, dial dialer) (*transport.Stream, error) {
	h := cn.host
	leg, err := cn.dialAddrs(ctx, relay.ID, relay.Addrs, dial)
	if err != nil {
		return nil, err
	}
	leg, err = h.begin(leg, opening{Protocol: circuitHop, Target: to})
	if err != nil {
		return nil, err
	}
	if err := h.edge.Connect(ctx, Attempt{Remote: to, Path: Relayed, Via: relay.ID, RoundTrips: 1}); err != nil {
		leg.Abort()
		return nil, err
	}
	return h.sockets.Secure(ctx, transport.Tunnel(leg, leg.From().Addr()), &to)
}

// serveStop accepts a relayed connection at the peer that was called, and runs the end-to-end TLS handshake inside it.
func (h *Host) serveStop(leg *transport.Stream, caller netip.Addr) {
	ctx, cancel := context.WithTimeout(h.ctx, transport.HandshakeTimeout)
	p, err := h.sockets.Secure(ctx, transport.Tunnel(leg, caller), nil)
	cancel()
	if err == nil {
		h.serve(p)
	}
}
