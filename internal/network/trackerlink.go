package network

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/datagram"
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// recheckEvery is how often a new verdict is asked for although nothing seems to
	// have changed: somebody may have opened or shut a port on the router.
	recheckEvery = 10 * time.Minute

	// probeTimeout is how long a peer waits for a tracker to answer its ticket.
	probeTimeout = 2 * time.Second

	// udpGrace allows a silent session five repeats. A tracker that has just come back from a pause drops many
	// datagrams, and may answer over TCP first, which must not be taken for a sign that UDP is blocked.
	udpGrace = wire.Silence
)

// A TrackerUser is what a TrackerLink's sessions are for. Its methods are called one at a time.
type TrackerUser interface {
	// Converse reads the session, and has the tracker speak at least once a [wire.Heartbeat], until reading fails.
	Converse(*TrackerSession) error
	// Unreachable says that a try to begin a session, made at began, has failed.
	Unreachable(began time.Time, err error)
}

// A TrackerLink keeps one session with one tracker, which carries reports, lookups and calls alike.
// The session is made of datagrams (package datagram), or is a TCP connection for as long as UDP does not get through.
type TrackerLink struct {
	host  *Host
	hurry chan struct{}
	// policy is used only by Run.
	policy redialPolicy

	// The Host's lock guards the rest.
	tracker wire.Peer
	ticket  *transport.SessionTicket
	// tested is the address in the tracker's last verdict, if that verdict outlasts its session.
	tested netip.AddrPort
	// unjudged is the latest verdict that waits for a mirror to be asked.
	pending *wire.Reachability
	// consulting means that a goroutine is asking mirrors.
	askingObservers bool

	// These are zero while there is no session.
	session *TrackerSession
	// seenAt is this node's UDP address, as the tracker sees it.
	seenAt       netip.AddrPort
	reachability *wire.Reachability
}

// LinkTo makes a peer one of the Host's trackers, until the link's Run returns.
func (h *Host) LinkTo(tracker wire.Peer) *TrackerLink {
	rng := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	l := &TrackerLink{host: h, tracker: tracker, hurry: make(chan struct{}, 1), policy: redialPolicy{rng: rng}}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.links[tracker.ID] = l
	if h.reach.self.Reach == wire.ReachUnknown {
		h.reach.self = h.reach.firstSelf(true)
	}
	return l
}

// SetAddrs gives the tracker new addresses. They matter only at the next handshake.
func (l *TrackerLink) SetAddrs(addrs []string) {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	l.tracker.Addrs = addrs
}

// Hurry cuts short the wait before the next try to begin a session.
func (l *TrackerLink) Hurry() {
	select {
	case l.hurry <- struct{}{}:
	default:
	}
}

// Run hands one session after another to user, until ctx ends or the Host is closed.
func (l *TrackerLink) Run(ctx context.Context, user TrackerUser) {
	h := l.host
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	defer l.unlink()

	for use := byQUIC | byTCP; ctx.Err() == nil; {
		began := time.Now()
		p, err := l.dial(ctx, use)
		for p != nil {
			p, err = l.runSession(ctx, p, user)
		}
		if err != nil {
			user.Unreachable(began, err)
		}
		use = l.waitToRedial(ctx, err)
	}
}

func (l *TrackerLink) unlink() {
	h := l.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.links[l.tracker.ID] == l {
		delete(h.links, l.tracker.ID)
	}
}

// rest waits until it is time to try for a session again, and returns the ways to try. The last try ended with failure, which may be nil.
func (l *TrackerLink) waitToRedial(ctx context.Context, failure error) ways {
	now := noTicket
	if _, ticket := l.target(); ticket != nil {
		now = hasTicket
	} else if isRefusal(failure) {
		now = turnedAway
	}
	wait, use := l.policy.next(now)
	select {
	case <-ctx.Done():
	case <-time.After(wait):
	case <-l.hurry:
		use |= byQUIC | byTCP // whoever is in a hurry wants to know, one way or the other
	}
	return use
}

// isRefusal reports whether a dial reached a node that would not admit it. Over TCP, such a node hangs up.
func isRefusal(err error) bool {
	return transport.IsTurnedAway(err) || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
}

func (l *TrackerLink) target() (wire.Peer, *transport.SessionTicket) {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	return l.tracker, l.ticket
}

func (l *TrackerLink) setTicket(t *transport.SessionTicket) {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	l.ticket = t
}

// dial returns the stream for a session. Each way has a head start over the next.
func (l *TrackerLink) dial(ctx context.Context, use ways) (*transport.Stream, error) {
	h := l.host
	if h.Paused() {
		return nil, ErrPaused
	}
	ctx, cancel := context.WithTimeout(ctx, fallbackWait+dialTimeout)
	defer cancel()
	tracker, ticket := l.target()
	var tries []try
	if use&byTicket != 0 && ticket != nil {
		tries = append(tries, try{0, func(ctx context.Context) (*transport.Stream, error) { return l.resume(ctx, tracker.ID, ticket) }})
	}
	if handshake := l.handshaker(use); handshake != nil {
		tries = append(tries, try{fallbackWait, func(ctx context.Context) (*transport.Stream, error) {
			return h.connector.dialAddrs(ctx, tracker.ID, tracker.Addrs, handshake)
		}})
	}
	return first(ctx, tries...)
}

