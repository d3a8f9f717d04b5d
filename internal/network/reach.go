package network

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/portmap"
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A node learns its reach from the trackers' verdicts. Behind NAT it also needs two
// sightings of its UDP socket, to see whether the NAT gives every destination the
// same port. If only one tracker has seen it, the second comes from a mirror: a
// dialable peer that says where the node's packets come from.

const (
	// observerTimeout bounds the wait for a mirror, so that a verdict takes under 3 s.
	observerTimeout = time.Second

	// watchEvery is how often the machine's addresses are looked at.
	watchEvery = time.Second
)

// A reachMonitor works out at which addresses its Host can be dialled, and what kind of NAT is in the way.
type reachMonitor struct {
	host *Host
	// mapOnce starts the port mapping on the router, the first time that a NAT is found.
	mapOnce sync.Once

	// The Host's lock guards the fields below.

	// port is where the node hopes to be dialled: its listening port, or one that its router forwards to that.
	port uint16
	// public is the node's IP address as the trackers see it.
	public netip.Addr
	// outer replaces the result from a tracker that is behind the same router, and so cannot see the public address.
	outer *wire.Reachability
	// self is the description of this node that other peers are given.
	self wire.Peer
	// changed fires when self changes.
	changed signal
}

// firstSelf describes the node as well as it can be without a verdict.
func (r *reachMonitor) firstSelf(hasTrackers bool) wire.Peer {
	h := r.host
	self := wire.Peer{ID: h.id, Role: h.role}
	addr := h.sockets.Addr()
	if h.role == wire.Tracker {
		self.Reach, self.Addrs = wire.ReachDialable, h.localAddrs()
	}
	switch {
	case !addr.Addr().IsUnspecified():
		self.Addrs = []string{addr.String()}
	case len(self.Addrs) == 0 && (h.role == wire.Tracker || !hasTrackers):
		self.Addrs = []string{netip.AddrPortFrom(localhost(), addr.Port()).String()}
	}
	return self
}

// noteReachability takes in what one tracker found.
func (r *reachMonitor) noteReachability(l *TrackerLink, v *wire.Reachability, overUDP bool) {
	h := r.host
	tracker, _ := l.target()
	outer := r.outerReachability(v, tracker)
	h.mu.Lock()
	if isInside(v.Addr.Addr()) {
		r.outer = outer
	}
	repeated := l.reachability != nil && l.reachability.Dialable == v.Dialable && l.reachability.Addr == v.Addr
	l.reachability = v
	l.tested = v.Addr
	if !v.Dialable && !overUDP { // the kind of NAT can be told only over UDP, so the next session needs a verdict of its own
		l.tested = netip.AddrPort{}
	}
	observedAddrs := r.observedAddrs()
	h.mu.Unlock()

	switch {
	case repeated:
	case v.Dialable || len(observedAddrs) != 1:
		r.update(netip.AddrPort{})
	default: // it takes two sightings to tell one kind of NAT from the other
		r.updateInBackground(l, v)
	}
	if ip := v.Addr.Addr(); !v.Dialable && ip.Is4() && !ip.IsLoopback() && !slices.Contains(h.localIPs(), ip) {
		r.mapOnce.Do(func() { h.spawn(func() { r.mapPort(ip) }) })
	}
}

// sightings returns our UDP address as each tracker sees it. The lock must be held.
func (r *reachMonitor) observedAddrs() []netip.AddrPort {
	var addrs []netip.AddrPort
	for _, l := range r.host.links {
		if l.seenAt.IsValid() {
			addrs = append(addrs, l.seenAt)
		}
	}
	return addrs
}

// judge brings Self up to date with the trackers' verdicts, and with a mirror's
// sighting if there is one. While no tracker answers, the last judgement stands.
func (r *reachMonitor) update(observedByPeer netip.AddrPort) {
	h := r.host
	locals := h.localAddrs()
	h.mu.Lock()
	defer h.mu.Unlock()
	var best *wire.Reachability
	for _, l := range h.links {
		if l.reachability != nil && (best == nil || outranks(l.reachability, best)) {
			best = l.reachability
		}
	}
	if best == nil {
		return
	}
	observedAddrs := r.observedAddrs()
	if r.outer != nil && isInside(best.Addr.Addr()) {
		best = r.outer
		observedAddrs = nil // no tracker has seen the outer port, so none can arrange a punch
	}
	self := wire.Peer{ID: h.id, Role: h.role, Reach: wire.ReachDialable, Addrs: []string{best.Addr.String()}}
	if !best.Addr.Addr().IsLoopback() { // or else the swarm is confined to this machine
		self.Addrs = append(self.Addrs, slices.DeleteFunc(locals, func(a string) bool { return a == self.Addrs[0] })...)
	}
	if !best.Dialable {
		self.Reach = kindOfNAT(observedAddrs, observedByPeer)
		if len(self.Addrs) == 1 {
			self.Addrs = nil // by itself the outer address is of no use to anybody
		}
	}
	if self.Reach != r.self.Reach || !slices.Equal(self.Addrs, r.self.Addrs) || r.public != best.Addr.Addr() {
		r.self, r.public = self, best.Addr.Addr()
		r.changed.fire()
		h.log.Debug("reachability", "reach", self.Reach, "addrs", self.Addrs)
	}
}

