package governor

import (
	"cmp"
	"math"
	"time"
)

const (
	// A path is congested if it has a queue of pathQueue beyond those at its ends, or loses
	// more than pathLoss, which is more than any Wi-Fi that people put up with.
	pathQueue = 60 * time.Millisecond
	pathLoss  = 0.1

	pathCut       = 0.85
	leastPathRate = 0.3 * mbit

	// The limit grows faster the longer it has gone uncut. After pathRecovery it doubles at each step.
	pathRecovery = 5 * time.Second

	// A peer that has answered no probe for muteTime is judged by its acknowledgements alone.
	muteTime = 3 * refreshEvery
)

// A pathLimit is one connection's own congestion control. It matters where the bottleneck
// is between the two links, or one of them drops packets without queueing them, or a peer
// allows more than it can take.
type pathLimit struct {
	rate          float64 // bytes a second
	packets       Packets // since the last step
	bad           bool    // the last step showed congestion
	nextAt, cutAt time.Duration
}

func newPathLimit() pathLimit { return pathLimit{rate: math.Inf(1), cutAt: -pathRecovery} }

// steerPath steers p's limit by the queue between the two links. A peer could put
// the next step off by delaying its reply, so the transport's round trip is preferred to the probe's.
func (g *Governor) steerPath(now time.Duration, p *Peer, probeRoundTrip, queue time.Duration) {
	p.path.steer(now, cmp.Or(p.acks.roundTrip, probeRoundTrip), queue, p.out.rate, g.RateTo(p))
}

// steerMutePath keeps a peer from escaping its limit by not replying.
func (g *Governor) steerMutePath(now time.Duration, p *Peer, upQueue time.Duration) {
	mute := p.unansweredSince != 0 && p.probedAt-p.unansweredSince > muteTime
	if mute && p.out.busy() {
		g.steerPath(now, p, 0, p.acks.queue(now)-upQueue)
	}
}

// steer takes a step, if the last one has had time to show. The connection has lately
// been sending at one rate, in bursts that may go at another.
func (l *pathLimit) steer(now, roundTrip, queue time.Duration, sending, bursts float64) {
	if now < l.nextAt {
		return
	}
	// One bad step may be a machine that has paused. Congestion lasts.
	wasBad := l.bad
	l.bad = l.packets.lostMoreThan(pathLoss) || (queue > pathQueue && sending > leastPathRate)
	switch {
	case l.bad && (wasBad || now-l.cutAt < pathRecovery):
		l.rate = max(min(sending, bursts)*pathCut*(1-l.packets.lossShare()), bursts/2, leastPathRate)
		l.cutAt = now
	case !l.bad:
		l.rate *= 1 + (now-l.cutAt).Seconds()/pathRecovery.Seconds()
	}
	l.packets, l.nextAt = Packets{}, now+roundTrip+rateSpan
}
