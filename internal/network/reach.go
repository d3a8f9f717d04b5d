package network

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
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
	// mirrorTimeout bounds the wait for a mirror, so that a verdict takes under 3 s.
	mirrorTimeout = time.Second

	// watchEvery is how often the machine's addresses are looked at.
	watchEvery = time.Second
)

// firstSelf describes the node as well as it can be without a verdict.
func (h *Host) firstSelf(hasTrackers bool) wire.Peer {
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

// noteVerdict takes in what one tracker found.
func (h *Host) noteVerdict(l *TrackerLink, v *wire.Verdict, overUDP bool) {
	tracker, _ := l.target()
	outer := h.outerVerdict(v, tracker)
	h.mu.Lock()
	if isInside(v.Addr.Addr()) {
		h.outer = outer
	}
	repeated := l.verdict != nil && l.verdict.Dialable == v.Dialable && l.verdict.Addr == v.Addr
	l.verdict = v
	l.tested = v.Addr
	if !v.Dialable && !overUDP { // the kind of NAT can be told only over UDP, so the next session needs a verdict of its own
		l.tested = netip.AddrPort{}
	}
	sightings := h.sightings()
	h.mu.Unlock()

	switch {
	case repeated:
	case v.Dialable || len(sightings) != 1:
		h.judge(netip.AddrPort{})
	default: // it takes two sightings to tell one kind of NAT from the other
		h.consult(l, v)
	}
	if ip := v.Addr.Addr(); !v.Dialable && ip.Is4() && !ip.IsLoopback() && !slices.Contains(h.localIPs(), ip) {
		h.mapOnce.Do(func() { h.spawn(func() { h.mapPort(ip) }) })
	}
}

// sightings returns our UDP address as each tracker sees it. The lock must be held.
func (h *Host) sightings() []netip.AddrPort {
	var addrs []netip.AddrPort
	for _, l := range h.links {
		if l.seenAt.IsValid() {
			addrs = append(addrs, l.seenAt)
		}
	}
	return addrs
}

// judge brings Self up to date with the trackers' verdicts, and with a mirror's
// sighting if there is one. While no tracker answers, the last judgement stands.
func (h *Host) judge(mirrored netip.AddrPort) {
	locals := h.localAddrs()
	h.mu.Lock()
	defer h.mu.Unlock()
	var best *wire.Verdict
	for _, l := range h.links {
		if l.verdict != nil && (best == nil || outranks(l.verdict, best)) {
			best = l.verdict
		}
	}
	if best == nil {
		return
	}
	sightings := h.sightings()
	if h.outer != nil && isInside(best.Addr.Addr()) {
		best = h.outer
		sightings = nil // no tracker has seen the outer port, so none can arrange a punch
	}
	self := wire.Peer{ID: h.id, Role: h.role, Reach: wire.ReachDialable, Addrs: []string{best.Addr.String()}}
	if !best.Addr.Addr().IsLoopback() { // or else the swarm is confined to this machine
		self.Addrs = append(self.Addrs, slices.DeleteFunc(locals, func(a string) bool { return a == self.Addrs[0] })...)
	}
	if !best.Dialable {
		self.Reach = kindOfNAT(sightings, mirrored)
		if len(self.Addrs) == 1 {
			self.Addrs = nil // by itself the outer address is of no use to anybody
		}
	}
	if self.Reach != h.self.Reach || !slices.Equal(self.Addrs, h.self.Addrs) || h.public != best.Addr.Addr() {
		h.self, h.public = self, best.Addr.Addr()
		h.changed.fire()
		h.log.Debug("reachability", "reach", self.Reach, "addrs", self.Addrs)
	}
}

// outranks orders verdicts. One dial that got through proves more than one that did
// not, and a tracker on our own network sees less than one outside it.
func outranks(a, b *wire.Verdict) bool {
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
func kindOfNAT(sightings []netip.AddrPort, mirrored netip.AddrPort) wire.Reach {
	if len(sightings) == 0 {
		return wire.ReachSymmetric // UDP is blocked, which comes to the same
	}
	for _, a := range append(sightings, mirrored) {
		if slices.ContainsFunc(sightings, func(b netip.AddrPort) bool { return a.Addr() == b.Addr() && a != b }) {
			return wire.ReachSymmetric
		}
	}
	return wire.ReachCone
}

// consult judges v with the help of a mirror, in the background. A tracker's verdicts
// take turns, and only the latest waits, so that a flood of them starts no flood of dials.
func (h *Host) consult(l *TrackerLink, v *wire.Verdict) {
	next := func() (v *wire.Verdict) {
		h.mu.Lock()
		defer h.mu.Unlock()
		v = l.unjudged
		l.unjudged = nil
		l.consulting = v != nil
		return v
	}
	h.mu.Lock()
	busy := l.consulting
	l.unjudged = v
	l.consulting = true
	h.mu.Unlock()
	if !busy {
		h.spawn(func() {
			for v := next(); v != nil; v = next() {
				h.judgeWithMirror(v.Mirrors)
			}
		})
	}
}

// judgeWithMirror judges in good time, and again if a mirror turns out only to be slow.
func (h *Host) judgeWithMirror(mirrors []wire.Peer) {
	for _, timeout := range []time.Duration{mirrorTimeout, transport.HandshakeTimeout} {
		mirrored := h.askMirror(mirrors, timeout)
		h.judge(mirrored)
		if mirrored.IsValid() {
			return
		}
	}
}

// askMirror returns our UDP address as one of the mirrors sees it, or none.
func (h *Host) askMirror(mirrors []wire.Peer, timeout time.Duration) netip.AddrPort {
	ctx, cancel := context.WithTimeout(h.ctx, timeout)
	defer cancel()
	var tries []try
	for _, m := range mirrors {
		tries = append(tries, try{addrWait, func(ctx context.Context) (*transport.Stream, error) {
			return h.dialAddrs(ctx, m.ID, m.Addrs, h.dialQUIC)
		}})
	}
	p, err := first(ctx, tries...)
	if err != nil {
		h.log.Debug("no mirror could be dialled", "mirrors", len(mirrors), "err", err)
		return netip.AddrPort{}
	}
	c, err := h.open(p, mirror, Direct)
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

// serveMirror is the mirror's side of askMirror.
func serveMirror(c Conn) {
	defer c.Close()
	addr := c.Observed()
	_ = wire.Write(c, &wire.Observed{Addr: addr}) // too short to block; and the asker can do without
}

// watchInterfaces starts afresh when the machine moves to another network.
func (h *Host) watchInterfaces() {
	known := h.localIPs()
	for sleep(h.ctx, watchEvery); h.ctx.Err() == nil; sleep(h.ctx, watchEvery) {
		now := h.localIPs()
		if slices.Equal(now, known) {
			continue
		}
		h.sockets.Abandon(slices.DeleteFunc(known, func(ip netip.Addr) bool { return slices.Contains(now, ip) }))
		known = now
		h.calls.forgetFailures()
		h.mu.Lock()
		for _, l := range h.links {
			l.startAfresh()
		}
		h.mu.Unlock()
	}
}

// mapPort keeps a port open on the router. It is started only once a tracker has
// found a NAT in the way, which has that outer address.
func (h *Host) mapPort(outer netip.Addr) { portmap.Keep(h.ctx, outer, h.Port(), h.setPort, h.log) }

// setPort asks the trackers for a new verdict, now that the router has granted a port, or taken it back.
func (h *Host) setPort(port uint16) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.port = cmp.Or(port, h.Port())
	for _, l := range h.links {
		if l.session != nil {
			l.session.send(h.registration())
		}
	}
}
