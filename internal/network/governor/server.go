package governor

import (
	"math/bits"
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
	p.server = new(server)
	return p
}

// RateFrom returns the bytes a second that may be asked of a server, or zero if nothing can be known of the link.
func (g *Governor) RateFrom(now time.Duration, p *Peer) float64 {
	if now < p.server.erraticUntil && g.reflectors.fresh == 0 {
		// What comes unpaced is the mark that pacing must reach when it is tried again.
		p.server.mostCarried = max(p.server.mostCarried, g.down.rateOver(time.Second, now))
		return 0
	}
	p.told = g.allowance
	return p.told
}

// Timed notes that a server has just answered a request that was sent at the given time.
func (g *Governor) Timed(now time.Duration, p *Peer, sent time.Duration) {
	p.server.note(now, now-sent, g.down.rate, g.down.rateUpTo(now))
	g.reflect(now, p, Probe{Echo: sent, SentAt: sent})
}

// A server's own delays, taken for a queue, would slow the download to a crawl. They show as turns: leaps from slow
// answers to quick ones, or back. Our bursts cause some turns too, above all on a slow link, but leave the link full.
const (
	leap = 15 * time.Millisecond

	// In 16 answers, someTurns make a server erratic if we have slowed to slowedShare of what the link has carried.
	// Above the first rate manyTurns do in any case, since they may keep us from finding what it can carry.
	someTurns, manyTurns = 4, 7
	slowedShare          = 0.95

	// It is left unpaced for eight times as long each time, since the first may be a false alarm.
	leastErraticTime, mostErraticTime = 3 * time.Second, 80 * time.Second
)

// A server is what is known of how evenly one answers.
type server struct {
	took  time.Duration // the last answer
	rose  bool          // at the last leap
	turns uint16        // a bit for each of the latest answers

	allowed, carried, mostCarried float64 // the downlink's rates, over several answers
	erraticUntil, erraticFor      time.Duration
}

func (s *server) note(now, took time.Duration, allowed, carried float64) {
	change := took - s.took
	s.took, s.turns = took, s.turns<<1
	if rose := change > 0; change.Abs() > leap && rose != s.rose {
		s.rose, s.turns = rose, s.turns|1
	}
	s.allowed += (allowed - s.allowed) / 8
	s.carried += (carried - s.carried) / 8
	s.mostCarried = max(s.mostCarried, s.carried)
	turns, slowed := bits.OnesCount16(s.turns), s.allowed < slowedShare*s.mostCarried
	if (turns >= someTurns && slowed) || (turns >= manyTurns && s.allowed > firstDownRate) {
		span := clamp(8*s.erraticFor, leastErraticTime, mostErraticTime)
		*s = server{allowed: s.allowed, erraticUntil: now + span, erraticFor: span}
	}
}

// besideServerTarget is the downlink's target while both a server and peers are sending. A peer with few
// reflectors takes our queue for its own, and gives way to it. A server never does, and would end up with the whole link.
const besideServerTarget = 5 * time.Millisecond

func (g *Governor) downTarget() time.Duration {
	var server, peer bool
	for _, p := range g.peers {
		if p.in.busy() {
			server, peer = server || p.server != nil, peer || p.server == nil
		}
	}
	if server && peer {
		return besideServerTarget
	}
	return downlinkPolicy(g.manner).target
}
