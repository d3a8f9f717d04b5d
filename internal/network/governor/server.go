package governor

import (
	"math/bits"
	"net/netip"
	"time"
)

// A web server has no governor. It cannot be told how fast to send, so the caller limits the rate of its
// own requests. It answers no probes, so the caller times a request for one byte instead. That cannot show
// the direction of a delay, so all of it is blamed on the downlink.

// AddServer puts a download from a web server under the governor's control. Whenever Tick
// returns the Peer, the caller should time a request and call Timed.
func (g *Governor) AddServer(owner any, subnet netip.Prefix) *Peer {
	p := g.Add(owner, subnet)
	p.server = new(server)
	return p
}

// RateFrom returns the bytes a second that may be requested from a web server. It returns
// zero, for no limit, if the link's delay cannot be measured.
func (g *Governor) RateFrom(now time.Duration, p *Peer) float64 {
	if now < p.server.erraticUntil && g.reflectors.fresh == 0 {
		// The web server is being downloaded from without a rate limit. Record the rate that this reaches, to compare
		// with when a limit is tried again.
		p.server.maxCarried = max(p.server.maxCarried, g.down.rateOver(time.Second, now))
		return 0
	}
	return g.tell(now, p)
}

// Timed notes that a server has just answered a request that was sent at the given time.
func (g *Governor) Timed(now time.Duration, p *Peer, sent time.Duration) {
	p.server.note(now, now-sent, g.down.rate, g.down.rateUpTo(now))
	g.reflect(now, p, Probe{Echo: sent, SentAt: sent})
}

// A web server's own delays would be taken for queueing, and would slow the download to a crawl. They show as reversals:
// jumps from slow answers to quick ones, or back. This node's bursts cause some reversals too, but leave the link full.
const (
	leap = 15 * time.Millisecond

	// These constants decide when a web server's response times are too erratic to steer by. That takes someReversals
	// jumps between slow and quick in 16 answers, if the rate has also fallen to slowedShare of what the link has
	// carried. Above the initial rate, manyReversals jumps are enough by themselves, since they may hide the link's
	// capacity.
	someReversals = 4
	manyReversals = 7
	slowedShare   = 0.95

	// A web server whose response times are erratic is downloaded from without a rate limit, for a time between these
	// two constants. The time is eight times longer on each occasion, since the first may be a false alarm.
	minErraticTime = 3 * time.Second
	maxErraticTime = 80 * time.Second
)

// A server records how steady a web server's response times are.
type server struct {
	// took is how long the server took over its last timed answer.
	took time.Duration
	// rose means that the last jump in response time was upward.
	rose bool
	// reversals has a bit for each of the last 16 answers, which is set if its
	// response time jumped the opposite way to the jump before.
	reversals uint16

	// allowed and carried are the downlink's allowed and actual rates, averaged over
	// several answers. maxCarried is the highest value of carried.
	allowed, carried, maxCarried float64
	erraticUntil, erraticFor     time.Duration
}

func (s *server) note(now, took time.Duration, allowed, carried float64) {
	change := took - s.took
	s.took = took
	s.reversals = s.reversals << 1
	if rose := change > 0; change.Abs() > leap && rose != s.rose {
		s.rose = rose
		s.reversals = s.reversals | 1
	}
	s.allowed += (allowed - s.allowed) / 8
	s.carried += (carried - s.carried) / 8
	s.maxCarried = max(s.maxCarried, s.carried)
	reversals := bits.OnesCount16(s.reversals)
	slowed := s.allowed < slowedShare*s.maxCarried
	slowedByReversals := reversals >= someReversals && slowed
	veryUneven := reversals >= manyReversals && s.allowed > firstDownRate
	if slowedByReversals || veryUneven {
		span := clamp(8*s.erraticFor, minErraticTime, maxErraticTime)
		*s = server{allowed: s.allowed, erraticUntil: now + span, erraticFor: span}
	}
}

// besideServerTarget is the downlink's target delay while a web server and peers are both sending. With a longer queue,
// a peer could take it for its own and slow down, and the server, which never does, would get the whole link.
const besideServerTarget = 5 * time.Millisecond

// downPolicy returns the downlink's policy for the sources that are sending.
func (g *Governor) downPolicy() policy {
	var server, peer bool
	for _, p := range g.peers {
		if p.in.busy() {
			server = server || p.server != nil
			peer = peer || p.server == nil
		}
	}
	policy := downlinkPolicy(g.manner)
	if server {
		policy.deepestCut = 0 // Nothing limits what a web server has in flight.
	}
	if server && peer {
		policy.target = besideServerTarget
	}
	return policy
}
