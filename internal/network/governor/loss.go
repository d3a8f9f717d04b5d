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
