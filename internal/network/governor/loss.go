package governor

import (
	"math"
	"time"
)

// Packets counts the sent packets that are known to be acknowledged or lost, and
// the lost ones among them. Both counts wrap around.
type Packets struct{ Sent, Lost uint32 }

func (p Packets) since(before Packets) Packets {
	return Packets{p.Sent - before.Sent, p.Lost - before.Lost}
}

func (p *Packets) add(more Packets) {
	p.Sent += more.Sent
	p.Lost += more.Lost
}

func (p Packets) lossShare() float64 { return float64(p.Lost) / float64(max(p.Sent, p.Lost, 1)) }

// lostMoreThan reports whether significantly more than the given fraction of the packets were lost.
func (p Packets) lostMoreThan(share float64) bool {
	expected := share * float64(p.Sent)
	return float64(p.Lost) > expected+2.5*math.Sqrt(expected)+3
}

const (
	lossSpan   = 150 * time.Millisecond
	lossMemory = 2 * time.Second
	// randomLoss is the highest fraction of packets that two poor links lose between them without being congested.
	randomLoss = 0.05
)

// A lossMeter watches one direction of all connections for the loss that an overflowing buffer causes.
type lossMeter struct {
	// share is the fraction of packets that were lost in the last lossSpan.
	share  float64
	nextAt time.Duration
	// heavyUntil is when loss stops counting as heavy, which is lossMemory after it last exceeded randomLoss.
	heavyUntil time.Duration
}

func (m *lossMeter) heavy(now time.Duration) bool { return now < m.heavyUntil }

// overflowed reports whether recent loss shows that a buffer is overflowing. It checks and resets the peers' counts once
// every lossSpan. It ignores the peer with most loss unless that is the only one, since the trouble may be at its end.
func (m *lossMeter) overflowed(now time.Duration, peers []*Peer, counts func(*Peer) *Packets) bool {
	if now < m.nextAt {
		return false
	}
	const fewPackets = 10
	var all, worst Packets
	for _, p := range peers {
		packets := counts(p)
		all.add(*packets)
		if packets.Lost > worst.Lost {
			worst = *packets
		}
	}
	if all.Sent < 2*fewPackets && all.Lost > 0 && now < m.nextAt+lossMemory {
		return false // A thin link needs longer to send enough packets.
	}
	m.nextAt = now + lossSpan
	for _, p := range peers {
		*counts(p) = Packets{}
	}
	if others := all.since(worst); others.Sent > fewPackets {
		all = others
	}
	m.share = all.lossShare()
	if !all.lostMoreThan(randomLoss) {
		return false
	}
	m.heavyUntil = now + lossMemory
	return true
}

// recentPackets is about how many of a connection's last packets a recentLoss remembers.
const recentPackets = 16

// A recentLoss is the loss among the last packets of one connection, however few it sends in a lossSpan.
type recentLoss struct {
	sent, lost float64
}

func (r *recentLoss) add(p Packets) {
	keep := math.Exp(-float64(p.Sent) / recentPackets)
	r.sent = r.sent*keep + float64(p.Sent)
	r.lost = r.lost*keep + float64(p.Lost)
}

// commonLoss returns the share of packets that every connection in use is losing, up to a limit. A buffer that overflows
// spares none of them, but liars can feign only their own loss.
func commonLoss(now time.Duration, peers []*Peer, limit float64) float64 {
	for _, p := range peers {
		inUse := now-p.turn.dueAt < lossMemory
		if r := p.recentLoss; inUse && r.sent > recentPackets/2 {
			limit = min(limit, r.lost/r.sent)
		}
	}
	return limit
}
