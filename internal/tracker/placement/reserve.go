package placement

import (
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// reserveBytes is the room that only copies below the Floor may take, so that
// most repairs need not wait for an eviction.
func reserveBytes(p *index.Peer) int64 { return p.DiskBytes / 20 }

// restoreReserves has surplus copies make way for the repairs to come. Those use
// up the reserves of the donors that can be dialled, which do them fastest, so half of
// those are kept ready with room for a slice.
func (r *round) restoreReserves() {
	const mostEvictions = 16 // in one round
	if r.floor == 0 || r.surplus.mostCopies <= r.floor {
		return
	}
	var spent []*taker
	ready := 0
	for i := range r.takers.all {
		switch t := &r.takers.all[i]; {
		case !dialable(t.Peer) || reserveBytes(t.Peer) < 2*r.catalog.sliceBytes(): // it is too small to keep one
		case t.roomBytes >= r.catalog.sliceBytes() || len(t.Tasks()) > 0:
			ready++
		default:
			spent = append(spent, t)
		}
	}
	wanted := min((len(spent)+ready)/2-ready, mostEvictions)
	for _, i := range r.rng.Perm(len(spent)) {
		if wanted <= 0 {
			return
		}
		if r.shed(spent[i]) {
			wanted--
		}
	}
}

// shed orders t to give up a surplus copy, if it has one that it may. The room must
// fall within the reserve, or an extra copy would take it back.
func (r *round) shed(t *taker) bool {
	for s := range t.Holdings() {
		if r.pool.Copies(s) <= r.floor || r.pool.Dialable(s) == 1 || r.pool.Busy(s) || t.roomBytes+s.Bytes() > reserveBytes(t.Peer) {
			continue
		}
		if witnesses := witnessesFor(r.x, s.Hash(), s.Donors(), t.Peer); len(witnesses) >= wire.Floor {
			r.order(t, Order{index.Task{Donor: t.Peer, Slice: s, Class: wire.ClassExtra, Evict: true}, witnesses})
			return true
		}
	}
	return false
}
