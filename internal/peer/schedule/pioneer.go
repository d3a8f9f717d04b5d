package schedule

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Nobody knows which experts a new model's next layer needs until one chat has
// the whole of this one. Left among equals, the first chats share the seed, wait
// for each other's slow uplinks, and hold up all who come later. So a seed names
// one of them its pioneer, and fills its downlink before it serves anybody else.
// The rest of its uplink sends a second copy to those who will spread it.
const (
	// pioneerShare of the seed's uplink is the most that all pioneers together can take by being first.
	pioneerShare = 0.6
	// While it gets under contentShare of that, or of its downlink, the others are held to the rest.
	// That is only if it has asked for enough, and acknowledges within heldUpS.
	contentShare = 0.92
	heldUpS      = 1.0
	// A pioneer that asks for nothing rare for pioneerIdleS loses its place. After
	// as long in it, so does one that a chat with pioneerGain its fitness catches up with.
	pioneerIdleS = 1.0
	pioneerGain  = 1.15
	// A chat has caught up when it is within nearShare of the model.
	nearShare = 0.07
	// A downlink under leastPioneer is filled soon enough without any favour.
	leastPioneer = 3 * unknownRate
	// A seed has no pioneer if over outpacedShare of the chats have downlinks of outpaced
	// times its uplink. It is then the bottleneck, and cannot afford to send everything twice.
	outpaced      = 1.3
	outpacedShare = 0.25
	// leadS is how long a Lead lasts.
	leadS = 1.5
)

// pioneer is the chat that a seed serves first, of those with one model.
type pioneer struct {
	*neighbour
	named, asked, told instant
	reached            uint32 // the slice that it last asked for
}

func (p *pioneer) active(now instant) bool {
	return p.neighbour != nil && !p.gone && now.since(p.asked) < pioneerIdleS
}

// division meters the chunks that a seed sends to its pioneers, and to the rest.
type division struct{ pioneers, others meter }

func (d *division) add(now instant, toPioneer bool, chunks int) {
	if toPioneer {
		d.pioneers.add(now, gaugeSpanS, float64(chunks))
	} else {
		d.others.add(now, momentS, float64(chunks))
	}
}

func (s *Scheduler) isPioneer(n *neighbour, a wire.Ask) bool {
	return s.models[a.Ref.Model].pioneer.neighbour == n
}

// pioneerRate returns how fast a requester would be served as the only pioneer.
func (s *Scheduler) pioneerRate(n *neighbour) float64 {
	return min(s.downlinkOf(n), pioneerShare*s.up.peak)
}

// audition takes a new ask at a seed, which may keep or win the pioneer's place.
func (s *Scheduler) audition(n *neighbour, a wire.Ask) {
	p := &s.models[a.Ref.Model].pioneer
	if _, times := s.ration.least(a); a.Class != wire.ClassDemand || a.Common || times == rareHolders {
		return
	}
	if p.neighbour != n {
		if !n.bulk || (p.active(s.now) && !s.overtakes(n, a.Ref)) || !s.worthLeading(n) {
			return
		}
		*p = pioneer{neighbour: n, named: s.now}
	}
	if p.asked, p.reached = s.now, a.Ref.Index; s.since(p.told) < leadS/3 {
		return
	}
	if s.since(p.named) > pioneerIdleS && !s.worthLeading(n) {
		*p = pioneer{}
		return
	}
	p.told = s.now
	s.Effects.Send(n.peer.ID, &wire.Lead{Model: a.Ref.Model})
}

// overtakes reports whether a chat that asks for a slice has caught up with the pioneer, and would make a better one.
func (s *Scheduler) overtakes(n *neighbour, ref manifest.Ref) bool {
	m := s.models[ref.Model]
	behind := float64(m.pioneer.reached) - float64(ref.Index)
	return s.since(m.pioneer.named) > pioneerIdleS && behind <= nearShare*float64(m.slices) &&
		s.fitness(n) > pioneerGain*s.fitness(m.pioneer.neighbour)
}

// fitness ranks would-be pioneers by how fast they say that they can take chunks, and pass them on.
func (s *Scheduler) fitness(n *neighbour) float64 {
	down := s.pioneerRate(n)
	return down + min(down, s.uplinkOf(n))
}

// worthLeading reports whether it would pay to serve a requester first. One that
// has had under a window of chunks has yet to show its downlink, and gets a try.
func (s *Scheduler) worthLeading(n *neighbour) bool {
	if n.sent >= firstWindow && s.downlinkOf(n) < leastPioneer {
		return false
	}
	var chats, faster int
	for _, r := range s.requesters {
		if r.peer.Role == wire.Chatter {
			if chats++; s.downlinkOf(r) > outpaced*s.up.peak {
				faster++
			}
		}
	}
	return float64(faster) <= outpacedShare*float64(chats)
}

func (s *Scheduler) hasPioneer() bool {
	for _, m := range s.learned {
		if m.pioneer.active(s.now) {
			return true
		}
	}
	return false
}

// pioneerBonusS returns what is added to an ask's score for being a pioneer's. Past
// its share it waits for second copies, or the seed would never find that it can send more.
func (s *Scheduler) pioneerBonusS(n *neighbour, a wire.Ask) float64 {
	switch {
	case a.Class != wire.ClassDemand || !s.isPioneer(n, a):
		return 0
	case s.division.pioneers.rate(s.now, gaugeSpanS) < pioneerShare*s.up.peak:
		return aboveAll
	default:
		return -2 * repeatS
	}
}

// crowdedOut returns the pioneer, if it is getting less than its due while the
// others have had the rest of the uplink. Being served first is not enough: a link
// is shared by connection, and a few small flights to each of many leave it little.
func (s *Scheduler) crowdedOut() *neighbour {
	for _, m := range s.learned {
		if p := &m.pioneer; p.active(s.now) && len(p.flights) > 0 && s.since(p.flights[0].at) < heldUpS {
			due := s.pioneerRate(p.neighbour)
			short := float64(p.sent-p.acked) > due*windowS && s.division.pioneers.rate(s.now, gaugeSpanS) < contentShare*due
			if short && s.division.others.rate(s.now, momentS) > s.up.peak-due {
				return p.neighbour
			}
		}
	}
	return nil
}

// led takes a seed's word that this node is its pioneer.
func (s *Scheduler) led(n *neighbour, lead *wire.Lead) {
	if m := s.models[lead.Model]; m != nil && n.seed {
		m.leadsUntil, s.plan.stale = s.after(leadS), true
	}
}

// leaveToSeed decides whether the seed alone is to be asked for a want. A pioneer
// gains nothing by asking peers for a rare slice, and one of them would be late.
func (s *Scheduler) leaveToSeed(w *want) bool {
	h := &w.search
	alone := w.class == wire.ClassDemand && s.now < w.model.leadsUntil && h.listed < rareHolders
	if alone && !h.seedAlone {
		for _, n := range s.neighbours {
			if !n.seed && n.pipeline > 0 {
				s.takeBack(n, w, w.all)
			}
		}
	}
	h.seedAlone = alone
	return alone
}
