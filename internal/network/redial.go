package network

import (
	"errors"
	"io"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A linkState is the state of a peer's connection to one tracker, which decides how and when it is dialled again.
type linkState uint8

const (
	// noTicket means that the peer has no session with the tracker and no ticket, so it needs a full handshake.
	noTicket linkState = iota
	// turnedAway means that the peer has no session or ticket, and that the tracker
	// refused its last handshake, so is alive but busy.
	turnedAway
	// hasTicket means that the peer has no session, but has a ticket with which one datagram can begin one.
	hasTicket
	// overTCP means that the session with the tracker runs over TCP, so the
	// tracker cannot arrange hole punches to this node.
	overTCP
	// silentOverUDP means that the session has gone silent. The tracker may be paused, or UDP may have been blocked.
	silentOverUDP
	// silentOverTCP means that a session over TCP has gone silent. A firewall may have forgotten the connection.
	silentOverTCP
	// atFormerAddr means that the session is with an address from which the tracker has moved.
	atFormerAddr
	// trackerFull means that the tracker has said that it has no room for this peer.
	trackerFull
)

// isRefusal reports whether a dial reached a node that would not admit it. Over TCP, such a node hangs up.
func isRefusal(err error) bool {
	return transport.IsTurnedAway(err) || errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
}

// ways is the set of methods (ticket, QUIC or TCP) that one attempt to reach a tracker may use.
type ways uint8

const (
	byTicket ways = 1 << iota
	byQUIC
	byTCP
)

// backoff returns the methods to try in a state, and the first and longest waits of the exponential backoff. A
// tracker that has restarted expects to hear from every donor within longestSessionWait.
func (s linkState) backoff() (_ ways, first, longest time.Duration) {
	const firstSessionWait = 250 * time.Millisecond
	const longestSessionWait = 8 * time.Second
	switch s {
	case noTicket:
		return byQUIC | byTCP, firstSessionWait, longestSessionWait
	case turnedAway:
		return byQUIC | byTCP, time.Second, longestRefusedWait
	case trackerFull:
		// A peer that came back at once would displace the next idle one, and so on without end.
		return byTicket | byQUIC | byTCP, longestRefusedWait, longestRefusedWait
	case hasTicket:
		return byTicket, firstSessionWait, longestSessionWait
	case overTCP:
		return byQUIC, 2 * time.Second, recheckEvery
	case silentOverTCP:
		return byTCP, firstSessionWait, longestSessionWait / 2
	case atFormerAddr:
		return byQUIC | byTCP, firstSessionWait, longestRefusedWait
	default:
		return byTCP, firstHandshakeWait, longestHandshakeWait
	}
}

// These constants bound the wait between handshakes with a tracker that ignores a peer's ticket. Such a tracker is dead or
// overloaded, and a handshake would add to its load. But UDP may be blocked, or the tracker may have a new address, so the
// peer does try one, less and less often.
const (
	firstHandshakeWait   = 16 * time.Second
	longestHandshakeWait = 2 * time.Minute
)

// longestRefusedWait is the longest wait after a tracker refuses a handshake. It keeps a refused peer to about as many
// packets as a connected one sends, so that the peers which an overload keeps out do not prolong it.
const longestRefusedWait = 30 * time.Second

// A redialPolicy decides when a peer next tries to reach a tracker, and in which ways. It does no I/O, and reads no clock.
type redialPolicy struct {
	rng *rand.Rand

	linkState linkState
	// tries counts the attempts since the link's state changed, or since the last session that stayed up.
	tries int
	// handshakes counts the attempts that tried a full handshake as well as the ticket.
	handshakes int
	// untilHandshake is the time left until a full handshake is tried again.
	untilHandshake time.Duration
}

func newRedialPolicy() redialPolicy {
	return redialPolicy{rng: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}

// next returns how long to wait before the next attempt, and which methods to use. The wait is
// randomised, so that peers which lost a tracker together do not return together.
func (p *redialPolicy) next(now linkState) (wait time.Duration, _ ways) {
	// An overloaded tracker drops some handshakes and refuses others, so a
	// timeout after a refusal counts as another refusal.
	if now == noTicket && p.linkState == turnedAway {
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

// noteSession resets the backoff after a session that stayed up. After one that ended at once
// the waits keep growing, since the tracker is refusing this peer.
func (p *redialPolicy) noteSession(lasted time.Duration) {
	if lasted > wire.Heartbeat {
		*p = redialPolicy{rng: p.rng}
	}
}

// draw doubles the first wait the given number of times, up to longest, and
// returns a random time between half and all of that.
func (p *redialPolicy) draw(first, longest time.Duration, doublings int) time.Duration {
	wait := min(first<<min(doublings, 16), longest)
	return wait/2 + time.Duration(p.rng.Int64N(int64(wait/2)))
}