// outranks orders verdicts. One dial that got through proves more than one that did
// not, and a tracker on our own network sees less than one outside it.
func outranks(a, b *wire.Reachability) bool {
	ipA, ipB := a.Addr.Addr(), b.Addr.Addr()
	switch {
	case isInside(ipA) != isInside(ipB):
		return isInside(ipB)
	case a.Dialable != b.Dialable:
		return a.Dialable
	default:
		return a.Addr.Compare(b.Addr) < 0 // IPv4 first, and the same choice every time
	}
}

func isInside(ip netip.Addr) bool { return ip.IsPrivate() || ip.IsLoopback() }

// kindOfNAT tells from the trackers' sightings of one UDP socket, and perhaps a
// mirror's, whether a punch can work: only if everybody sees the same port.
func kindOfNAT(observedAddrs []netip.AddrPort, observedByPeer netip.AddrPort) wire.Reach {
	if len(observedAddrs) == 0 {
		return wire.ReachSymmetric // UDP is blocked, which comes to the same
	}
	for _, a := range append(observedAddrs, observedByPeer) {
		if slices.ContainsFunc(observedAddrs, func(b netip.AddrPort) bool { return a.Addr() == b.Addr() && a != b }) {
			return wire.ReachSymmetric
		}
	}
	return wire.ReachCone
}

// consult judges v with the help of a mirror, in the background. A tracker's verdicts
// take turns, and only the latest waits, so that a flood of them starts no flood of dials.
func (r *reachMonitor) updateInBackground(l *TrackerLink, v *wire.Reachability) {
	h := r.host
	next := func() (v *wire.Reachability) {
		h.mu.Lock()
		defer h.mu.Unlock()
		v = l.pending
		l.pending = nil
		l.askingObservers = v != nil
		return v
	}
	h.mu.Lock()
	busy := l.askingObservers
	l.pending = v
	l.askingObservers = true
	h.mu.Unlock()
	if !busy {
		h.spawn(func() {
			for v := next(); v != nil; v = next() {
				r.updateWithObserver(v.Observers)
			}
		})
	}
}

// updateWithObserver judges in good time, and again if a mirror turns out only to be slow.
func (r *reachMonitor) updateWithObserver(observers []wire.Peer) {
	for _, timeout := range []time.Duration{observerTimeout, transport.HandshakeTimeout} {
		observedByPeer := r.askObserver(observers, timeout)
		r.update(observedByPeer)
		if observedByPeer.IsValid() {
			return
		}
	}
}

// askObserver returns our UDP address as one of the mirrors sees it, or none.
func (r *reachMonitor) askObserver(observers []wire.Peer, timeout time.Duration) netip.AddrPort {
	h := r.host
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	var tries []try
	for _, m := range observers {
		tries = append(tries, try{addrWait, func(ctx context.Context) (*transport.Stream, error) {
			return h.connector.dialAddrs(ctx, m.ID, m.Addrs, h.connector.dialQUIC)
		}})
	}
	p, err := first(ctx, tries...)
	if err != nil {
		h.log.Debug("no mirror could be dialled", "mirrors", len(observers), "err", err)
		return netip.AddrPort{}
	}
	c, err := h.open(p, addressObserver, Direct)
	if err != nil {
		return netip.AddrPort{}
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { _ = c.Close() })()
	observed, err := wire.ReadOne[*wire.Observed](c, wire.MaxRendezvousBytes)
	if err != nil {
		h.log.Debug("a mirror did not answer", "err", err)
		return netip.AddrPort{}
	}
	return observed.Addr
}

// serveObserver is the mirror's side of askObserver.
func serveObserver(c Conn) {
	defer c.Close()
	addr := c.Observed()
	_ = wire.Write(c, &wire.Observed{Addr: addr}) // too short to block; and the asker can do without
}

// watchInterfaces starts afresh when the machine moves to another network.
func (r *reachMonitor) watchInterfaces() {
	h := r.host
	known := h.localIPs()
	for sleep(h.ctx, watchEvery); h.ctx.Err() == nil; sleep(h.ctx, watchEvery) {
		now := h.localIPs()
		if slices.Equal(now, known) {
			continue
		}
		h.sockets.Abandon(slices.DeleteFunc(known, func(ip netip.Addr) bool { return slices.Contains(now, ip) }))
		known = now
		h.connector.calls.forgetFailures()
		h.mu.Lock()
		for _, l := range h.links {
			l.reset()
		}
		h.mu.Unlock()
	}
}

// mapPort keeps a port open on the router. It is started only once a tracker has
// found a NAT in the way, which has that outer address.
func (r *reachMonitor) mapPort(outer netip.Addr) {
	portmap.Keep(r.host.ctx, outer, r.host.Port(), r.setPort, r.host.log)
}

// setPort asks the trackers for a new verdict, now that the router has granted a port, or taken it back.
func (r *reachMonitor) setPort(port uint16) {
	h := r.host
	h.mu.Lock()
	defer h.mu.Unlock()
	r.port = cmp.Or(port, h.Port())
	for _, l := range h.links {
		if l.session != nil {
			l.session.send(r.registration())
		}
	}
}
