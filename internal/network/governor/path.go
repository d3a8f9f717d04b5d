package governor

import (
	"cmp"
	"math"
	"time"
)

const (
	// A path counts as congested if its queueing delay exceeds that at its two ends by pathQueue, or it
	// loses more than pathLoss of its packets, which is worse than any usable Wi-Fi.
	pathQueue = 60 * time.Millisecond
	pathLoss  = 0.1

	pathCut     = 0.85
	minPathRate = 0.3 * mbit

	// pathRecovery sets how fast a path's limit grows back. It grows faster the longer it
	// goes uncut, and after this long it doubles at each step.
	pathRecovery = 5 * time.Second

	// muteTime is how long a peer may leave probes unanswered before its path is judged by acknowledgements alone.
	muteTime = 3 * refreshEvery
)

// A pathLimit is one connection's own congestion control. It matters where the bottleneck
// is between the two links, or one of them drops packets without queueing them, or a peer
// allows more than it can take.
type pathLimit struct {
	// rate is the connection's limit, in bytes a second.
	rate float64
	// packets counts the packets sent and lost since the limit was last adjusted.
	packets Packets
	// bad means that the path was congested when the limit was last adjusted.
	bad           bool
	nextAt, cutAt time.Duration
}

func newPathLimit() pathLimit { return pathLimit{rate: math.Inf(1), cutAt: -pathRecovery} }

// StartSlowly has a new connection begin at the lowest rate, because its path has just proved far slower than the links at its ends.
func (*Governor) StartSlowly(now time.Duration, p *Peer) {
	p.path = pathLimit{rate: minPathRate, cutAt: now}
}

// steerPath adjusts p's limit for the queueing delay between the two ends' own links. It prefers the transport's round
// trip to the probe's, since a peer could postpone the next adjustment by delaying its reply.
func (g *Governor) steerPath(now time.Duration, p *Peer, probeRoundTrip, queue time.Duration) {
	p.path.steer(now, cmp.Or(p.acks.roundTrip, probeRoundTrip), queue, p.out.rate, g.RateTo(p))
}

// steerMutePath adjusts the limit of a peer that does not answer probes, from its
// acknowledgements, so that silence does not free it from congestion control.
func (g *Governor) steerMutePath(now time.Duration, p *Peer, upQueue time.Duration) {
	mute := p.unansweredSince != 0 && p.probedAt-p.unansweredSince > muteTime
	if mute && p.out.busy() {
		g.steerPath(now, p, 0, p.acks.queue(now)-upQueue)
	}
}

// steer adjusts the limit, once the last adjustment has had time to take effect. Sending is the
// connection's recent average rate, and bursts is the rate that it is allowed.
func (l *pathLimit) steer(now, roundTrip, queue time.Duration, sending, bursts float64) {
	if now < l.nextAt {
		return
	}
	// A path's limit is first cut only after congestion has been seen twice in a row, because once may only mean that
	// a machine paused.
	wasBad := l.bad
	l.bad = l.packets.lostMoreThan(pathLoss) || (queue > pathQueue && sending > minPathRate)
	stillCongested := l.bad && (wasBad || now-l.cutAt < pathRecovery)
	switch {
	case stillCongested:
		l.rate = max(min(sending, bursts)*pathCut*(1-l.packets.lossShare()), bursts/2, minPathRate)
		l.cutAt = now
	case !l.bad:
		l.rate *= 1 + (now-l.cutAt).Seconds()/pathRecovery.Seconds()
	}
	l.packets = Packets{}
	l.nextAt = now + roundTrip + rateSpan
}
