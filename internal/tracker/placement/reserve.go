package placement

import (
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// reserveBytes returns the part of a donor's disk that is kept for slices with fewer copies
// than promised, so that most repairs need not wait for an eviction.
func reserveBytes(p *index.Peer) int64 { return wire.ReserveBytes(p.DiskBytes) }

// restoreReserves deletes surplus copies to make room for future repairs. Donors that can be
// dialled repair fastest, so half of them are kept with room for a slice.
func (r *round) restoreReserves() {
	// maxEvictions is the most copies that are deleted in one round of planning to make room for
	// future repairs.
	const maxEvictions = 16
	if r.floor == 0 || r.surplus.maxCopies <= r.floor {
		return
	}
	var spent []*taker
	ready := 0
	for i := range r.takers.all {
		switch t := &r.takers.all[i]; {
		// A donor that cannot be dialled, or whose disk is very small, keeps no room ready for
		// repairs.
		case !dialable(t.Peer) || reserveBytes(t.Peer) < 2*r.catalog.sliceBytes():
		case t.roomBytes >= r.catalog.sliceBytes() || len(t.Tasks()) > 0:
			ready++
		default:
			spent = append(spent, t)
		}
	}
	wanted := min((len(spent)+ready)/2-ready, maxEvictions)
	for _, i := range r.rng.Perm(len(spent)) {
		if wanted <= 0 {
			return
		}
		if !spent[i].evictionRests && r.shed(spent[i]) {
			wanted--
		}
	}
}

// shed orders t to delete a surplus copy, if it has one that is safe to delete. The freed space must
// fall within the donor's reserve, or an extra copy would fill it again.
func (r *round) shed(t *taker) bool {
	for s := range t.Holdings() {
		mustStay := r.pool.Copies(s) <= r.floor || r.pool.Dialable(s) == 1 || r.pool.Busy(s)
		if mustStay || t.roomBytes+s.Bytes() > reserveBytes(t.Peer) {
			continue
		}
		if witnesses := r.witnessesFor(s, s.Donors(), t.Peer); len(witnesses) >= wire.Floor {
			r.order(t, Order{Task: index.Task{Donor: t.Peer, Slice: s, Class: wire.ClassExtra, Evict: true}, Witnesses: witnesses})
			return true
		}
	}
	return false
}
