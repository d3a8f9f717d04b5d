package governor

import (
	"net/netip"
	"time"
)

// A web server has no governor. It cannot be told an allowance, so the caller keeps to that
// by the pace of its requests. Nor does it answer probes, so the caller times a request for one
// byte instead. That cannot say in which direction it waited, and counts against the downlink.

// AddServer starts to govern a download from a server.
// When Tick returns it, the caller should time a request and call Timed.
func (g *Governor) AddServer(owner any, subnet netip.Prefix) *Peer {
	p := g.Add(owner, subnet)
	p.server = true
	return p
}

// RateFrom returns the bytes a second that may be asked of a server.
func (g *Governor) RateFrom(p *Peer) float64 {
	p.told = g.allowance
	return p.told
}

// Timed notes that a server has just answered a request that was sent at the given time.
func (g *Governor) Timed(now time.Duration, p *Peer, sent time.Duration) {
	g.reflect(now, p, Probe{Echo: sent, SentAt: sent})
}
