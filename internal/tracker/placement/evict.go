package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/index"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// surplus describes the slices that have more copies than promised, and so could give one up.
type surplus struct {
	// maxCopies is the highest number of copies that any slice has.
	maxCopies int
	// maxFiles is like maxCopies, but includes the copies that do not count because their network has enough.
	maxFiles int
	// bytes is the size of all the copies beyond those promised.
	bytes int64
	// listed means that the lists of slices with spare copies, and of the donors that could delete one, have been
	// filled in.
	listed bool
	// noRoom means that no donor has space to take over a copy from a full donor.
	noRoom bool
	// spares lists the slices that could give up a copy, with the best supplied first.
	spares []spare
	takers map[*index.Peer]*taker
}

type spare struct {
	slice *index.Slice
	level int
}

// makeRoom has a donor that could hold s delete a copy that is needed less, and
// reports whether one will. It tries the cheapest way first.
func (r *round) makeRoom(s *index.Slice, class wire.Class, level int) bool {
	if r.keepsAll {
		return false
	}
	if r.promised > 0 {
		r.promised--
		return true
	}
	couldHold := func(t *taker) bool { return !t.reserved && r.worthClearing(t.Peer, s) }
	switch {
	case r.servesLeftovers: // A copy that is moved could take the room of a needier slice.
		return r.evictAnySurplus(class, couldHold) || r.evictBesidePinned(class, couldHold)
	case r.evictMostSurplus(s, class, level):
		return true
	case level >= max(r.floor, r.affordable):
		return false
	case level >= r.floor:
		return r.shiftFor(s, class, level)
	}
	anyWay := func() bool {
		return r.evictAnySurplus(class, couldHold) || r.shiftFor(s, class, level) || r.evictToShift(s, class)
	}
	if anyWay() || r.evictBesidePinned(class, couldHold) {
		return true
	}
	// Behind symmetric NAT there may be no surplus copy whose witnesses the donor can reach by itself.
	symmetric := func(t taker) bool { return t.Reach == wire.ReachSymmetric }
	r.mayRelay = slices.ContainsFunc(r.takers.all, symmetric)
	defer func() { r.mayRelay = false }()
	return r.mayRelay && anyWay()
}

// evictBesidePinned is like evictAnySurplus, but guesses which holders call their copies pinned, so that those outrank
// all others. A wrong guess costs a refusal, since the donor asks the witnesses themselves. No guess may make room for a copy that
// is to be moved off such a holder, or the two would undo each other for ever.
func (r *round) evictBesidePinned(class wire.Class, suits func(*taker) bool) bool {
	r.guessesPinned = true
	defer func() { r.guessesPinned = false }()
	return r.evictAnySurplus(class, func(t *taker) bool { return r.now.Sub(t.EvictionFailedAt()) >= evictionDoubt && suits(t) })
}

// seemsPinned reports whether p may be a mirror or an importer of the model of s, or keeps only chosen models.
func seemsPinned(p *index.Peer, s *index.Slice) bool { return p.HoldsModelOf(s) || len(p.Unwanted) > 0 }

// mayEvict reports whether t can be ordered to delete a copy now.
func (t *taker) mayEvict(class wire.Class) bool { return t.slots[lane(class)] > 0 && !t.evictionRests }

// worthClearing reports whether p could take s once it had deleted enough.
func (r *round) worthClearing(p *index.Peer, s *index.Slice) bool {
	return p.DiskBytes >= s.Bytes() && mayHold(r.pool, p, s)
}

// couldClearFor reports whether any of the round's donors is worth clearing for s.
func (r *round) couldClearFor(s *index.Slice) bool {
	return slices.ContainsFunc(r.takers.all, func(t taker) bool { return r.worthClearing(t.Peer, s) })
}

// evictMostSurplus makes room for s by evicting one of the copies that are needed
// least. It looks at only a few, and only at evictions that are sure to be quick.
func (r *round) evictMostSurplus(s *index.Slice, class wire.Class, level int) bool {
	// The slice that loses a copy must end up with at least as many as s will
	// have, or the two would keep displacing each other.
	minLevel := max(level+2, r.floor+1)
	if r.surplus.maxCopies < minLevel {
		return false
	}
	r.listSurplus()
	const maxTries = 64
	for range maxTries {
		if len(r.surplus.spares) == 0 || r.surplus.spares[0].level < minLevel {
			break
		}
		victim := r.surplus.spares[0].slice
		r.surplus.spares = r.surplus.spares[1:]
		mayEvict := victim != s && !r.pool.Busy(victim)
		if mayEvict && r.evict(victim, s, class) {
			return true
		}
	}
	return false
}

