package network

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/lan"
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A tracker sees a node in one address family, which is IPv4 if that works. IPv6 has no NAT to be observed, so for a punch
// there each end states its own address. Nobody has checked that, so it is rationed like any that a peer states (unproven.go).

const (
	// punchTimeout bounds a hole punch. It is long enough for QUIC to send its first packet four times.
	punchTimeout = 2 * time.Second
	// repeatPunchAfter is when the called peer sends a second packet to open its
	// NAT. That is before the caller's third QUIC packet.
	repeatPunchAfter = 400 * time.Millisecond
)

// punchable reports whether a punch may work between two nodes that have the given reaches in one address family.
func punchable(a, b wire.Reach) bool {
	mayPunch := func(r wire.Reach) bool { return r == wire.ReachCone || r == wire.ReachUnknown }
	return mayPunch(a) && mayPunch(b)
}

// punch connects to a peer by UDP hole punching. The peer sends to us as we dial it, so
// that each NAT or firewall takes the other side's packets for replies.
func (cn *connector) punch(ctx context.Context, to wire.Peer) (*transport.Stream, error) {
	m := &wire.Call{Peer: to.ID, Way: wire.WayPunch}
	if i := slices.IndexFunc(to.Addrs, func(addr string) bool { return isPublic6(ipOf(addr)) }); i >= 0 {
		m.IPv6 = cn.ownIPv6Toward(ipOf(to.Addrs[i]))
	}
	_, r, err := cn.call(ctx, m)
	if err != nil {
		return nil, err
	}
	dial := func(ctx context.Context, addr netip.AddrPort, timeout time.Duration) (*transport.Stream, error) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		if err := cn.host.edge.Connect(ctx, Attempt{Remote: to.ID, Path: Punched, Via: r.via, RoundTrips: 1}); err != nil {
			return nil, err
		}
		return cn.host.sockets.DialQUIC(ctx, to.ID, addr)
	}
	observed := try{addrWait, func(ctx context.Context) (*transport.Stream, error) {
		return dial(ctx, r.Addr, cn.withGrace(punchTimeout))
	}}
	stated := try{addrWait, func(ctx context.Context) (*transport.Stream, error) {
		if !cn.permitsStated(to.ID, r.Addr, r.IPv6) {
			return nil, ErrNoPath
		}
		return dial(ctx, r.IPv6, nearbyTimeout)
	}}
	tries := []try{observed, stated}
	if !punchable(cn.host.Self().Families().IPv4, to.Families().IPv4) && r.IPv6.IsValid() {
		slices.Reverse(tries)
	}
	p, err := first(ctx, tries...)
	if err != nil && ctx.Err() == nil {
		// The peer has just answered through the tracker, so it is alive, and the hole punch must have failed because
		// of the NATs.
		cn.notePunchFailed(to)
		err = fmt.Errorf("%w: hole punching failed: %w", ErrNoPath, err)
	}
	return p, err
}

// answerPunch opens this node's NAT and firewall to a caller, so that its dial gets in, and returns the acceptance.
func (cn *connector) answerPunch(m *wire.Call) *wire.Reply {
	cn.knock(m.Addr)
	caller := m.Addr
	if cn.permitsStated(m.Peer, m.Addr, m.IPv6) {
		cn.knock(m.IPv6)
		caller = m.IPv6
	}
	return &wire.Reply{Token: m.Token, Peer: m.Peer, Accepted: true, IPv6: cn.ownIPv6Toward(caller.Addr())}
}

// knock sends a packet that opens this node's NAT to an address. One keeps it open for long enough; a second
// is sent in case the first is lost.
func (cn *connector) knock(addr netip.AddrPort) {
	if cn.host.sockets.Knock(addr) == nil {
		// An error is ignored. If the packet that opens the NAT cannot be sent, the caller's dial times out.
		time.AfterFunc(repeatPunchAfter, func() { _ = cn.host.sockets.Knock(addr) })
	}
}

// permitsStated reports whether packets may go to the IPv6 address that a peer has stated, and counts them if so.
// A peer that was observed over IPv6 has no need to state one.
func (cn *connector) permitsStated(id wire.PeerID, observed, stated netip.AddrPort) bool {
	return stated.IsValid() && cn.host.introducers.permitStated(cn.ownIPv6Subnets(), id, observed, stated)
}

func (set *introducers) permitStated(ownSubnets []netip.Prefix, id wire.PeerID, observed, stated netip.AddrPort) bool {
	peer := wire.Peer{ID: id, Addrs: []string{observed.String(), stated.String()}}
	plausible := stated.Port() != 0 && observed.Addr().Is4() && isDistantIPv6(ownSubnets, stated.Addr())
	return plausible && len(set.permitOwnClaims(peer, peer.Addrs[1:])) > 0
}

// ownIPv6Toward returns the public address from which this node would send to an IPv6 one, or zero if it has none.
// A machine has several, and changes the one that it sends from every day.
func (cn *connector) ownIPv6Toward(to netip.Addr) netip.AddrPort {
	h := cn.host
	own := h.sockets.Addr().Addr()
	if own.IsUnspecified() && isPublic6(to) {
		own = lan.SourceToward(to)
	}
	if !isPublic6(own) {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(own, h.Port())
}

// notePunchFailed keeps a punch from being tried again for a while. One that was made before this node knew its kind of NAT may not
// have been the right one, and says nothing of the birthday punch that is.
func (cn *connector) notePunchFailed(to wire.Peer) {
	if cn.fullRouteTo(to).punch {
		cn.calls.rememberFailure(to.ID)
	}
}
