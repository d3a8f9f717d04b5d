package network

import (
	"context"
	"net/netip"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// serve reads the opening of an incoming stream, and hands the stream to the handler of its protocol.
func (h *Host) serve(p *transport.Stream) {
	o, err := awaitOpening(h.ctx, p)
	if err != nil {
		p.Abort()
		return
	}
	inCircuit := p.Relay() != wire.PeerID{}
	wrongPath := inCircuit != (o.Path == Relayed)
	cannotBeRelayed := inCircuit && o.Protocol >= addressObserver
	if wrongPath || cannotBeRelayed {
		// A stream that is itself relayed may not ask for another relay, nor for its caller's public
		// address.
		p.Abort()
		return
	}
	if p.Datagrams() != nil && o.Protocol != Tracker {
		p.Abort()
		return
	}
	cameUnasked := o.Protocol != callBack && (o.Path == Direct || o.Path == Relayed)
	if h.hosting.OnCaller != nil && cameUnasked {
		h.hosting.OnCaller(p.From().Addr(), o.Path)
	}
	why := h.denial(p)
	if why == wire.Admitted {
		p.Admit()
	}
	switch {
	// Even a banned peer gets a session ticket, because it needs a session in order to be told about
	// the ban.
	case o.Protocol == ticketRequest:
		// If the ticket cannot be sent, the peer asks again.
		_ = h.sockets.GrantTicket(p)
		_ = p.Close()
	case why != wire.Admitted:
		h.serveDenied(p, o, why)
	case o.Protocol == callBack:
		h.connector.calls.connected(o.Token, p)
	case o.Protocol == lane:
		h.sockets.AcceptLane(p, o.Token)
	case o.Protocol == addressObserver && p.OverUDP():
		serveObserver(h.newConn(p, o, false))
	case h.isFull(p.Remote(), p.From().Addr()) && (o.Protocol != Exchange || !h.dropVisitor()):
		p.Abort()
	case o.Protocol == circuitHop && h.relay != nil:
		h.serveHop(h.pace(p, o), o.Target)
	case o.Protocol == circuitStop && h.isTracker(p.Remote()):
		h.serveStop(h.pace(p, o), netip.AddrFrom16(o.Caller).Unmap())
	default:
		h.handle(p, o)
	}
}

func (h *Host) handle(p *transport.Stream, o opening) {
	h.mu.Lock()
	handler := h.handlers[o.Protocol]
	h.mu.Unlock()
	if handler == nil {
		p.Abort()
		return
	}
	handler(h.newConn(h.pace(p, o), o, false))
}

func (h *Host) isTracker(id wire.PeerID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.links[id] != nil
}

// isFull reports whether the Host must refuse a peer for having too many connections, even after closing an idle one.
// Its own trackers are never refused, and they never keep out the only other peer, or a donor's copies would be of no use.
func (h *Host) isFull(caller wire.PeerID, from netip.Addr) bool {
	h.mu.Lock()
	hasPeers := h.conns.taken > h.trackerConns
	full := hasPeers && !h.conns.accepts(from) && h.links[caller] == nil
	closeIdle := h.closeIdle
	callerConns := h.conns.bySubnet[SubnetOf(from)]
	h.mu.Unlock()
	return full && (closeIdle == nil || !closeIdle(SubnetOf(from), callerConns))
}

// dropVisitor hangs up on a peer that uses the Host as a stand-in, if such peers have all of its connections. They stay for minutes, so
// a donor with a low limit could otherwise serve nobody. It reports whether it has made room.
func (h *Host) dropVisitor() bool {
	var oldest *conn
	h.mu.Lock()
	if len(h.visitors) > 0 && len(h.visitors) == h.conns.taken-h.trackerConns {
		oldest = h.visitors[0]
		h.visitors = h.visitors[1:]
	}
	h.mu.Unlock()
	if oldest != nil {
		_ = oldest.Close()
	}
	return oldest != nil
}

func (h *Host) addVisitor(c *conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.visitors = append(h.visitors, c)
}

func (h *Host) removeVisitor(c *conn) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.visitors = slices.DeleteFunc(h.visitors, func(other *conn) bool { return other == c })
}

// WhenFull sets the function that the Host calls before it refuses a caller from a subnet. If that closes an idle
// connection to make room, it returns true, and the caller is accepted.
func (h *Host) WhenFull(closeIdle func(caller netip.Prefix, callerConns int) bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.closeIdle = closeIdle
}

// MaxConns returns how many connections the Host may have now. Siblings each have half of the machine's.
func (h *Host) MaxConns() int { return int(h.maxConns.Load()) }

func (h *Host) setMaxConns(conns int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.conns.capacity = max(conns, 1)
	h.maxConns.Store(int64(h.conns.capacity))
	h.sockets.SetMaxBondLanes(h.conns.bondLanes(h.limitIsOwners))
}

// shareConns divides the machine's connections between the Host and its sibling, until the Host is closed.
func (h *Host) shareConns(sibling *Host) {
	whole := sibling.MaxConns()
	sibling.setMaxConns(whole / 2)
	h.setMaxConns(min(h.MaxConns(), whole-whole/2))
	context.AfterFunc(h.ctx, func() { sibling.setMaxConns(whole) })
}