// evictAnySurplus frees space for a slice that has fewer copies than promised, by any safe eviction on a donor that
// suits. It allows the donors that must prove their own copies to be reachable only by a hole punch, and as a last
// resort evicts a slice's only copy on a donor that can be dialled.
func (r *round) evictAnySurplus(class wire.Class, suits func(*taker) bool) bool {
	if r.surplus.maxFiles <= r.floor {
		return false
	}
	start := r.rng.IntN(len(r.takers.all))
	ways := []restriction{keepDialable, anyLegal}
	if r.mayRelay {
		ways = []restriction{throughRelay}
	} else if r.guessesPinned {
		ways = []restriction{besidePinned}
	}
	for _, how := range ways {
		for i := range r.takers.all {
			t := &r.takers.all[(start+i)%len(r.takers.all)]
			worthSearching := !t.searched[how] && t.mayEvict(class) && suits(t)
			if !worthSearching {
				continue
			}
			if r.evictFrom(t, class, how) {
				return true
			}
			t.searched[how] = true
		}
	}
	return false
}

// A restriction limits which surplus copies may be evicted.
type restriction int

const (
	// keepDialable forbids evicting a slice's only copy on a donor that can be dialled.
	keepDialable restriction = iota
	// anyLegal allows any eviction whose witnesses the donor can reach.
	anyLegal
	// besidePinned also allows witnesses of lower rank whose copies seem to be pinned.
	besidePinned
	// throughRelay also allows witnesses that it can reach only through a tracker's relay.
	throughRelay
	restrictions
)

// evictFrom orders t to delete a surplus copy, if it has one that is safe to delete. The copy is chosen
// at random, so that one unreachable witness does not block every attempt.
func (r *round) evictFrom(t *taker, class wire.Class, how restriction) bool {
	var spares []*index.Slice
	for s := range t.Holdings() {
		lastDialable := dialable(t.Peer) && r.pool.Dialable(s) == 1
		isSurplus := r.pool.Files(s) > r.floor && !r.pool.Busy(s) && t.Task(s) == nil
		allowed := how != keepDialable || !lastDialable
		if isSurplus && allowed {
			spares = append(spares, s)
		}
	}
	r.rng.Shuffle(len(spares), func(i, j int) { spares[i], spares[j] = spares[j], spares[i] })
	for _, s := range spares {
		if witnesses := r.witnessesFor(s, s.Donors(), t.Peer); len(witnesses) >= wire.Floor {
			r.order(t, Order{Task: index.Task{Donor: t.Peer, Slice: s, Class: class, Evict: true}, Witnesses: witnesses})
			return true
		}
	}
	return false
}

// evictToShift handles the case where every disk is full, and only donors that cannot take s have surplus copies. It
// frees space on one of those, so that a copy of another slice can then be moved there from a donor that could take s.
func (r *round) evictToShift(s *index.Slice, class wire.Class) bool {
	hasRoom := func(t taker) bool { return t.roomBytes >= s.Bytes() && !r.scope.choosy(t.Peer) }
	if slices.ContainsFunc(r.takers.all, hasRoom) || !r.couldClearFor(s) {
		return false
	}
	return r.evictAnySurplus(class, func(t *taker) bool { return t.roomBytes < s.Bytes() })
}

func (r *round) listSurplus() {
	if r.surplus.listed {
		return
	}
	var spares []spare
	// A slice that several models list is as much needed as in the model that uses it most, which would have it fetched again.
	twinLevels := make(map[manifest.Hash]int)
	for _, m := range r.x.Models() {
		for i := range m.Slices {
			s := &m.Slices[i]
			if copies := r.pool.Copies(s); copies > r.floor && !r.pool.Busy(s) {
				spares = append(spares, spare{s, r.Policy.level(s, copies)})
			}
			if s.HasTwin() {
				level := r.Policy.level(s, r.pool.Copies(s))
				twinLevels[s.Hash()] = min(level, cmp.Or(twinLevels[s.Hash()], level))
			}
		}
	}
	for i, spare := range spares {
		if spare.slice.HasTwin() {
			spares[i].level = twinLevels[spare.slice.Hash()]
		}
	}
	r.rng.Shuffle(len(spares), func(i, j int) { spares[i], spares[j] = spares[j], spares[i] })
	slices.SortFunc(spares, func(a, b spare) int { return cmp.Compare(b.level, a.level) })

	r.surplus.listed = true
	r.surplus.spares = spares
	r.surplus.takers = make(map[*index.Peer]*taker, len(r.takers.all))
	for i := range r.takers.all {
		r.surplus.takers[r.takers.all[i].Peer] = &r.takers.all[i]
	}
}

