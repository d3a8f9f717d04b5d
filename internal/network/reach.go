package network

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/network/portmap"
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A node learns whether it can be dialled from its trackers, which try to dial it back. Behind NAT it also needs its UDP
// address as two others see it, to find out whether the NAT gives every destination the same port. If it has only one
// tracker, it asks an address observer: a peer that can be dialled, and says where the node's packets come from.

const (
	// observerTimeout bounds the wait for an address observer, so that a node knows its reachability within 3 s.
	observerTimeout = time.Second

	// watchEvery is how often the machine's interface addresses are checked for a change of network.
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
	// outer holds this node's reachability from the Internet, as the node has worked it out itself. It replaces the
	// result from a tracker that is behind the same router, and so cannot see the public address.
	outer *wire.Reachability
	// self is the description of this node that other peers are given.
	self wire.Peer
	// changed fires when self changes.
	changed signal
}

// firstSelf describes the node to other peers before any tracker has tested whether it can be dialled.
func (r *reachMonitor) firstSelf(hasTrackers bool) wire.Peer {
	h := r.host
	self := wire.Peer{ID: h.id, Role: h.role}
	addr := h.sockets.Addr()
	if h.role == wire.Tracker {
		self.Reach = wire.ReachDialable
		self.Addrs = h.localAddrs()
	}
	cannotLearnAddress := h.role == wire.Tracker || !hasTrackers
	switch {
	case !addr.Addr().IsUnspecified():
		self.Addrs = []string{addr.String()}
	case len(self.Addrs) == 0 && cannotLearnAddress:
		self.Addrs = []string{netip.AddrPortFrom(localhost(), addr.Port()).String()}
	}
	return self
}

// noteReachability takes the result of one tracker's attempt to dial this node back, and updates Self.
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
	// The kind of NAT can be found only over UDP, so the next session must ask for a new dial-back.
	if !v.Dialable && !overUDP {
		l.tested = netip.AddrPort{}
	}
	observedAddrs := r.observedAddrs()
	h.mu.Unlock()

	switch {
	case repeated:
	case v.Dialable || len(observedAddrs) != 1:
		r.update(netip.AddrPort{})
	// It takes a second observer of this node's address to tell a cone NAT from a symmetric one.
	default:
		r.updateInBackground(l, v)
	}
	ip := v.Addr.Addr()
	behindNAT := !v.Dialable && ip.Is4() && !ip.IsLoopback() && !slices.Contains(h.localIPs(), ip)
	if behindNAT {
		r.mapOnce.Do(func() { h.spawn(func() { r.mapPort(ip) }) })
	}
}

// observedAddrs returns this node's public UDP address as each tracker sees it. The Host's lock must be held.
func (r *reachMonitor) observedAddrs() []netip.AddrPort {
	var addrs []netip.AddrPort
	for _, l := range r.host.links {
		if l.seenAt.IsValid() {
			addrs = append(addrs, l.seenAt)
		}
	}
	return addrs
}

// update recomputes Self from the trackers' dial-back results, and from the address that a peer
// has observed, if any. While no tracker answers, Self stays as it was.
func (r *reachMonitor) update(observedByPeer netip.AddrPort) {
	h := r.host
	locals := h.localAddrs()
	h.mu.Lock()
	defer h.mu.Unlock()
	var best *wire.Reachability
	for _, l := range h.links {
		isBetter := l.reachability != nil && (best == nil || outranks(l.reachability, best))
		if isBetter {
			best = l.reachability
		}
	}
	if best == nil {
		return
	}
	observedAddrs := r.observedAddrs()
	if r.outer != nil && isInside(best.Addr.Addr()) {
		best = r.outer
		// No tracker has seen the node's public port, so none can arrange a hole punch.
		observedAddrs = nil
	}
	self := wire.Peer{ID: h.id, Role: h.role, Reach: wire.ReachDialable, Addrs: []string{best.Addr.String()}}
	// A tracker that sees a loopback address runs a swarm on this one machine, where no other address is needed.
	if !best.Addr.Addr().IsLoopback() {
		self.Addrs = append(self.Addrs, slices.DeleteFunc(locals, func(a string) bool { return a == self.Addrs[0] })...)
	}
	if !best.Dialable {
		self.Reach = kindOfNAT(observedAddrs, observedByPeer)
		if len(self.Addrs) == 1 && !isPublic6(best.Addr.Addr()) {
			// Keep the public IPv4 address of a node that cannot be dialled only if it also has a local one. The public
			// address then serves only to show which peers are behind the same router.
			self.Addrs = nil
		}
	}
	changed := self.Reach != r.self.Reach || !slices.Equal(self.Addrs, r.self.Addrs) || r.public != best.Addr.Addr()
	if changed {
		r.self = self
		r.public = best.Addr.Addr()
		r.changed.fire()
		h.log.Debug("this node's reachability or addresses have changed", "reach", self.Reach, "addrs", self.Addrs)
	}
}

