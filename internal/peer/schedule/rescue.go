package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Moving a chunk to another source risks getting it twice. That is free only if
// the downlink is idle, so the more it has to do, the more a move must gain.
const (
	leastGainS = 0.08
	// busyGainS is added while over busyShare of the downlink is in use.
	busyGainS = 2.0
	busyShare = 0.65
	// mostWorkS bounds what is added for chunks that are yet to be asked for.
	mostWorkS = 4.0
	// settleS beyond its round trip, an ask is too young to judge.
	settleS = 0.1
)

// late is an ask that is expected to take etaS more.
type late struct {
	ask
	from *neighbour
	etaS float64
}

// rescue moves chunks that would hold a want up to quicker sources.
func (s *Scheduler) rescue() {
	gainS := leastGainS + min(s.down.takesS(s.down.pipeline), staleAskS) + min(s.plan.workS, mostWorkS)
	if s.down.busy(s.now) > busyShare {
		gainS += busyGainS
	}
	for _, l := range s.lates(gainS) {
		to, chunks := s.relief(l, l.etaS-gainS)
		if to == nil {
			continue
		}
		if s.silenceS(l.from) > gainS+1/s.rate(l.from) {
			s.pace(l.from, 0.5) // the silence tells against it, though nothing came
			l.from.letDowns++
		}
		s.takeBack(l.from, l.want, chunks)
		s.ask(to, l.want, chunks)
	}
}

// lates returns the asks that will hold a want up, and take over leastS: the
// latest first.
func (s *Scheduler) lates(leastS float64) (lates []late) {
	for _, n := range s.neighbours {
		position := 0
		for _, a := range n.asks {
			position += a.chunks.Len()
			if s.since(a.at) < n.rttS+settleS {
				continue
			}
			if eta := s.etaS(n, position); eta > leastS && (a.want.unasked().Empty() || (a.want.claimed() && eta > a.want.dueS)) {
				lates = append(lates, late{a, n, eta})
			}
		}
	}
	slices.SortFunc(lates, func(a, b late) int { return cmp.Compare(b.etaS, a.etaS) })
	return lates
}

// relief finds the source that could soonest take over a late ask, and as much
// of it as leaves both sources finishing together, within byS.
func (s *Scheduler) relief(l late, byS float64) (to *neighbour, chunks manifest.ChunkSet) {
	soonestS := byS
	for _, n := range s.neighbours {
		if n == l.from || n.nextS >= soonestS || s.now < n.resting || len(n.asks) >= maxQueue {
			continue
		}
		if offer := n.offer(l.want).Intersect(l.chunks); !offer.Empty() {
			if eta := s.etaS(n, n.pipeline+1); eta < soonestS {
				to, chunks, soonestS = n, offer, eta
			}
		}
	}
	if to == nil {
		return nil, chunks
	}
	count := min(chunks.Len(), 1+int((byS-soonestS)/(1/s.rate(to)+1/s.rate(l.from))))
	// Sources send an ask from its lowest chunk up, so the highest are the
	// least likely to be on their way.
	return to, chunks.Minus(take(chunks, 0, chunks.Len()-count))
}
