package placement

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Outranks reports whether a's copy of a slice takes precedence over b's.
//
// A donor deletes a slice only after Floor donors that outrank it have proved
// their copies. Of any set of holders, the top Floor can find no such donors,
// so evictions cannot take a slice below the Floor, however many are ordered at
// once and by whom. The rank differs for each slice, so that no donor is stuck
// with everything.
func Outranks(slice manifest.Hash, a, b wire.PeerID) bool {
	rankA, rankB := rank(slice, a), rank(slice, b)
	return bytes.Compare(rankA[:], rankB[:]) > 0
}

func rank(slice manifest.Hash, id wire.PeerID) manifest.Hash {
	return manifest.Sum(append(slice[:], id[:]...))
}

// surplus is the slices that could spare a copy.
type surplus struct {
	mostCopies int     // of any slice
	sliceBytes int64   // the mean
	listed     bool    // spares and takers have been filled in
	noRoom     bool    // no donor can take a shifted slice
	spares     []spare // highest level first
	takers     map[*index.Peer]*taker
}

type spare struct {
	slice *index.Slice
	level int
}

// makeRoom sees to it that a donor that could hold s gives up a copy that is
// needed less, and reports whether one will.
func (r *round) makeRoom(s *index.Slice, class wire.Class, level int) bool {
	if r.promised > 0 {
		r.promised--
		return true
	}
	return r.evictFor(s, class, level) || (level < max(Floor, r.affordable) && r.shiftFor(s, class, level))
}

// evictFor orders the eviction of the copy that is needed least, to make room for s.
func (r *round) evictFor(s *index.Slice, class wire.Class, level int) bool {
	// The slice that gives way must end up no worse off than s will be, or the
	// two would take turns for ever.
	least := max(level+2, Floor+1)
	if r.surplus.mostCopies < least {
		return false
	}
	r.listSurplus()
	const maxTries = 64
	for try := range maxTries {
		if len(r.surplus.spares) == 0 || r.surplus.spares[0].level < least {
			break
		}
		victim := r.surplus.spares[0].slice
		r.surplus.spares = r.surplus.spares[1:]
		if victim != s && r.evict(victim, s, class, try < maxTries/2) {
			return true
		}
	}
	return false
}

func (r *round) listSurplus() {
	if r.surplus.listed {
		return
	}
	var spares []spare
	for _, m := range r.x.Models() {
		for i := range m.Slices {
			s := &m.Slices[i]
			if copies := r.x.Copies(s); copies > Floor && len(s.Tasks()) == 0 {
				spares = append(spares, spare{s, r.Policy.level(s, copies)})
			}
		}
	}
	r.rng.Shuffle(len(spares), func(i, j int) { spares[i], spares[j] = spares[j], spares[i] })
	slices.SortFunc(spares, func(a, b spare) int { return cmp.Compare(b.level, a.level) })

	r.surplus.listed, r.surplus.spares = true, spares
	r.surplus.takers = make(map[*index.Peer]*taker, len(r.takers.all))
	for i := range r.takers.all {
		r.surplus.takers[r.takers.all[i].Peer] = &r.takers.all[i]
	}
}

// evict orders one of victim's holders to give it up, for the sake of s. If
// choosy, it passes over holders that would have to punch through to a witness.
func (r *round) evict(victim, s *index.Slice, class wire.Class, choosy bool) bool {
	// A slice that has copies enough wants only one that can be dialled.
	onlyDialable := r.x.Copies(s)+s.Incoming() >= r.Policy.Headroom && r.takers.anyDialable && !hasDialable(s)
	for _, p := range victim.Donors() {
		t := r.surplus.takers[p]
		switch {
		case t == nil || t.slots[lane(class)] <= 0 || p.Task(victim) != nil || !mayHold(r.x, p, s):
		case dialable(p) && victim.Dialable() == 1:
		case onlyDialable && !dialable(p):
		default:
			witnesses := witnessesFor(r.x, victim.Hash(), victim.Donors(), p)
			if choosy && !dialable(p) {
				witnesses = slices.DeleteFunc(witnesses, func(w *index.Peer) bool { return !dialable(w) })
			}
			if len(witnesses) >= Floor {
				r.order(t, Order{index.Task{Donor: p, Slice: victim, Class: class, Evict: true}, witnesses})
				return true
			}
		}
	}
	return false
}

// shiftFor is for when the only donors with room are those that cannot take s.
// It has one of them copy a slice that a full donor can then give up.
func (r *round) shiftFor(s *index.Slice, class wire.Class, level int) bool {
	const maxTries = 256
	v, copies := vacancy{inReserve: level < Floor}, max(level+1, Floor)
	if r.surplus.noRoom {
		return false
	}
	var roomy, full *taker
	start := r.rng.IntN(len(r.takers.all))
	for i := range r.takers.all {
		switch t := &r.takers.all[(start+i)%len(r.takers.all)]; {
		case t.slots[lane(class)] <= 0:
		case t.fits(s, v):
			roomy = t
		case mayHold(r.x, t.Peer, s):
			full = t
		}
	}
	if r.surplus.noRoom = roomy == nil; roomy == nil || full == nil {
		return false
	}
	tries := 0
	for other := range full.Holdings() {
		if r.x.Copies(other) != copies || len(other.Tasks()) > 0 || !roomy.fits(other, v) || !mayHold(r.x, roomy.Peer, other) {
			continue
		}
		holders := append(slices.Clip(other.Donors()), roomy.Peer)
		if len(witnessesFor(r.x, other.Hash(), holders, full.Peer)) >= Floor {
			r.order(roomy, Order{Task: index.Task{Donor: roomy.Peer, Slice: other, Class: class, Shift: true}})
			return true
		}
		if tries++; tries == maxTries {
			break
		}
	}
	return false
}

// witnessesFor returns those of a slice's holders that p can reach and that
// outrank it. Any Floor of them count as that many copies.
func witnessesFor(x *index.Index, hash manifest.Hash, holders []*index.Peer, p *index.Peer) (found []*index.Peer) {
	for _, w := range holders {
		if !w.Counted() || !p.Reach.Meets(w.Reach) || !Outranks(hash, w.ID, p.ID) {
			continue
		}
		neighbours := 0
		for _, other := range found {
			if other.Network == w.Network {
				neighbours++
			}
		}
		if len(found) < wire.MaxWitnesses && (neighbours < index.PerNetwork || x.Networks() < index.SpreadNetworks) {
			found = append(found, w)
		}
	}
	return found
}
