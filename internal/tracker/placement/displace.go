package placement

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A withdrawn or replaced model gets no new copies, so its room goes only to a promised copy that has nowhere else to go.
// Such a copy waits for a donor that has free room and is only busy. The donors themselves keep that model's last copies.

// freeRoomPatience is how long a new slice waits for a donor that has free room, and yet finishes no order.
const freeRoomPatience = 10 * time.Minute

// evictionDoubt is for how long after a failed eviction a copy does not wait for another, if it can take a retired model's room.
const evictionDoubt = 10 * time.Second

// mayDisplace reports whether the next copy of s, which has level copies made or on order, may take a retired model's room.
func (r *round) mayDisplace(s *index.Slice, level int) bool {
	if r.crowding || r.sparesRetired || !r.takers.anyObsolete {
		return false
	}
	homeless := r.floor - level
	for _, t := range r.takers.roomy {
		if homeless <= 0 || t.emptyBytes() < s.Bytes() {
			break
		}
		task := t.Task(s)
		lateWithIt := task != nil && task.Overdue && !task.Evict
		couldTake := t.fits(s, vacancy{inReserve: mayUseReserve(r.x, s, level)}) && mayHold(r.pool, t.Peer, s)
		if (lateWithIt || couldTake) && r.worthAwaiting(t.Peer, s) {
			homeless--
		}
	}
	return homeless > 0
}

// worthAwaiting reports whether s should wait for p. A donor may fail or be late through no fault of its own, as when it does not
// have a new model's manifest yet, or the seed is slow. A new slice waits for that to pass, but one that has lost a copy cannot.
func (r *round) worthAwaiting(p *index.Peer, s *index.Slice) bool {
	isNew := !r.lostCopy(s)
	late := slices.ContainsFunc(p.Tasks(), func(t *index.Task) bool { return t.Overdue && (isNew || t.Class == wire.ClassRepair) })
	troubled := late || r.now.Sub(p.FailedAt()) < restAfterFailure
	return !troubled || (isNew && p.OwingFor(r.now) < freeRoomPatience)
}

// searchPatience is how long a donor may look for retired slices that it can delete, before surplus copies make way instead.
const searchPatience = 2 * time.Second

// relieveSearches evicts surplus copies from the donors whose repairs are still waiting for a retired model's room. That may
// all be last copies, which a donor finds out only by asking every anchor.
func (r *round) relieveSearches() {
	if !r.takers.anyObsolete || r.surplus.maxFiles <= r.floor {
		return
	}
	for _, p := range r.x.Donors() {
		if !r.pool.Has(p) || !p.Following || p.ObsoleteBytes == 0 || r.now.Sub(p.EvictionFailedAt()) < restAfterFailure {
			continue
		}
		t := &taker{Peer: p}
		for r.awaitedBytes(p) > t.emptyBytes() {
			if !r.evictFrom(t, wire.ClassRepair, keepDialable) {
				break
			}
		}
	}
}

// awaitedBytes returns the room that p's older repairs need, less what its evictions will free.
func (r *round) awaitedBytes(p *index.Peer) (bytes int64) {
	for _, t := range p.Tasks() {
		switch {
		case t.Evict:
			bytes -= t.Slice.Bytes()
		case t.Class == wire.ClassRepair && t.Age(r.now) >= searchPatience:
			bytes += t.Slice.Bytes()
		}
	}
	return bytes
}
