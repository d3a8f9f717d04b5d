// Package querypace keeps the answers to peers' queries to a small share of a link that a seed needs for weights.
//
// An answer is never held back, since peers take a slow tracker for a dead one. It says instead how long the asker must
// pause before it asks the same kind of question again. As in RTCP, the pauses grow with the crowd, so the total does not.
package querypace

import (
	"maps"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// busyShare is the share of the uplink that answers get while the seed could use all of it. A newcomer's first answers
	// come on top of it, since nothing has told it to pause yet.
	busyShare = 0.01
	// idleShare is the share that answers get of the uplink that the seed leaves unused.
	idleShare = 0.5
	// The answers may save up burstTime's worth of their rate, and at least burstBytes, so that a few chats never have to pause.
	// On a very slow link, those bytes are limited to what it carries in half a second.
	burstTime  = 10 * time.Second
	burstBytes = 64 << 10
	// activeFor is how long a network keeps its equal share after its pause has ended.
	activeFor = 10 * time.Second
	// packetBytes is about what the headers of an answer's packet add to it.
	packetBytes = 80
)

// A Pacer works out the pauses. The zero value asks for none. It is not safe for concurrent use.
type Pacer struct {
	// bytesPerS is the rate that all answers together may have, or zero for no limit.
	bytesPerS  float64
	burstBytes int
	// paidAt is when that rate will have made up for all the answers so far.
	paidAt time.Time
	// paidAtByNetwork is the same for each active network's answers, at an equal share of the rate.
	paidAtByNetwork map[netip.Prefix]time.Time
	sweptAt         time.Time
	// encoded is the memory in which answers are measured.
	encoded []byte
}

// SetUplink takes the uplink of the seed that shares the link, and the share of it that is in use. Zero means no limit.
func (p *Pacer) SetUplink(bytesPerS int64, load float64) {
	p.bytesPerS = float64(bytesPerS) * (busyShare + idleShare*(1-load))
	p.burstBytes = int(min(burstBytes, bytesPerS/2))
}

// Sources sets the pause in an answer that is about to be sent to a network, and returns the answer. While the answers are over
// their share, it cuts a list of neighbours to the length of a slice's list of sources, which it never shortens.
func (p *Pacer) Sources(answer *wire.Sources, to netip.Prefix, now time.Time) *wire.Sources {
	if p.bytesPerS > 0 && p.paidAt.After(now) {
		for i, list := range answer.Lists {
			answer.Lists[i] = list[:min(len(list), wire.MaxSources)]
		}
	}
	answer.PauseMs = p.charge(answer, to, now)
	return answer
}

// Demands is like Sources, but sets the pause in a copy, since many askers may be sent the same answer.
func (p *Pacer) Demands(answer wire.Demands, to netip.Prefix, now time.Time) *wire.Demands {
	answer.PauseMs = p.charge(&answer, to, now)
	return &answer
}

// charge counts an answer, and returns the pause. That ends when either the whole rate has made up for all answers, or an equal
// share has for this network's. So a network that floods the server with queries cannot take another's share.
func (p *Pacer) charge(answer wire.Message, to netip.Prefix, now time.Time) (pauseMs int) {
	if p.bytesPerS == 0 {
		return 0
	}
	p.forgetIdleNetworks(now)
	p.encoded = wire.Append(p.encoded[:0], answer)
	takes := p.timeFor(len(p.encoded) + packetBytes)

	burst := max(burstTime, p.timeFor(p.burstBytes))
	debt := min(max(p.paidAt.Sub(now), -burst)+takes, wire.MaxPause)
	p.paidAt = now.Add(debt)

	ownPaidAt, active := p.paidAtByNetwork[to]
	networks := len(p.paidAtByNetwork)
	if !active {
		networks++
	}
	pause := min(max(ownPaidAt.Sub(now), 0)+takes*time.Duration(networks), max(debt, 0))
	p.paidAtByNetwork[to] = now.Add(pause)
	return int(pause.Milliseconds())
}

func (p *Pacer) timeFor(bytes int) time.Duration {
	return time.Duration(min(float64(bytes)/p.bytesPerS, wire.MaxPause.Seconds()) * float64(time.Second))
}

func (p *Pacer) forgetIdleNetworks(now time.Time) {
	if p.paidAtByNetwork == nil {
		p.paidAtByNetwork = map[netip.Prefix]time.Time{}
	}
	if now.Sub(p.sweptAt) >= activeFor {
		p.sweptAt = now
		maps.DeleteFunc(p.paidAtByNetwork, func(_ netip.Prefix, paidAt time.Time) bool { return now.Sub(paidAt) > activeFor })
	}
}
