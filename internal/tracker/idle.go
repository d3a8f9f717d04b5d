package tracker

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A plan goes over every slice, and finds nothing new unless something has changed, or some wait has ended. So while
// nothing changes, a tracker with many slices plans ever more seldom. Any change has it plan at the next tick.
const (
	// idleTimePerGap is how many times as long as the gap between its plans a tracker must have been idle.
	idleTimePerGap = 4
	// idleGapPerSlice makes the longest gap some 300 times as long as a plan takes.
	idleGapPerSlice = 20 * time.Microsecond
	// A gap below minIdleGap would save too little to be worth any delay.
	minIdleGap = time.Second
	// maxIdleGap is below the time for which a repair may be neglected, so that the planner counts as having watched throughout.
	maxIdleGap = 15 * time.Second
	// shortfallWatch is how long after a change a tracker plans at every tick if some promised copy is missing. It outlasts
	// the waits after which the planner orders a repair again, or orders one that another tracker has neglected.
	shortfallWatch = 30 * time.Second
)

// noteChange records that the planner has something new to see. The caller holds the lock.
func (t *Tracker) noteChange() { t.changed = true }

// unsettle is like noteChange, for a change after which the swarm cannot be said to have all its copies in place.
func (t *Tracker) unsettle() {
	t.atRest = false
	t.noteChange()
}

// noteLoss records that p is about to stop counting, because it has left or fallen silent.
func (t *Tracker) noteLoss(p *index.Peer) {
	if p.Established() {
		t.unsettle()
	} else if p.Role != wire.Chatter && !p.Quiet() {
		t.noteChange()
	}
}

// bearsOnPlans reports whether a report from p is a change, apart from any slices that a donor or a seed has gained.
// Loads, free space and chats' votes drift all the time, and no promise depends on them, so they wait for the next plan.
func (t *Tracker) bearsOnPlans(p *index.Peer, r *wire.Report) bool {
	if p.Role == wire.Chatter {
		mayBeNewSource := p.Quiet() || slices.ContainsFunc(r.News, func(n wire.News) bool { return len(n.Held) > 0 })
		return mayBeNewSource && t.lacksCopies()
	}
	sameStance := r.Standing == p.Standing && r.Following == p.Following && r.TakesStaged == p.TakesStaged
	sameChoice := slices.Equal(index.ModelsAmong(t.index, r.Unwanted), p.Unwanted)
	gainedRoom := r.FreeBytes/2 > p.FreeBytes
	lost := slices.ContainsFunc(r.News, func(n wire.News) bool { return len(n.Dropped)+len(n.Unchecked) > 0 })
	return lost || p.Quiet() || !sameStance || !sameChoice || gainedRoom
}

// lacksCopies reports whether some promised copy is missing, in a swarm that has donors.
func (t *Tracker) lacksCopies() bool {
	return len(t.shortfalls.byModel) > 0 && len(t.index.Donors()) > 0
}

// idleGap returns the least time that is to pass between two plans.
func (t *Tracker) idleGap(now time.Time) time.Duration {
	if t.changed || t.index.Tasks() > 0 {
		t.changed = false
		t.idleSince = now
	}
	indexed := 0
	for _, m := range t.index.Models() {
		indexed += len(m.Slices)
	}
	idle := now.Sub(t.idleSince)
	gap := min(idle/idleTimePerGap, time.Duration(indexed)*idleGapPerSlice, maxIdleGap)
	awaitsRepair := t.lacksCopies() && idle < shortfallWatch
	if gap < minIdleGap || awaitsRepair {
		return 0
	}
	return gap
}
