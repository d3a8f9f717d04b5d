package network

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// dialTimeout bounds the search for a path without a relay, and so is the time lost
	// on dialling a dead peer. It allows for one lost SYN.
	dialTimeout = 4 * time.Second

	// fallbackWait is how long the preferred way of dialling a peer is tried before a fallback
	// is tried too. It is longer than all but the slowest handshakes.
	fallbackWait = time.Second

	// addrWait is how long one of a peer's addresses is tried before the next is tried too.
	addrWait = 250 * time.Millisecond

	// nearbyTimeout bounds a dial to a peer behind NAT that may be on our LAN or IPv6.
	nearbyTimeout = time.Second
)

// ErrNoPath reports that NATs leave no way to a peer, or none without a relay.
var ErrNoPath = errors.New("no direct path through NAT to the peer")

// DialOptions adjust one Dial.
type DialOptions struct {
	// AllowRelay lets a tracker relay the connection if there is no other path.
	AllowRelay bool
	// OnlyDirect leaves out the ways through NAT, so that the dial fails as soon as the peer's addresses have.
	OnlyDirect bool
}

// Dial makes a new connection to a peer. Success proves that the peer is alive, but a peer that
// is full, or does not speak the protocol, closes the Conn afterwards.
func (h *Host) Dial(ctx context.Context, to wire.Peer, protocol Protocol, opts DialOptions) (Conn, error) {
	if to.ID == h.id {
		return nil, errors.New("a node cannot dial itself")
	}
	if h.Paused() {
		return nil, ErrPaused
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()

	to = h.introducers.address(to)
	r := h.connector.routeFor(protocol, to)
	if opts.OnlyDirect {
		r.reverse = false
		r.punch = false
		r.birthday = false
	}
	p, path, err := h.connector.connect(ctx, to, r, protocol)
	mayRelay := opts.AllowRelay && ctx.Err() == nil
	if err != nil && mayRelay {
		path = Relayed
		p, err = h.connector.dialCircuit(ctx, to.ID, h.connector.dialForWeights)
		if err != nil && r.failedBefore && ctx.Err() == nil {
			// Nothing else is left, so the ways that failed earlier are tried afresh. They may only have lost some packets.
			p, path, err = h.connector.connect(ctx, to, h.connector.fullRouteTo(to), protocol)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("cannot connect to %s %s: %w", to.Role, to.ID, err)
	}
	return h.open(p, protocol, path)
}

// open turns an outgoing stream into a Conn, by telling the peer which protocol it is for.
func (h *Host) open(p *transport.Stream, protocol Protocol, path Path) (Conn, error) {
	if h.denial(p) != wire.Admitted {
		p.Abort()
		return nil, ErrDenied
	}
	o := opening{Protocol: protocol, Path: path, Token: rand.Uint64()}
	p, err := h.begin(p, o)
	if err != nil {
		return nil, err
	}
	return h.newConn(p, o, true), nil
}

// Reaches reports whether Dial might get to a peer without a relay, judging by both ends' addresses and NATs.
func (h *Host) Reaches(to wire.Peer) bool {
	to, _ = h.introducers.locate(to)
	return !h.connector.routeTo(to).hopeless()
}

// ReachesForWeights is Reaches for the Exchange protocol. That has one more way while its ration lasts, so the answer may soon change.
func (h *Host) ReachesForWeights(to wire.Peer) bool {
	to, _ = h.introducers.locate(to)
	return !h.connector.routeFor(Exchange, to).hopeless()
}

// A connector finds a path to a peer for its Host: by a direct dial, by a call that a tracker
// passes on (call.go), or through a relay (circuit.go). It also answers other peers' calls.
type connector struct {
	host  *Host
	calls *callTable
	holes holes
	// birthdays is nil if the Host makes no birthday punches.
	birthdays *birthdayRation
	// grace is the extra time, as a time.Duration, that a round trip may take because this node is short of
	// CPU. Host.SetGrace sets it.
	grace atomic.Int64
	// seeds lists the seeds with their signed addresses.
	seeds atomic.Pointer[[]wire.Peer]
}

// A route lists the addresses and the NAT traversal methods that are worth trying for one peer.
type route struct {
	// announced holds the addresses at which the peer has been found on the LAN, or where the user said to look.
	announced []string
	// direct holds the addresses at which the peer should accept a dial.
	direct []string
	// nearby holds the LAN addresses of a peer that has the same public address as this node. It may be in another home behind
	// a carrier's NAT, and name any machine in this one. So these are tried with the same care as unproven ones.
	nearby []string
	// unproven holds IPv6 addresses that only the peer itself has stated. They could
	// belong to a third party, so they are tried only over UDP.
	unproven []string
	reverse  bool
	punch    bool
	birthday bool
	// failedBefore means that some ways have been left out, because they have failed lately.
	failedBefore bool
}

// hasGuesses reports whether there are addresses that might work, although the peer is behind NAT.
func (r route) hasGuesses() bool { return len(r.nearby)+len(r.unproven) > 0 }

func (r route) hopeless() bool {
	return len(r.announced)+len(r.direct) == 0 && !r.hasGuesses() && !r.reverse && !r.punch && !r.birthday
}

// routeFor is routeTo, with a birthday punch if the protocol is worth one and there is no other way.
func (cn *connector) routeFor(protocol Protocol, to wire.Peer) route {
	r := cn.routeTo(to)
	isNeeded := protocol == Exchange && r.hopeless()
	r.birthday = isNeeded && cn.mayMeetByBirthday(to.Families().IPv4) && !cn.calls.failedBefore(to.ID)
	return r
}

// routeTo returns the ways to a peer, without those through NAT if they have failed lately.
func (cn *connector) routeTo(to wire.Peer) route {
	r := cn.fullRouteTo(to)
	crossesNAT := r.punch || r.hasGuesses()
	if crossesNAT && cn.calls.failedBefore(to.ID) {
		return route{announced: r.announced, direct: r.direct, reverse: r.reverse, failedBefore: true}
	}
	return r
}

func (cn *connector) fullRouteTo(to wire.Peer) route {
	h := cn.host
	h.mu.Lock()
	self := h.reach.self
	public := h.reach.public
	brokered := len(h.links) > 0 || h.switchboard != nil
	if l := h.links[to.ID]; l != nil {
		defer h.mu.Unlock()
		return route{direct: l.tracker.Addrs}
	}
	h.mu.Unlock()
	r := planRoute(self, public, to)
	r.announced = h.nearby.AddrsOf(to.ID)
	if !brokered {
		r.reverse = false
		r.punch = false
	}
	return r
}

// planRoute returns the ways in which this node, whose public IP address is given, might get to a peer. A
// node that does not yet know its own reachability tries every way, rather than wait.
func planRoute(self wire.Peer, public netip.Addr, to wire.Peer) route {
	if to.Role == wire.Tracker {
		return route{direct: to.Addrs}
	}
	if len(self.Addrs) == 0 && public.IsValid() {
		self.Addrs = []string{netip.AddrPortFrom(public, 0).String()}
	}
	ours := self.Families()
	theirs := to.Families()
	takesDial := func(callee, caller wire.Reach) bool {
		return (callee == wire.ReachDialable || callee == wire.ReachUnknown) && caller != wire.ReachNone
	}
	// Whoever has IPv6 says so, so a peer that shows no address is not worth a punch there.
	punchesIPv6 := punchable(ours.IPv6, theirs.IPv6) && (len(to.Addrs) > 0 || public.Is6())
	r := route{
		reverse: takesDial(ours.IPv4, theirs.IPv4) || takesDial(ours.IPv6, theirs.IPv6),
		punch:   punchable(ours.IPv4, theirs.IPv4) || punchesIPv6,
	}
	if len(to.Addrs) == 0 {
		return r
	}
	// A peer's first address is its public one, as others see it. The rest are those of its own network
	// interfaces.
	sameRouter := public.IsValid() && ipOf(to.Addrs[0]) == public
	// If the peer's public address works, do not risk dialling an address that nobody has seen the peer use.
	firstWillDo := to.Reach == wire.ReachDialable && !public.Is6()
	ownSubnets := ipv6SubnetsOf(self)
	for _, addr := range to.Addrs[1:] {
		ip := ipOf(addr)
		switch {
		case sameRouter && (!isPublic6(ip) || isInAny(ownSubnets, ip)):
			r.nearby = append(r.nearby, addr)
		case !firstWillDo && isDistantIPv6(ownSubnets, ip):
			r.unproven = append(r.unproven, addr)
		}
	}
	// A seed is also dialled by its signed name, which may lead to it in the other family.
	bySignedName := to.Role == wire.Seed && to.Reach == wire.ReachDialable
	if takesDial(theirs.IPv4, ours.IPv4) || takesDial(theirs.IPv6, ours.IPv6) || bySignedName {
		r.direct = to.Addrs[:1:1]
	}
	return r
}

// isDistantIPv6 reports whether a node in the given IPv6 subnets can reach ip, and only by leaving its own network.
// The machines of a home have public IPv6 addresses too, and its firewall does not guard them from each other.
func isDistantIPv6(ownSubnets []netip.Prefix, ip netip.Addr) bool {
	return len(ownSubnets) > 0 && isPublic6(ip.Unmap()) && !isInAny(ownSubnets, ip)
}

func isInAny(subnets []netip.Prefix, ip netip.Addr) bool {
	return slices.ContainsFunc(subnets, func(subnet netip.Prefix) bool { return subnet.Contains(ip) })
}

// ipv6SubnetsOf returns the public IPv6 subnets that a node is in.
func ipv6SubnetsOf(p wire.Peer) (subnets []netip.Prefix) {
	for _, addr := range p.Addrs {
		if ip := ipOf(addr); isPublic6(ip) {
			subnets = append(subnets, SubnetOf(ip))
		}
	}
	return subnets
}

// ipOf returns the IP address in host:port, or the zero address if there is none. An address with a zone counts as
// none, because it is in no prefix, and so would pass every test of whether it is in this node's own network.
func ipOf(addr string) netip.Addr {
	ap, _ := netip.ParseAddrPort(addr)
	if ap.Addr().Zone() != "" {
		return netip.Addr{}
	}
	return ap.Addr()
}

// connect gets a stream to a peer by the best path without a relay.
func (cn *connector) connect(ctx context.Context, to wire.Peer, r route, protocol Protocol) (*transport.Stream, Path, error) {
	if err := cn.awaitName(ctx, to.ID, r.direct); err != nil && to.Role == wire.Tracker {
		return nil, 0, err
	}
	ctx, cancel := withRunningTimeout(ctx, cn.withGrace(dialTimeout))
	defer cancel()

	var tries []try
	var paths []Path
	add := func(path Path, wait time.Duration, run func(context.Context) (*transport.Stream, error)) {
		if len(tries) == 1 && len(r.announced) > 0 {
			// The LAN gets a head start, or a path through the router's public address might win, and be paced and capped.
			wait = addrWait
		}
		tries = append(tries, try{cn.withGrace(wait), run})
		paths = append(paths, path)
	}
	if len(r.announced) > 0 {
		add(Direct, 0, func(ctx context.Context) (*transport.Stream, error) {
			return cn.dialAddrs(ctx, to.ID, r.announced, cn.dialerFor(protocol))
		})
	}
	wait := addrWait
	if len(r.direct) > 0 {
		dial := cn.dialerFor(protocol)
		add(Direct, 0, func(ctx context.Context) (*transport.Stream, error) { return cn.dialAddrs(ctx, to.ID, r.direct, dial) })
		if to.Reach == wire.ReachDialable {
			wait = fallbackWait
		}
	}
	if r.hasGuesses() {
		add(Direct, 0, func(ctx context.Context) (*transport.Stream, error) { return cn.dialGuesses(ctx, to, r) })
	}
	if r.reverse {
		add(Reverse, wait, func(ctx context.Context) (*transport.Stream, error) { return cn.dialReverse(ctx, to.ID) })
	}
	if r.punch {
		add(Punched, addrWait, func(ctx context.Context) (*transport.Stream, error) { return cn.punch(ctx, to) })
	}
	if r.birthday {
		add(Punched, 0, func(ctx context.Context) (*transport.Stream, error) { return cn.dialBirthday(ctx, to) })
	}
	if addr, open := cn.holes.to(to.ID); open && (r.punch || r.reverse) && len(r.direct) == 0 {
		add(Punched, fallbackWait, func(ctx context.Context) (*transport.Stream, error) { return cn.dialHole(ctx, to.ID, addr) })
	}
	if signed := cn.signedAddrs(to.ID); len(signed) > 0 && !slices.Equal(signed, r.direct) {
		add(Direct, fallbackWait, func(ctx context.Context) (*transport.Stream, error) {
			return cn.dialAddrs(ctx, to.ID, signed, except(r.direct, cn.dialerFor(protocol)))
		})
	}
	p, winner, err := race(ctx, tries...)
	if err != nil {
		return nil, 0, err
	}
	cn.calls.forgetFailure(to.ID)
	return p, paths[winner], nil
}

// awaitName waits for the first lookup of a peer's name, unless the peer is a tracker that may be found without it.
func (cn *connector) awaitName(ctx context.Context, id wire.PeerID, addrs []string) error {
	if h := cn.host; !h.hosting.TrackerMayBeLocal || !h.isTracker(id) {
		return h.resolver.await(ctx, addrs)
	}
	return nil
}

// SetSeeds gives the Host the seeds' addresses as the operator has signed them. Dial tries those too, since a tracker
// may know a seed only by an address that is of no use to others, such as that of their common machine's loopback.
func (h *Host) SetSeeds(seeds []wire.Peer) { h.connector.seeds.Store(&seeds) }

func (cn *connector) signedAddrs(id wire.PeerID) []string {
	if seeds := cn.seeds.Load(); seeds != nil {
		if i := slices.IndexFunc(*seeds, func(p wire.Peer) bool { return p.ID == id }); i >= 0 {
			return (*seeds)[i].Addrs
		}
	}
	return nil
}

// except returns a dialer that leaves out some addresses, which are being dialled already.
func except(addrs []string, dial dialer) dialer {
	return func(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
		if slices.Contains(addrs, addr.String()) {
			return nil, ErrNoPath
		}
		return dial(ctx, id, addr)
	}
}

// dialGuesses tries the addresses that might reach a peer behind NAT: those on this node's LAN, and IPv6
// ones that only the peer has stated. A third party gets only a few packets of QUIC, which no other service understands.
func (cn *connector) dialGuesses(ctx context.Context, to wire.Peer, r route) (*transport.Stream, error) {
	limited, cancel := withRunningTimeout(ctx, cn.withGrace(nearbyTimeout))
	defer cancel()
	rationed := cn.host.introducers.permitOwnClaims(to, slices.Concat(r.nearby, r.unproven))
	p, err := cn.dialAddrs(limited, to.ID, rationed, cn.dialQUIC)
	onlyWay := !r.punch && !r.reverse && len(r.direct) == 0
	failed := err != nil && ctx.Err() == nil
	if failed && onlyWay {
		cn.calls.rememberFailure(to.ID)
	}
	return p, err
}

// A dialer is a function that connects to a peer at one address.
type dialer func(context.Context, wire.PeerID, netip.AddrPort) (*transport.Stream, error)

func (d dialer) try(wait time.Duration, id wire.PeerID, addr netip.AddrPort) try {
	return try{wait, func(ctx context.Context) (*transport.Stream, error) { return d(ctx, id, addr) }}
}

// dialAddrs dials a peer's addresses with staggered starts, and returns the first stream that connects.
func (cn *connector) dialAddrs(ctx context.Context, id wire.PeerID, addrs []string, dial dialer) (*transport.Stream, error) {
	h := cn.host
	if h.hosting.TrackerMayBeLocal && h.isTracker(id) {
		addrs = WithLocalAddr(addrs, h.sockets.Addr().Addr())
	}
	tries := make([]try, len(addrs))
	for i, addr := range addrs {
		tries[i] = try{addrWait, func(ctx context.Context) (*transport.Stream, error) {
			found, err := h.resolver.resolve(ctx, addr)
			if err != nil {
				return nil, err
			}
			var tries []try
			for _, addr := range found {
				tries = append(tries, except(addrs[:i], dial).try(addrWait, id, addr))
			}
			return first(ctx, tries...)
		}}
	}
	return first(ctx, tries...)
}

func (cn *connector) dialerFor(protocol Protocol) dialer {
	switch protocol {
	case Exchange:
		return cn.dialForWeights
	// A stand-in must see this node's UDP port in order to arrange hole punches, so QUIC goes first.
	case StandIn:
		return cn.quicFirst
	default:
		return cn.tcpFirst
	}
}

// dialForWeights dials a connection that will carry model weights. It prefers QUIC wherever the
// governor controls the rate, because TCP slows down at every lost packet.
func (cn *connector) dialForWeights(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
	if cn.host.paces(addr.Addr()) && !cn.udpIsBlocked() {
		return cn.quicFirst(ctx, id, addr)
	}
	return cn.tcpFirst(ctx, id, addr)
}

// udpIsBlocked reports whether UDP seems to be blocked, because all of this
// node's tracker sessions have fallen back to TCP.
func (cn *connector) udpIsBlocked() (blocked bool) {
	h := cn.host
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.links {
		if l.session != nil && l.session.overUDP {
			return false
		}
		blocked = blocked || l.session != nil
	}
	return blocked
}

// tcpFirst dials over TCP and falls back to QUIC. It suits small messages, which cost far less CPU over TCP.
func (cn *connector) tcpFirst(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
	return cn.either(ctx, id, addr, cn.dialTCP, cn.dialQUIC)
}

func (cn *connector) quicFirst(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
	return cn.either(ctx, id, addr, cn.dialQUIC, cn.dialTCP)
}

func (cn *connector) either(ctx context.Context, id wire.PeerID, addr netip.AddrPort, a, b dialer) (*transport.Stream, error) {
	refusalIsFinal := func(dial dialer) dialer {
		return func(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
			p, err := dial(ctx, id, addr)
			// After a refusal over TCP or QUIC, do not try the other. If nothing listens at the address, UDP
			// would take seconds to find that out. If the peer is short of CPU, a second handshake would add to
			// its load. And if its protocol version is too old, that is true of both transports.
			// But a crowded peer may have room over TCP, since strangers who stall can fill its slots for QUIC.
			_, mismatch := errors.AsType[*VersionError](err)
			busy := transport.IsTurnedAway(err) && !errors.Is(err, transport.ErrCrowded)
			if errors.Is(err, syscall.ECONNREFUSED) || busy || mismatch {
				err = final{err}
			}
			return p, err
		}
	}
	return first(ctx, refusalIsFinal(a).try(0, id, addr), refusalIsFinal(b).try(cn.withGrace(fallbackWait), id, addr))
}

func (cn *connector) dialTCP(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
	if err := cn.host.edge.Connect(ctx, Attempt{Remote: id, RoundTrips: 2}); err != nil {
		return nil, err
	}
	return cn.host.sockets.DialTCP(ctx, id, addr)
}

func (cn *connector) dialQUIC(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
	if err := cn.host.edge.Connect(ctx, Attempt{Remote: id, RoundTrips: 1}); err != nil {
		return nil, err
	}
	return cn.host.sockets.DialQUIC(ctx, id, addr)
}
