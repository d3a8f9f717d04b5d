package network

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A circuit joins two peers through a relay that both can connect to:
//
//	caller --- circuitHop ---> relay --- circuitStop ---> target
//	   '------------------- TLS, end to end -----------------'
//
// The relay gets to the target by a reverse call, so nobody holds a reservation or
// an idle connection. It is told only the target's id, and the trackers put it
// through only to their own members, so it is no use as a proxy to anything else.

const (
	// relayWait is each relay's head start over the next. It is generous, because
	// the last of them is a tracker.
	relayWait = 2 * time.Second

	circuitTimeout = 2*relayWait + 2*dialTimeout
)

// dialCircuit gets a pipe to a peer through a volunteer, or failing that a tracker.
func (h *Host) dialCircuit(ctx context.Context, to wire.PeerID) (*pipe, error) {
	if h.broker != nil {
		return nil, ErrNoPath // whom a tracker cannot call, no relay can
	}
	ctx, cancel := context.WithTimeout(ctx, circuitTimeout)
	defer cancel()
	_, r, err := h.call(ctx, to, wire.WayRelay)
	if err != nil {
		return nil, err
	}
	var tries []try
	for _, relay := range append(r.Relays, r.via) {
		tries = append(tries, try{relayWait, func(ctx context.Context) (*pipe, error) {
			return h.dialThrough(ctx, relay, to)
		}})
	}
	return first(ctx, tries...)
}

func (h *Host) dialThrough(ctx context.Context, relay wire.Peer, to wire.PeerID) (*pipe, error) {
	leg, err := h.dialAddrs(ctx, relay.ID, relay.Addrs, h.tcpFirst)
	if err != nil {
		return nil, err
	}
	if err := leg.open(opening{Protocol: circuitHop, Target: to}); err != nil {
		return nil, err
	}
	if err := h.edge.Connect(ctx, Attempt{Remote: to, Path: Relayed, Via: relay.ID, RoundTrips: 1}); err != nil {
		leg.abort()
		return nil, err
	}
	return h.sockets.secure(ctx, circuitPipe(leg), &to)
}

// serveStop is the target's end of a circuit.
func (h *Host) serveStop(leg *pipe) {
	ctx, cancel := context.WithTimeout(h.ctx, handshakeTimeout)
	p, err := h.sockets.secure(ctx, circuitPipe(leg), nil)
	cancel()
	if err == nil {
		h.serve(p)
	}
}

// circuitPipe makes a pipe, not yet secure, that runs inside a leg to a relay.
func circuitPipe(leg *pipe) *pipe {
	from := leg.from()
	return &pipe{
		Conn:   leg,
		relay:  leg.remote,
		from:   func() netip.AddrPort { return from },
		finish: leg.finish,
		abort:  leg.abort,
	}
}