// outranks reports whether dial-back result a is to be believed over b. A tracker outside this node's network knows
// better than one inside it. IPv4 goes first, since only it needs a tracker to see it (punch.go). Then a dial that succeeded proves more than one that failed.
func outranks(a, b *wire.Reachability) bool {
	ipA := a.Addr.Addr()
	ipB := b.Addr.Addr()
	switch {
	case isInside(ipA) != isInside(ipB):
		return isInside(ipB)
	case ipA.Is4() != ipB.Is4() && !isInside(ipA):
		return ipA.Is4()
	case a.Dialable != b.Dialable:
		return a.Dialable
	default:
		// Break the tie by comparing the addresses, which gives the same choice every time.
		return a.Addr.Compare(b.Addr) < 0
	}
}

func isInside(ip netip.Addr) bool { return ip.IsPrivate() || ip.IsLoopback() }

// kindOfNAT tells a cone NAT from a symmetric one, given one UDP socket's address as the trackers, and perhaps
// a peer, have seen it. Hole punching can work only if they all see the same port.
func kindOfNAT(observedAddrs []netip.AddrPort, observedByPeer netip.AddrPort) wire.Reach {
	if len(observedAddrs) == 0 {
		// UDP is blocked, so hole punching is as impossible as behind a symmetric NAT.
		return wire.ReachSymmetric
	}
	for _, a := range append(observedAddrs, observedByPeer) {
		if slices.ContainsFunc(observedAddrs, func(b netip.AddrPort) bool { return a.Addr() == b.Addr() && a != b }) {
			return wire.ReachSymmetric
		}
	}
	return wire.ReachCone
}

// updateInBackground asks an address observer and then updates Self, in another goroutine. It handles one result from a
// tracker at a time and queues only the latest, so that a flood of results cannot cause a flood of dials.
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

// updateWithObserver updates Self after a short wait for an address observer. If
// none answered, it asks again with a longer timeout.
func (r *reachMonitor) updateWithObserver(observers []wire.Peer) {
	for _, timeout := range []time.Duration{observerTimeout, transport.HandshakeTimeout} {
		observedByPeer := r.askObserver(observers, timeout)
		r.update(observedByPeer)
		if observedByPeer.IsValid() {
			return
		}
	}
}

// askObserver returns this node's public UDP address as one of the given
// peers sees it, or the zero address if none answers.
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
		h.log.Debug("could not dial any peer to ask for this node's public address", "peers", len(observers), "err", err)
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
		h.log.Debug("a peer that was asked for this node's public address did not answer", "err", err)
		return netip.AddrPort{}
	}
	return observed.Addr
}

// serveObserver tells a peer which public address its packets come from, and closes the connection.
func serveObserver(c Conn) {
	defer c.Close()
	addr := c.Observed()
	// The message is too short to block, and the peer can do without it, so an error is ignored.
	_ = wire.Write(c, &wire.Observed{Addr: addr})
}

// watchInterfaces drops stale connections and restarts the tracker sessions
// whenever the machine moves to another network.
func (r *reachMonitor) watchInterfaces() {
	h := r.host
	known := h.localIPs()
	for ctxtime.Sleep(h.ctx, watchEvery) {
		now, err := listLocalIPs(h.sockets.Addr().Addr())
		if err != nil || slices.Equal(now, known) {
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

// mapPort keeps a port mapping open on the router whose public address is given. It is
// started only once a tracker has found a NAT in the way.
func (r *reachMonitor) mapPort(outer netip.Addr) {
	h := r.host
	if h.sockets.OnStack() { // The NAT is a test bench's, and this machine's router must not be asked.
		return
	}
	h.whileUnpaused(func(ctx context.Context) { portmap.Keep(ctx, outer, h.Port(), 0, r.setPort, h.log) })
}

// setPort records that the router has mapped a port, or has ended the mapping,
// and asks the trackers to dial this node back again.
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
