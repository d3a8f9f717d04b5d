package network

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/datagram"
	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// recheckEvery is how often a node asks its trackers to dial it back again, in
	// case a port on its router has been opened or closed.
	recheckEvery = 10 * time.Minute

	// lookUpEvery is the longest time for which a node does not look up its tracker's name, which may be pointed at a new server.
	lookUpEvery = time.Minute

	// probeTimeout is how long a peer waits for a tracker to answer its ticket.
	probeTimeout = 2 * time.Second

	// udpGrace is how long a silent UDP session is kept after TCP is seen to work, which is
	// time for five retransmissions. A tracker that was paused drops many datagrams and may
	// answer over TCP first, though UDP is not blocked.
	udpGrace = wire.Silence
	// tcpGrace is how long a silent session over TCP is kept after a new connection has worked. A tracker that was
	// paused answers on the old one within that time.
	tcpGrace = 2 * time.Second
)

// A TrackerUser sends and receives the reports and queries in a TrackerLink's
// sessions. Its methods are called one at a time.
type TrackerUser interface {
	// Converse uses the session until reading from it fails. It must ask the tracker
	// for an answer at least once in every two of [wire.Heartbeat].
	Converse(*TrackerSession) error
	// Unreachable is called when an attempt to reach the tracker, which started at began, has failed.
	Unreachable(began time.Time, err error)
}

// A TrackerLink keeps one session with one tracker, which carries reports, lookups and calls alike.
// The session is made of datagrams (package datagram), or is a TCP connection for as long as UDP does not get through.
type TrackerLink struct {
	host  *Host
	hurry chan struct{}
	// latestTicket is the last ticket that was set, for Hurry, whose caller may hold any lock.
	latestTicket atomic.Pointer[transport.SessionTicket]
	// relisted is signalled when the tracker's current addresses change.
	relisted chan struct{}
	// policy decides when to dial the tracker again. Only Run uses it.
	policy redialPolicy

	// The Host's lock guards the fields below.
	tracker wire.Peer
	// former are those of the tracker's addresses that it has moved from. A server that was left running there still has
	// the tracker's key, but no longer hears from the operator.
	former []string
	ticket *transport.SessionTicket
	// ticketVia are the addresses that were dialled to get the ticket.
	ticketVia []string
	// tested is the address at which the tracker last managed to dial this node, if that result still holds in a new
	// session.
	tested netip.AddrPort
	// pending is the latest result of a tracker's attempt to dial this node back. It waits here until a peer has been
	// asked for this node's public address.
	pending *wire.Reachability
	// askingObservers means that a goroutine is asking peers for this node's public address.
	askingObservers bool

	// session is the current session with the tracker. It is nil between
	// sessions, when seenAt and reachability are zero too.
	session *TrackerSession
	// seenAt is this node's UDP address, as the tracker sees it.
	seenAt       netip.AddrPort
	reachability *wire.Reachability
}

// LinkTo makes a peer one of the Host's trackers, until the link's Run returns.
func (h *Host) LinkTo(tracker wire.Peer) *TrackerLink {
	l := &TrackerLink{host: h, tracker: tracker, policy: newRedialPolicy()}
	l.hurry = make(chan struct{}, 1)
	l.relisted = make(chan struct{}, 1)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.links[tracker.ID] = l
	if h.reach.self.Reach == wire.ReachUnknown {
		h.reach.self = h.reach.firstSelf(true)
	}
	return l
}

// SetAddrs changes the addresses at which the tracker is dialled, and says which of them are current. A session with
// any other address lasts only until the tracker answers at a current one.
func (l *TrackerLink) SetAddrs(addrs, current []string) {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	l.tracker.Addrs = addrs
	l.former = addrsBeyond(addrs, current)
	select {
	case l.relisted <- struct{}{}:
	default:
	}
}

// addrs returns the tracker's current addresses, and those that it has moved from.
func (l *TrackerLink) addrs() (current, former []string) {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	return addrsBeyond(l.tracker.Addrs, l.former), l.former
}

// addrsBeyond returns the addresses that are not among the others.
func addrsBeyond(addrs, others []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return slices.Contains(others, addr) })
}

// Hurry makes the link dial the tracker now, if it is waiting to try again. It also repeats a datagram that the tracker has left
// unanswered, since the tracker may have come back meanwhile. It does not block.
func (l *TrackerLink) Hurry() {
	if ticket := l.latestTicket.Load(); ticket != nil {
		l.host.sockets.Repeat(ticket)
	}
	select {
	case l.hurry <- struct{}{}:
	default:
	}
}