// handshaker returns nil if none of the ways is a handshake.
func (l *TrackerLink) handshaker(use ways) dialer {
	h := l.host
	switch use &^ byTicket {
	case byQUIC:
		return l.requestTicket
	case byTCP:
		return h.connector.dialTCP
	case byQUIC | byTCP:
		return func(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
			return h.connector.either(ctx, id, addr, l.requestTicket, h.connector.dialTCP)
		}
	}
	return nil
}

// requestTicket is the dialer that shakes hands over QUIC, and begins a session with the ticket that this earns.
func (l *TrackerLink) requestTicket(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
	h := l.host
	p, err := h.connector.dialQUIC(ctx, id, addr)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(h.edge.Connect(ctx, Attempt{Remote: id, RoundTrips: 1}), opening{Protocol: ticketRequest}.send(p)); err != nil {
		p.Abort()
		return nil, err
	}
	ticket, p, err := h.sockets.RedeemTicket(ctx, p)
	if err == nil {
		l.setTicket(ticket)
	}
	return p, err
}

// resume begins a session without a handshake.
func (l *TrackerLink) resume(ctx context.Context, id wire.PeerID, ticket *transport.SessionTicket) (*transport.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := l.host.edge.Connect(ctx, Attempt{Remote: id, RoundTrips: 1}); err != nil {
		return nil, err
	}
	p, err := l.host.sockets.DialSession(ctx, ticket)
	if errors.Is(err, datagram.ErrTicketExpired) {
		l.setTicket(nil)
	}
	return p, err
}

// hold has a session on p, and returns when that ends. If it was ended for a better stream, hold returns that.
func (l *TrackerLink) runSession(ctx context.Context, p *transport.Stream, user TrackerUser) (better *transport.Stream, _ error) {
	h := l.host
	c, err := h.open(p, Tracker, Direct)
	if err != nil {
		return nil, err
	}
	s := l.attach(c, p.OverUDP())
	defer l.detach()

	began := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	found := make(chan *transport.Stream)
	go func() {
		better := l.watch(ctx, s)
		s.moved.Store(better != nil && better.OverUDP())
		s.Close()
		found <- better
	}()
	err = user.Converse(s)
	cancel()
	better = <-found
	l.policy.noteSession(time.Since(began))
	h.log.Debug("a session with a tracker has ended", "tracker", c.Remote(), "err", err)
	return better, nil
}

// watch returns a better stream than the one that s is on, or nil when ctx ends. A session over UDP that is
// silent is kept until TCP has been seen to work, because ending it would cost the tracker all that it knows of this node.
func (l *TrackerLink) watch(ctx context.Context, s *TrackerSession) (better *transport.Stream) {
	if !s.overUDP {
		return l.seekStream(ctx, overTCP, func() bool { return true })
	}
	for better == nil && ctx.Err() == nil {
		s.awaitSilence(ctx)
		better = l.seekStream(ctx, silentOverUDP, func() bool { return s.silentFor() >= wire.Silence })
	}
	return better
}

// seek tries for a stream beside the present session's, for as long as one is wanted.
func (l *TrackerLink) seekStream(ctx context.Context, now linkState, wanted func() bool) *transport.Stream {
	wantedAfter := func(wait time.Duration) bool {
		sleep(ctx, wait)
		return ctx.Err() == nil && wanted()
	}
	policy := redialPolicy{rng: l.policy.rng} // of its own, so that it does not reset the waits between sessions
	for wait, use := policy.next(now); wantedAfter(wait); wait, use = policy.next(now) {
		p, err := l.dial(ctx, use)
		if err == nil && !p.OverUDP() {
			p.Abort() // the tracker would not keep it unused for so long
			if !wantedAfter(udpGrace) {
				return nil
			}
			p, err = l.dial(ctx, use)
		}
		if err == nil {
			return p
		}
	}
	return nil
}

// attach makes c the link's session.
func (l *TrackerLink) attach(c Conn, overUDP bool) *TrackerSession {
	h := l.host
	s := newTrackerSession(l, c, overUDP)
	h.mu.Lock()
	defer h.mu.Unlock()
	l.session = s
	if !overUDP {
		l.ticket = nil // it is of no use here, and holding one would make this node slow to try TCP again
	}
	register := h.reach.registration()
	register.Tested = l.tested
	s.queue = append(s.queue, register) // it leaves with the user's first message
	// Peers that came in together do not all ask for a verdict together.
	s.recheck = time.AfterFunc(recheckEvery/2+rand.N(recheckEvery/2), s.askForDialBack)
	h.joined.fire()
	return s
}

func (l *TrackerLink) detach() {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	l.session.recheck.Stop()
	l.session = nil
	l.seenAt = netip.AddrPort{}
	l.reachability = nil
}

// reset forgets all that was learnt from the machine's former network. The Host's lock must be held.
func (l *TrackerLink) reset() {
	l.ticket = nil
	l.tested = netip.AddrPort{}
	if l.session != nil {
		go l.session.Close()
	}
	l.Hurry()
}
