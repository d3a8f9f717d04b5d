package governor

import (
	"math"
	"time"
)

const (
	// A path is congested if it has a queue of pathQueue beyond those at its ends, or loses
	// more than pathLoss, which is more than any Wi-Fi that people put up with.
	pathQueue = 60 * time.Millisecond
	pathLoss  = 0.1

	pathCut       = 0.85
	pathGrowth    = 1.2
	leastPathRate = 0.3 * mbit
)

// A pathLimit is one connection's own congestion control. It matters where the bottleneck
// is between the two links, or one of them drops packets without queueing them, or a peer
// allows more than it can take.
type pathLimit struct {
	rate    float64 // bytes a second
	packets Packets // since the last step
	nextAt  time.Duration
}

func newPathLimit() pathLimit { return pathLimit{rate: math.Inf(1)} }

// steer takes a step, if the last one has had time to show.
func (l *pathLimit) steer(now, roundTrip, queue time.Duration, sending float64) {
	if now < l.nextAt {
		return
	}
	l.nextAt = now + roundTrip + rateSpan
	switch {
	case l.packets.lostMoreThan(pathLoss):
		l.rate = max(sending*pathCut*max(0.5, 1-l.packets.lossShare()), leastPathRate)
	case queue > pathQueue && sending > leastPathRate:
		l.rate = max(sending*pathCut, leastPathRate)
	case l.rate > 3*sending:
		l.rate *= 2 // it is not in use, so it soon lapses
	default:
		l.rate *= pathGrowth
	}
	l.packets = Packets{}
}
