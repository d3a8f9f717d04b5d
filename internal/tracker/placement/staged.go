package placement

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Nobody depends on a staged model yet, so it yields to the released ones. Its copies are extras on the links while a released slice
// is short of copies, get no order while one waits for an order, and give up their room to a released slice that has no other.

// surveyReleased finds out how far the staged models must yield in this round. It counts only the released slices that a donor
// could fetch from a peer, so that one which is lost holds nothing up.
func (r *round) surveyReleased() {
	if !slices.ContainsFunc(r.x.Models(), func(m *index.Model) bool { return m.Staged }) {
		return
	}
	for _, m := range r.scope.models {
		for i := 0; i < len(m.Slices) && !m.Staged && !r.stagedWaits; i++ {
			s := &m.Slices[i]
			missing := min(r.floor, r.scope.willing[m.Layout.ID()]) - r.pool.Copies(s)
			if missing > 0 && (s.Volunteers(1) > 0 || r.x.OnSeed(s)) {
				r.stagedYields = true
				r.stagedWaits = missing > r.pool.Incoming(s)
			}
		}
	}
}

// evictStaged has a donor that could hold s delete a staged copy that an anchor can prove, and reports whether one will.
// The order names no witnesses, since the donor gets the anchor's proof by itself.
func (r *round) evictStaged(s *index.Slice, class wire.Class, level int) bool {
	if s.Staged() || level >= r.floor || !r.stagedWaits {
		return false
	}
	if r.promised > 0 {
		r.promised--
		return true
	}
	// A slice may find no donor although one has room, since that is kept for needier slices. More room there would not help it.
	anyRoom := vacancy{inReserve: mayUseReserve(r.x, s, level), displaces: true}
	for _, i := range r.rng.Perm(len(r.takers.all)) {
		t := &r.takers.all[i]
		lacksOnlyRoom := !t.reserved && !t.fits(s, anyRoom) && r.worthClearing(t.Peer, s)
		if t.lacksStaged || !t.mayEvict(class) || !lacksOnlyRoom {
			continue
		}
		victim := r.bestSuppliedStaged(t)
		t.lacksStaged = victim == nil
		if !t.lacksStaged {
			r.order(t, Order{Task: index.Task{Donor: t.Peer, Slice: victim, Class: class, Evict: true}})
			return true
		}
	}
	return false
}

// bestSuppliedStaged draws one of the staged slices that t may delete, from those that would keep the most copies. It may return nil.
func (r *round) bestSuppliedStaged(t *taker) (best *index.Slice) {
	bestLot := math.Inf(-1)
	for s := range t.Holdings() {
		if !s.OnlyStaged() || !r.hasAnchor(s) || t.Task(s) != nil {
			continue
		}
		lot := float64(r.pool.Copies(s)) + r.rng.Float64()
		for task := range r.pool.Tasks(s) {
			if task.Evict {
				lot--
			}
		}
		if lot > bestLot {
			best = s
			bestLot = lot
		}
	}
	return best
}

// hasAnchor reports whether an origin or a trusted donor could prove s to one of its holders. Two donors that were both deleting s
// would refuse to prove it to each other, so with no origin they take turns.
func (r *round) hasAnchor(s *index.Slice) bool {
	onTrustedDonor := !r.Policy.KeepsSurplus && r.pool.Copies(s) > 1 && !r.pool.Busy(s)
	return onTrustedDonor || r.x.Seeded(s)
}
