package network

import (
	"math/rand/v2"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A standing is how things are between a peer and one tracker.
type linkState uint8

const (
	// noTicket means that there is no session, and that one will take a handshake.
	noTicket linkState = iota
	// turnedAway is noTicket after the tracker has refused a handshake, so it is alive and has enough to do.
	turnedAway
	// hasTicket means that there is no session, but that one datagram can begin one.
	hasTicket
	// overTCP means that there is a session, but not over UDP, so nobody can punch to this node.
	overTCP
	// silentOverUDP means that the session has gone silent. The tracker may be paused, or UDP may have been blocked.
	silentOverUDP
)

// ways are the means of beginning a session that one try may use.
type ways uint8

const (
	byTicket ways = 1 << iota
	byQUIC
	byTCP
)

// backoff returns the ways to try in a standing, and the waits between tries. Each wait is twice the
// last. A tracker that has restarted counts on hearing from every donor within the longest wait for a session.
func (s linkState) backoff() (_ ways, first, longest time.Duration) {
	const firstSessionWait, longestSessionWait = 250 * time.Millisecond, 8 * time.Second
	switch s {
	case noTicket:
		return byQUIC | byTCP, firstSessionWait, longestSessionWait
	case turnedAway:
		return byQUIC | byTCP, time.Second, longestRefusedWait
	case hasTicket:
		return byTicket, firstSessionWait, longestSessionWait
	case overTCP:
		return byQUIC, 2 * time.Second, recheckEvery
	default:
		return byTCP, firstHandshakeWait, longestHandshakeWait
	}
}

// A tracker that does not answer a ticket is dead or swamped, and a handshake is then the worst thing to send it.
// But UDP may have been blocked, or the tracker's name may have a new address. So a peer does send one, ever more seldom.
const (
	firstHandshakeWait   = 16 * time.Second
	longestHandshakeWait = 2 * time.Minute
)

// longestRefusedWait keeps the handshakes of a peer that waits to get in to about as many packets as a member sends.
// With more, a crowd that is kept out by overload would keep that overload going.
const longestRefusedWait = 30 * time.Second

// A redialPolicy decides when a peer next tries to reach a tracker, and in which ways. It does no I/O, and reads no clock.
type redialPolicy struct {
	rng *rand.Rand

	linkState linkState
	// tries counts those since the standing changed, or since a session lasted.
	tries int
	// handshakes counts the tries that have added a handshake to a ticket, and untilHandshake is the time left until the next.
	handshakes     int
	untilHandshake time.Duration
}

// next returns the next try. Its wait is drawn at random, since whatever has happened to this peer may have happened to all.
func (p *redialPolicy) next(now linkState) (wait time.Duration, _ ways) {
	if now == noTicket && p.linkState == turnedAway { // a tracker that is swamped drops handshakes as well as refusing them
		now = turnedAway
	}
	if now != p.linkState {
		*p = redialPolicy{rng: p.rng, linkState: now}
	}
	use, first, longest := now.backoff()
	wait = p.draw(first, longest, p.tries)
	p.tries++
	if now != hasTicket {
		return wait, use
	}

	if p.untilHandshake <= 0 {
		p.untilHandshake = p.draw(firstHandshakeWait, longestHandshakeWait, p.handshakes)
	}
	p.untilHandshake -= wait
	if p.untilHandshake <= 0 {
		p.handshakes++
		use |= byQUIC | byTCP
	}
	return wait, use
}

// noteSession says how long a session lasted. After one that ended at once the waits go on growing,
// since the tracker is turning this peer away.
func (p *redialPolicy) noteSession(lasted time.Duration) {
	if lasted > wire.Heartbeat {
		*p = redialPolicy{rng: p.rng}
	}
}

// draw returns between half and all of the wait that so many doublings give.
func (p *redialPolicy) draw(first, longest time.Duration, doublings int) time.Duration {
	wait := min(first<<min(doublings, 16), longest)
	return wait/2 + time.Duration(p.rng.Int64N(int64(wait/2)))
}
