//go:build linux

package link

import (
	"context"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/plan"
)

const (
	// firstResend is when a first packet that got no answer is sent again. The
	// wait doubles each time, as TCP's does.
	firstResend = time.Second

	// punchRoundTrips is what a punch costs, through the node that arranges it.
	punchRoundTrips = 3
)

// Connect implements [network.Edge]. An attempt that a NAT, a cut or a death
// stops is never refused: it gets no answer.
func (e *Edge) Connect(ctx context.Context, a network.Attempt) error {
	for resend := firstResend; ; resend *= 2 {
		if r, cost, ok := e.handshake(a); ok {
			if err := e.sleep(ctx, cost); err != nil || e.answers(r) {
				return err
			}
		}
		if err := e.sleep(ctx, resend); err != nil {
			return err
		}
	}
}

// handshake says whether the attempt would get through now, and how long it would take.
func (e *Edge) handshake(a network.Attempt) (r route, cost time.Duration, ok bool) {
	r = e.routeTo(a.Remote, a.Via)
	if !e.answers(r) {
		return r, 0, false
	}
	self := &e.nodes[r.from.id]
	remote := &e.nodes[r.to.id]
	ok = !remote.cone && !remote.symmetric
	switch a.Path {
	case network.Relayed:
		ok = r.relayed()
	case network.Punched:
		ok = ok || (r.relayed() && self.cone && remote.cone && plan.PunchWorks(e.seed, int(r.from.id), int(r.to.id)))
		cost = (punchRoundTrips - 1) * 2 * e.delay(r) // One round trip was already spent on the introduction.
		r.via = stop{}
	}
	return r, cost + time.Duration(a.RoundTrips)*2*e.delay(r), ok
}

func (e *Edge) sleep(ctx context.Context, d time.Duration) error {
	due := e.clock.now() + d
	select {
	case <-time.After(d):
		e.mailbox.lag.add(e.clock.now() - due)
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Observe implements [network.Edge]. A symmetric NAT shows each observer another port.
func (e *Edge) Observe(remote wire.PeerID, addr netip.AddrPort) netip.AddrPort {
	const lowPorts, ports = 1 << 10, 1 << 16
	id, found := e.find(remote)
	if !found || !e.nodes[id].symmetric {
		return addr
	}
	port := lowPorts + (int(addr.Port())+int(e.self.id))%(ports-lowPorts)
	return netip.AddrPortFrom(addr.Addr(), uint16(port))
}
