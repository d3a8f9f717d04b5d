package schedule

import (
	"fmt"
	"slices"
)

// X holds trials.
var X = struct {
	NoSpread, NoFast, NoLength, NoBonus, Flat, NoGauge, Hungry, NoWorth, NoOther, NoRelayRules, NoIdle, NoTrust, Lead, Tie, SeedNow, Unknown, Floor, Hold, Pio, Rush, Guess, Age, Clock, Ahead, Unwritten float64
	A, B, C, D, E, F, G, H, I, J, K, L, M, N, P, Q                                                                                                                                                        float64
}{Clock: 0.93, Ahead: 0.2, Unwritten: 2, G: 1, Floor: 1, SeedNow: 1, Unknown: 2}

func (s *Scheduler) Debug() string {
	d := s.download
	out := fmt.Sprintf("cap%4.0f room%3.0f due%.2f urg%.0f nb%d dial%d g%d pf%.0f|", d.link.capacity()*8e-6*262144/d.chunkBytes, d.link.room(0)/d.chunkBytes, d.due.since(d.now), s.urgencyS(), len(s.neighbours), len(s.mesh.dialling), d.wants.guesses, d.link.fresh[2]/d.chunkBytes)
	for i, w := range d.wants.order {
		if !w.awaited() || i > 4 {
			continue
		}
		out += fmt.Sprintf(" [%d u%d p%d:", w.ref.Index, w.unasked().Len(), len(w.search.prospects))
		others := 0
		for _, n := range d.neighbours {
			if !n.seed && !n.view(w.model).hasSome(w.ref.Index) {
				continue
			}
			k := 0
			for _, a := range n.asks {
				if a.want == w {
					k += a.chunks.Len()
				}
			}
			switch {
			case !n.seed && X.Q > 0:
				others += k
			case k == 0 && n.pending > 0:
				out += "+"
			case k == 0:
				out += "."
			case n.seed:
				out += fmt.Sprintf(" S%d@%.0f", k, d.rate(n)*8e-6*262144/d.chunkBytes)
			default:
				out += fmt.Sprintf(" %d@%.0f", k, d.rate(n)*8e-6*262144/d.chunkBytes)
			}
		}
		out += fmt.Sprintf(" o%d]", others)
	}
	return out
}

func (s *Scheduler) Scout() [32]byte {
	if f := s.upload.fronts[0]; f.scout != nil {
		return f.scout.peer.ID
	}
	return [32]byte{9}
}

func (s *Scheduler) SeedDebug() string {
	u := s.upload
	k := 0
	for _, n := range s.neighbours {
		if slices.ContainsFunc(n.flights, func(f *flight) bool { return !f.written }) {
			k++
		}
	}
	return fmt.Sprintf("req%d writing%d curb%v cap%.0f", len(u.requesters), k, u.curbs(), u.link.estimate()*8e-6)
}

func (s *Scheduler) HelpDebug() string {
	most := 0
	for _, v := range s.help.votes {
		most = max(most, v.likely)
	}
	return fmt.Sprintf("w%dv%df%dd%.0f", s.help.hungry, most, s.help.favours, s.help.debt/1e6)
}
