package network

import (
	"errors"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// ErrDenied reports a dial to a peer that the operator has banned, or whose invite is revoked.
var ErrDenied = errors.New("the operator has banned that peer, or revoked its invite")

// A Gate says whether a peer may be in the swarm. The address is zero for a relayed connection.
// It must be quick, and safe for concurrent use.
type Gate func(id wire.PeerID, addr netip.Addr, ticket Ticket) wire.Denial

// SetGate makes the Host refuse the peers that gate denies, whichever end dials, and
// breaks the connections that it has with them. The Host's own trackers are never refused.
func (h *Host) SetGate(gate Gate) {
	h.gate.Store(&gate)
	h.breakDenied()
}

// banMemory is for how long a Host heeds NoteBanned. It outlasts two of the waits before a tracker is dialled again.
const banMemory = 20 * time.Second

// NoteBanned tells the Host that a tracker has just refused it as banned. The members on its LAN cannot see by which public
// address it leaves, so it keeps away from them itself, except for the seeds and the machines that its user has named.
func (h *Host) NoteBanned() {
	h.bannedAt.Store(new(time.Now()))
	h.spawn(h.breakDenied)
}

// NoteAdmitted tells the Host that a tracker has accepted it, which undoes NoteBanned.
func (h *Host) NoteAdmitted() { h.bannedAt.Store(nil) }

func (h *Host) isBannedFrom(id wire.PeerID) bool {
	at := h.bannedAt.Load()
	banned := at != nil && time.Since(*at) < banMemory
	return banned && h.nearby.IsUnnamed(id) && h.connector.signedAddrs(id) == nil
}

func (h *Host) breakDenied() {
	for _, p := range h.sockets.Streams() {
		if h.denial(p) != wire.Admitted {
			p.Abort()
		}
	}
}

// HandleDenied sets the handler for a banned or uninvited peer that opens the Tracker protocol. A tracker uses it
// to tell the peer why it is refused. Without a handler, the connection is just closed.
func (h *Host) HandleDenied(handler func(Conn, wire.Denial)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.denied = handler
}

func (h *Host) denial(p *transport.Stream) wire.Denial {
	if h.isBannedFrom(p.Remote()) {
		return wire.Banned
	}
	gate := h.gate.Load()
	if gate == nil {
		return wire.Admitted
	}
	from := p.From().Addr().Unmap()
	if p.Relay() != (wire.PeerID{}) {
		// Only the relay knows the address at the far end of a circuit, and it has checked that.
		from = netip.Addr{}
	}
	why := (*gate)(p.Remote(), from, p.Ticket())
	if why != wire.Admitted && h.isTracker(p.Remote()) {
		return wire.Admitted
	}
	return why
}

func (h *Host) serveDenied(p *transport.Stream, o opening, why wire.Denial) {
	h.mu.Lock()
	handler := h.denied
	h.mu.Unlock()
	canExplain := handler != nil && o.Protocol == Tracker
	if !canExplain || h.isFull(p.Remote(), p.From().Addr()) {
		p.Abort()
		return
	}
	handler(h.newConn(p, o, false), why)
}

// These types from package transport describe what the handshake finds out about a peer.
type (
	// Ticket is the public key of a named invite. It is zero for the public invite.
	Ticket = transport.Ticket
	// VersionError reports a peer whose protocol is too old for this node, or too new.
	VersionError = transport.VersionError
)