// evict orders one of the holders of the slice victim to delete it, to make room for s. It skips holders that would
// need a hole punch to reach a donor that must prove its own copy.
func (r *round) evict(victim, s *index.Slice, class wire.Class) bool {
	// If s has enough copies already, it needs another only on a donor that can be dialled.
	onlyDialable := r.pool.Copies(s)+r.pool.Incoming(s) >= r.Policy.Headroom && r.takers.anyDialable && !r.hasDialable(s)
	for _, p := range victim.Donors() {
		t := r.surplus.takers[p]
		available := t != nil && t.mayEvict(class) && p.Task(victim) == nil
		switch {
		case !available || !r.worthClearing(p, s):
		case dialable(p) && r.pool.Dialable(victim) == 1:
		case onlyDialable && !dialable(p):
		default:
			witnesses := r.witnessesFor(victim, victim.Donors(), p)
			if !dialable(p) {
				witnesses = slices.DeleteFunc(witnesses, func(w *index.Peer) bool { return !dialable(w) })
			}
			if len(witnesses) >= wire.Floor {
				r.order(t, Order{Task: index.Task{Donor: p, Slice: victim, Class: class, Evict: true}, Witnesses: witnesses})
				return true
			}
		}
	}
	return false
}

// shiftFor makes room for s when the only donors with free space cannot take it. It has one of
// them copy some other slice, which a full donor can then delete.
func (r *round) shiftFor(s *index.Slice, class wire.Class, level int) bool {
	const maxTries = 256
	v := vacancy{inReserve: level < r.floor, displaces: r.mayDisplace(s, level)}
	copies := max(level+1, r.floor)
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
		case r.worthClearing(t.Peer, s):
			full = t
		}
	}
	r.surplus.noRoom = roomy == nil && !r.sparesRetired // A later search may use a retired model's room.
	if roomy == nil || full == nil {
		return false
	}
	tries := 0
	for other := range full.Holdings() {
		movable := r.pool.Copies(other) >= copies && !r.pool.Busy(other)
		canMove := movable && roomy.fits(other, v) && mayHold(r.pool, roomy.Peer, other)
		// If the full donor refused again, evictBesidePinned could take the new copy back, and so on for ever.
		mayBeUndone := !full.EvictionFailedAt().IsZero() && slices.ContainsFunc(other.Donors(), func(p *index.Peer) bool { return seemsPinned(p, other) })
		if !canMove || mayBeUndone {
			continue
		}
		holders := append(slices.Clip(other.Donors()), roomy.Peer)
		if len(r.witnessesFor(other, holders, full.Peer)) >= wire.Floor {
			r.order(roomy, Order{Task: index.Task{Donor: roomy.Peer, Slice: other, Class: class, Shift: true}})
			return true
		}
		tries++
		if tries == maxTries {
			break
		}
	}
	return false
}

// witnessesFor returns the holders whose copies would let p safely delete its own: counted donors that p can reach and
// that outrank it. It respects the limit on copies in one network, so any three of them count as three copies. The
// exception is p's own network, where p's copy does not count if three others are left.
func (r *round) witnessesFor(s *index.Slice, holders []*index.Peer, p *index.Peer) (found []*index.Peer) {
	x := r.x
	hash := s.Hash()
	belowAll := x.Enrols() && !p.Enrolled()
	for _, w := range holders {
		reachable := r.mayRelay || p.Reach.Meets(w.Reach)
		if !w.Counted() || !reachable {
			continue
		}
		pinned := r.guessesPinned && w != p && seemsPinned(w, s)
		if !belowAll && !pinned && !wire.Outranks(hash, w.ID, p.ID) {
			continue
		}
		neighbours := 0
		for _, other := range found {
			if other.Network == w.Network {
				neighbours++
			}
		}
		addsACopy := neighbours < index.PerNetwork || w.Network == p.Network || x.Counted().Networks() < index.SpreadNetworks
		if len(found) < wire.MaxWitnesses && addsACopy {
			found = append(found, w)
		}
	}
	return found
}