// Run keeps a session with the tracker, dialling again whenever one ends, and hands
// each to user. It returns when ctx ends or the Host is closed.
func (l *TrackerLink) Run(ctx context.Context, user TrackerUser) {
	h := l.host
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(h.ctx, cancel)()
	defer l.unlink()

	for use := byQUIC | byTCP; ctx.Err() == nil; {
		began := time.Now()
		p, err := l.dial(ctx, use, anyAddr)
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

// waitToRedial waits until the tracker should be dialled again, and returns the
// methods to try. Failure is the last attempt's error, or nil.
func (l *TrackerLink) waitToRedial(ctx context.Context, failure error) ways {
	now := noTicket
	if errors.Is(failure, ErrTrackerFull) {
		now = trackerFull
	} else if _, ticket := l.target(); ticket != nil {
		now = hasTicket
	} else if isRefusal(failure) {
		now = turnedAway
	}
	wait, use := l.policy.next(now)
	select {
	case <-ctx.Done():
	case <-time.After(wait):
	case <-l.hurry:
		// A caller is waiting to know whether the tracker can be reached, so try every method and get a definite
		// answer.
		use |= byQUIC | byTCP
	}
	return use
}

func (l *TrackerLink) target() (wire.Peer, *transport.SessionTicket) {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	return l.tracker, l.ticket
}

func (l *TrackerLink) setTicket(t *transport.SessionTicket, via []string) {
	l.host.mu.Lock()
	defer l.host.mu.Unlock()
	l.ticket = t
	l.latestTicket.Store(t)
	l.ticketVia = via
}

// A trackerStream is a stream to the tracker, with the addresses that were dialled to get it.
type trackerStream struct {
	*transport.Stream
	via []string
}

// An addrChoice says which of a tracker's addresses a dial may use.
type addrChoice bool

const (
	anyAddr     addrChoice = false
	currentOnly addrChoice = true
)

// dial connects to the tracker by the given methods. The ticket is tried first, and a handshake starts a little later.
func (l *TrackerLink) dial(ctx context.Context, use ways, choice addrChoice) (*trackerStream, error) {
	h := l.host
	if h.Paused() {
		return nil, ErrPaused
	}
	h.mu.Lock()
	tracker := l.tracker
	ticket := l.ticket
	ticketVia := l.ticketVia
	h.mu.Unlock()
	if ticket == nil {
		if err := h.connector.awaitName(ctx, tracker.ID, tracker.Addrs); err != nil {
			return nil, err
		}
	}
	ctx, cancel := withRunningTimeout(ctx, fallbackWait+dialTimeout)
	defer cancel()
	var tries []try
	var vias [][]string
	if use&byTicket != 0 && ticket != nil {
		tries = append(tries, try{0, func(ctx context.Context) (*transport.Stream, error) { return l.resume(ctx, tracker.ID, ticket) }})
		vias = append(vias, ticketVia)
	}
	addHandshake := func(addrs []string) {
		if handshake := l.handshaker(use, addrs); handshake != nil {
			tries = append(tries, try{fallbackWait, func(ctx context.Context) (*transport.Stream, error) {
				return h.connector.dialAddrs(ctx, tracker.ID, addrs, handshake)
			}})
			vias = append(vias, addrs)
		}
	}
	current, former := l.addrs()
	addHandshake(current)
	if choice == anyAddr && len(former) > 0 {
		addHandshake(former)
	}
	p, winner, err := race(ctx, tries...)
	if err != nil {
		return nil, err
	}
	return &trackerStream{p, vias[winner]}, nil
}

// handshaker returns the dialer for a full handshake by the given methods, or nil if they allow only the ticket.
func (l *TrackerLink) handshaker(use ways, via []string) dialer {
	h := l.host
	requestTicket := func(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
		return l.requestTicket(ctx, id, addr, via)
	}
	switch use &^ byTicket {
	case byQUIC:
		return requestTicket
	case byTCP:
		return h.connector.dialTCP
	case byQUIC | byTCP:
		return func(ctx context.Context, id wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
			return h.connector.either(ctx, id, addr, requestTicket, h.connector.dialTCP)
		}
	}
	return nil
}

// requestTicket connects to the tracker over QUIC, asks it for a ticket, and begins a datagram session with that.
func (l *TrackerLink) requestTicket(ctx context.Context, id wire.PeerID, addr netip.AddrPort, via []string) (*transport.Stream, error) {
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
		l.setTicket(ticket, via)
	}
	return p, err
}

// resume begins a datagram session with a ticket from an earlier handshake.
func (l *TrackerLink) resume(ctx context.Context, id wire.PeerID, ticket *transport.SessionTicket) (*transport.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if err := l.host.edge.Connect(ctx, Attempt{Remote: id, RoundTrips: 1}); err != nil {
		return nil, err
	}
	p, err := l.host.sockets.DialSession(ctx, ticket)
	if errors.Is(err, datagram.ErrTicketExpired) {
		l.setTicket(nil, nil)
	}
	return p, err
}

// runSession runs a session on p until it ends. If it was ended in order to switch
// between UDP and TCP, or to another address, runSession returns the new stream.
func (l *TrackerLink) runSession(ctx context.Context, p *trackerStream, user TrackerUser) (better *trackerStream, _ error) {
	h := l.host
	c, err := h.open(p.Stream, Tracker, Direct)
	if err != nil {
		return nil, err
	}
	s := l.attach(c, p.OverUDP(), p.via)
	defer l.detach()

	began := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	found := make(chan *trackerStream)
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
	if better == nil && errors.Is(err, ErrTrackerFull) {
		return nil, err
	}
	return better, nil
}

// attach makes c the link's session.
func (l *TrackerLink) attach(c Conn, overUDP bool, via []string) *TrackerSession {
	h := l.host
	s := newTrackerSession(l, c, overUDP)
	s.via = via
	h.mu.Lock()
	defer h.mu.Unlock()
	l.session = s
	if !overUDP {
		// A ticket is of no use without UDP, and keeping it would make this node slow to try TCP again.
		l.ticket = nil
	}
	register := h.reach.registration()
	register.Tested = l.tested
	// Queue the request for a dial-back (Register), to be sent together with the session's first other message.
	s.queue = append(s.queue, register)
	// The first recheck comes at a random time, so that peers which connected
	// together do not all ask for a dial-back together.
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

// reset drops the link's ticket and session, and dials again, after the machine has
// moved to another network. The Host's lock must be held.
func (l *TrackerLink) reset() {
	l.ticket = nil
	l.tested = netip.AddrPort{}
	if l.session != nil {
		go l.session.Close()
	}
	l.Hurry()
}
