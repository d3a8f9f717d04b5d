package placement

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// A round holds room and links back for the neediest slices, which is of no use on a donor that leaves their model out. So a round
// ignores the models that none of its donors takes. And if it leaves some model short, another round follows, without that model
// and without the donors that take it (journal/choices-in-placement.md).

// maxScopes is how many such rounds a pool gets in one plan, since each goes over every slice.
const maxScopes = 4

// A scope is the models and the donors that a round plans for.
type scope struct {
	// setAside holds the models that earlier rounds have left short.
	setAside map[manifest.ModelID]bool
	// models lists the others that some donor of the pool takes, and willing counts those donors for each.
	models  []*index.Model
	willing map[manifest.ModelID]int
}

func newScope(x *index.Index, pool *index.Pool, setAside map[manifest.ModelID]bool) scope {
	sc := scope{setAside: setAside, willing: make(map[manifest.ModelID]int, len(x.Models()))}
	pooled := 0
	unwilling := make(map[manifest.ModelID]int)
	for _, p := range x.Donors() {
		if pool.Has(p) {
			pooled++
			for _, id := range p.Unwanted {
				unwilling[id]++
			}
		}
	}
	for _, m := range x.Models() {
		id := m.Layout.ID()
		if nobodyTakes := pooled > 0 && unwilling[id] == pooled; !nobodyTakes && !setAside[id] {
			sc.models = append(sc.models, m)
			sc.willing[id] = pooled - unwilling[id]
		}
	}
	return sc
}

// has reports whether a model is in the scope.
func (sc *scope) has(id manifest.ModelID) bool {
	_, has := sc.willing[id]
	return has
}

// admits reports whether p leaves out every model that has been set aside.
func (sc *scope) admits(p *index.Peer) bool {
	if len(p.Unwanted) < len(sc.setAside) {
		return false
	}
	for id := range sc.setAside {
		if _, leftOut := slices.BinarySearch(p.Unwanted, id); !leftOut {
			return false
		}
	}
	return true
}

// choosy reports whether p leaves out some model of the scope. A sum of the room that any slice could use must then leave p out.
func (sc *scope) choosy(p *index.Peer) bool { return slices.ContainsFunc(p.Unwanted, sc.has) }

// size returns the size of the scope's models.
func (sc *scope) size(x *index.Index) (total size) {
	if len(sc.models) == len(x.Models()) {
		return sizeOf(x)
	}
	for _, m := range sc.models {
		total.slices += len(m.Slices)
		total.bytes += m.Bytes
	}
	total.distinctBytes = min(total.bytes, sizeOf(x).distinctBytes)
	return total
}

// anyCouldTake reports whether some donor of the pool takes the model of s, and neither has s nor is fetching it.
func anyCouldTake(r *round, s *index.Slice) bool {
	takersLeft := r.scope.willing[s.Ref().Model] - r.pool.Copies(s) - r.pool.Incoming(s)
	if takersLeft > 0 {
		return true
	}
	// A donor keeps the copies that it had before it left their model out.
	for _, p := range s.Donors() {
		if r.pool.Has(p) && !p.Wants(s) {
			takersLeft++
		}
	}
	return takersLeft > 0
}

// orderForChoosy follows a pool's first round with those for the donors that its shortages need not hold back. It adds their orders
// to the first round's.
func orderForChoosy(r *round) {
	setAside := make(map[manifest.ModelID]bool)
	for last, rounds := r, 1; rounds < maxScopes && len(r.orders) < maxOrders; rounds++ {
		short := last.missed
		if len(short) == 0 {
			short = last.belowFloor
		}
		for id := range short {
			setAside[id] = true
		}
		admitted := func(t taker) bool { return (&scope{setAside: setAside}).admits(t.Peer) }
		if len(short) == 0 || len(short) == len(last.scope.models) || !slices.ContainsFunc(last.takers.all, admitted) {
			return
		}
		next := r.newRound(r.x, r.pool, r.now, setAside)
		next.floor = r.floor
		next.budget = r.budget
		next.orders = r.orders
		next.orderCopies()
		r.orders = next.orders
		r.waiting = r.waiting || next.waiting
		r.foundNoRoom = r.foundNoRoom || next.foundNoRoom
		last = next
	}
}
