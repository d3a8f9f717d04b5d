package index

import (
	"slices"
	"time"
)

// A donor that has gone may only be restarting, or cut off. For a while the index remembers which copies it had, so that
// the planner can put off replacing those that no promise needs. They never count.

// outageSpan is how close together donors must go for that to have one cause. It covers the time to notice them all.
const outageSpan = 30 * time.Second

// An outage takes at least one donor in outageRatio, and at least minOutage donors.
const (
	outageRatio = 10
	minOutage   = 3
)

type absence struct {
	pool   poolID
	slices []*Slice
	// since is zero until ForgetAbsent has seen the absence.
	since time.Time
	// inOutage means that many other donors went at the same time.
	inOutage bool
}

// Absent returns the number of the pool's copies of s that are on donors which have gone lately, and may come back.
func (pool *Pool) Absent(s *Slice) int { return int(s.sums[pool.id].absent) }

// InOutage reports whether some of the donors that may come back went with many others.
func (x *Index) InOutage() bool {
	for _, a := range x.absences {
		if a.inOutage {
			return true
		}
	}
	return false
}

// noteAbsent is called as p drops out of its pool.
func (x *Index) noteAbsent(p *Peer) {
	if p.pool == nil || p.suspect {
		return
	}
	a := &absence{pool: p.pool.id, slices: slices.Collect(p.Holdings())}
	a.count(+1)
	x.absences[p.ID] = a
}

// noteBack is called as p joins a pool.
func (x *Index) noteBack(p *Peer) {
	if a := x.absences[p.ID]; a != nil {
		a.count(-1)
		delete(x.absences, p.ID)
	}
}

func (a *absence) count(change int32) {
	for _, s := range a.slices {
		s.sums[a.pool].absent += change
	}
}

// ForgetAbsent gives up on the donors that have been gone for longer than grace, or than outageGrace if many went together.
func (x *Index) ForgetAbsent(now time.Time, grace, outageGrace time.Duration) {
	recent := 0
	for _, a := range x.absences {
		if a.since.IsZero() {
			a.since = now
		}
		if now.Sub(a.since) <= outageSpan {
			recent++
		}
	}
	outage := recent >= minOutage && outageRatio*recent >= len(x.donors)
	for id, a := range x.absences {
		away := now.Sub(a.since)
		a.inOutage = a.inOutage || (outage && away <= outageSpan)
		expected := away < grace || (a.inOutage && away < outageGrace)
		if !expected {
			a.count(-1)
			delete(x.absences, id)
		}
	}
}
