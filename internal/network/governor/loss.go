package governor

import (
	"math"
	"time"
)

// Packets counts the sent packets whose fate is known, and those of them that were lost. Both wrap around.
type Packets struct{ Sent, Lost uint32 }

func (p Packets) since(before Packets) Packets {
	return Packets{p.Sent - before.Sent, p.Lost - before.Lost}
}

func (p *Packets) add(more Packets) { p.Sent, p.Lost = p.Sent+more.Sent, p.Lost+more.Lost }

func (p Packets) lossShare() float64 { return float64(p.Lost) / float64(max(p.Sent, p.Lost, 1)) }

// lostMoreThan reports whether more were lost than chance would explain, if a share is lost at random.
func (p Packets) lostMoreThan(share float64) bool {
	expected := share * float64(p.Sent)
	return float64(p.Lost) > expected+2.5*math.Sqrt(expected)+3
}

const (
	lossSpan   = 150 * time.Millisecond
	lossMemory = 2 * time.Second
	// randomLoss is the most that two poor links lose between them without being full.
	randomLoss = 0.05
)

// A lossMeter watches one direction of all connections for the loss that an overflowing buffer causes.
type lossMeter struct {
	share  float64 // of the packets in the last lossSpan
	nextAt time.Duration
	// heavyUntil is lossMemory after the last span in which more was lost than a poor link explains.
	heavyUntil time.Duration
}

func (m *lossMeter) heavy(now time.Duration) bool { return now < m.heavyUntil }

// overflowed empties the peers' counts, every lossSpan. Unless it is alone, the peer that has
// lost most is left out, since the trouble may be its own.
func (m *lossMeter) overflowed(now time.Duration, peers []*Peer, counts func(*Peer) *Packets) bool {
	if now < m.nextAt {
		return false
	}
	m.nextAt = now + lossSpan
	const fewPackets = 10
	var all, worst Packets
	for _, p := range peers {
		packets := counts(p)
		all.add(*packets)
		if packets.Lost > worst.Lost {
			worst = *packets
		}
		*packets = Packets{}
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
