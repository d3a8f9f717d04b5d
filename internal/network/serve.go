package network

import (
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// serve finds out what a peer wants a pipe for, and hands it to whoever does that.
func (h *Host) serve(p *pipe) {
	o, err := p.opened(h.ctx)
	if err != nil {
		p.abort()
		return
	}
	inCircuit := p.relay != wire.PeerID{}
	if inCircuit != (o.Path == Relayed) || (inCircuit && o.Protocol >= Rendezvous) {
		p.abort() // circuits do not nest, and say nothing about anybody's address
		return
	}
	switch why := h.denial(p); {
	case why != wire.Admitted:
		h.serveDenied(p, o, why)
	case o.Protocol == callBack:
		h.calls.connected(o.Token, p)
	case o.Protocol == mirror && p.udp():
		h.serveMirror(h.newConn(p, o, false), p)
	case h.isFull(p.remote, p.from().Addr()):
		p.abort()
	case o.Protocol == Rendezvous && h.broker != nil:
		if p.udp() {
			go h.serveRiders(p.quic)
		}
		h.broker.serve(h.newConn(p, o, false), p)
	case o.Protocol == circuitHop && h.relay != nil:
		h.serveHop(h.pace(p, o), o.Target)
	case o.Protocol == circuitStop && h.isTracker(p.remote):
		h.serveStop(h.pace(p, o), netip.AddrFrom16(o.Caller).Unmap())
	default:
		h.handle(p, o)
	}
}

func (h *Host) handle(p *pipe, o opening) {
	h.mu.Lock()
	handler := h.handlers[o.Protocol]
	h.mu.Unlock()
	if handler == nil {
		p.abort()
		return
	}
	handler(h.newConn(h.pace(p, o), o, false))
}

func (h *Host) isTracker(id wire.PeerID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sessions[id] != nil
}

// isFull reports whether the Host has no room for a caller. It always has for a tracker.
func (h *Host) isFull(caller wire.PeerID, from netip.Addr) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.conns.hasRoomFor(from) && h.sessions[caller] == nil
}
