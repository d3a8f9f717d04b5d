package network

import (
	"context"
	"errors"
	"net/netip"

	"github.com/kestrel-commons/kestrel/internal/network/lan"
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// FindNearby has the Host look for members of its swarm on its LAN, and at the hosts that its user has named, whenever it
// is not paused. The caller fills in cfg's Swarm, Key, Quiet and Named. It may be called only once.
func (h *Host) FindNearby(cfg lan.Config) {
	cfg.Role = h.role
	cfg.Listen = h.sockets.Addr()
	cfg.Resolve = h.resolver.resolve
	cfg.Identify = h.connector.identify
	cfg.Paused = h.Paused
	cfg.Log = h.log
	h.spawn(func() { h.whileUnpaused(func(ctx context.Context) { h.nearby.Run(ctx, cfg) }) })
}

// Nearby returns the members that FindNearby has found. Dial knows their addresses.
func (h *Host) Nearby() *lan.Members { return &h.nearby.Members }

// OnLAN reports whether a connection is with a member on this machine's own LAN, so that its bytes cost the owner nothing.
// One over UDP never is, because QUIC would follow the peer out to the Internet. A peer that may be such a member is asked.
func (h *Host) OnLAN(c Conn) bool {
	if c.Path() == Relayed {
		return false
	}
	isKnown := h.nearby.OnLink(c.Remote(), c.From().Addr())
	if !isKnown {
		h.nearby.Ask(c.From().Addr())
	}
	return isKnown && !c.OverUDP()
}

// identify returns the id of the node that accepts connections at an address. The handshake ends before this node has said who it is.
func (cn *connector) identify(ctx context.Context, addr netip.AddrPort) (wire.PeerID, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	p, err := cn.dialTCP(ctx, cn.host.id, addr)
	if other, ok := errors.AsType[*transport.WrongPeerError](err); ok {
		return other.Answered, nil
	}
	if err == nil {
		p.Abort()
	}
	return cn.host.id, err
}
