package schedule

import "github.com/kestrel-commons/kestrel/internal/model/manifest"

// A mesh is a few dozen nodes of thousands, so a slice that has just left the seed
// is seldom in it. Left to gossip, the slice would spread only once chats were
// waiting for it. A node with downlink to spare therefore looks a few such slices up.
const (
	// Every scoutS, scoutWants likely slices are sought, and scoutProspects of each dialled.
	scoutS         = 0.3
	scoutWants     = 4
	scoutProspects = 2
	// It dials only while all dials over the last dialSpanS have stayed under scoutDialsPerS.
	scoutDialsPerS = 1.0
)

// scout dials holders of the first few likely slices that neighbours lack, and
// returns those of the slices that are to be looked up.
func (s *Scheduler) scout() (lookups []manifest.Ref) {
	if s.since(s.plan.scouted) < scoutS || s.down.full(s.now) {
		return nil
	}
	s.plan.scouted = s.now
	sought := 0
	for _, w := range s.wants.order {
		if !s.worthScouting(w) {
			continue
		}
		h := &w.search
		for _, prospect := range h.prospects[:min(len(h.prospects), scoutProspects)] {
			if s.dials.rate(s.now, dialSpanS) < scoutDialsPerS {
				s.dial(prospect.Peer, false)
			}
		}
		if h.startLookup(s.now) {
			lookups = append(lookups, w.ref)
		}
		if sought++; sought == scoutWants {
			break
		}
	}
	return lookups
}

func (s *Scheduler) worthScouting(w *want) bool {
	if w.claimed() || w.nearby() >= scarceCopies {
		return false
	}
	return !w.staked() || (s.spreads() && s.mayStake(w.model.stake))
}
