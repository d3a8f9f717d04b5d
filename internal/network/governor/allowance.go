package governor

import (
	"math"
	"slices"
	"time"
)

// A node cannot pace what others send it, so it tells them how fast they may. All get
// the same allowance, as in the Rate Control Protocol: the level at which those who want
// more than that, and those who want less, together fill the downlink's rate.

const (
	leastAllowance = 0.1 * mbit

	// A peer that sends more than heldShare of its allowance would probably send more if it could.
	// For the first youngBurst it takes only youngShare, since waiting to be sure would cost a queue.
	heldShare  = 0.6
	youngShare = 0.1
	youngBurst = 200 * time.Millisecond

	// Most peers have slow uplinks, and send a chunk now and then. To keep a full share for each of those bursts would
	// leave half of the downlink idle. So a peer that has sent knownBytes, and has not lately gone beyond
	// slowShare of the downlink, is taken to be sending all that it can.
	knownBytes = 128 << 10
	slowShare  = 0.2

	// A peer that is not sending may begin at no more than idleShare of the downlink,
	// since others may begin too before we can tell any of them to slow down.
	idleShare = 1.0 / 3

	// An idle peer is told its allowance afresh once that is wrong by staleRatio.
	staleRatio = 1.5
)

func (t *traffic) wouldExceed(allowance float64) bool {
	if t.age < youngBurst {
		return max(t.rate, t.latest) > youngShare*allowance
	}
	return t.rate > heldShare*allowance
}

func (t *traffic) isSlowBurst(downlink float64) bool {
	return t.age < youngBurst && t.bytes >= knownBytes && t.peak < slowShare*downlink
}

// shareOut returns the allowance that divides a rate among peers.
func shareOut(rate float64, peers []*Peer) float64 {
	var held int
	var demands []float64
	for _, p := range peers {
		switch {
		case !p.in.busy():
		case p.in.isSlowBurst(rate):
			demands = append(demands, max(p.in.rate, p.in.latest))
		case p.in.wouldExceed(p.told):
			held++
		default:
			demands = append(demands, p.in.rate)
		}
	}
	slices.Sort(demands)
	senders := held + len(demands)
	for _, demand := range demands {
		if senders == 1 || demand*float64(senders) > rate {
			break
		}
		rate -= demand
		senders--
	}
	return max(rate/float64(max(senders, 1)), leastAllowance)
}

func (g *Governor) allowanceFor(p *Peer) float64 {
	if p.in.busy() {
		return g.allowance
	}
	return min(g.allowance, g.down.rate*idleShare)
}

// allowanceIsUrgent reports whether telling p of its allowance would change our downlink's load noticeably.
func (g *Governor) allowanceIsUrgent(p *Peer) bool {
	const noticeable = 0.015
	binds := p.in.busy() && p.in.wouldExceed(min(p.told, g.allowance))
	return binds && math.Abs(g.allowance-p.told) > noticeable*g.down.rate
}

// AllowanceIsStale reports whether p should be sent a Probe before it is asked for anything.
func (g *Governor) AllowanceIsStale(p *Peer) bool {
	allowance := g.allowanceFor(p)
	return !p.in.busy() && (allowance > p.told*staleRatio || p.told > allowance*staleRatio)
}
