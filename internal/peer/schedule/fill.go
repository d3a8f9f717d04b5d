package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// tradeShare of asks go to rare slices while the downlink is not full.
	tradeShare = 0.5
	// barrenS is how long a source that had nothing to offer is passed over,
	// unless it has news or there are new wants.
	barrenS = 1.0
	// passedOverS of silence shows that a source has better things to send.
	passedOverS = 0.5
)

// fill gives a source the most urgent chunks that it can deliver when due.
//
// A slice that the engine waits for is no more urgent than the rest of the
// prefetch list if it is on that list, since the turn needs them all. While the
// swarm cannot fill the downlink, some asks therefore pass over such slices for
// rare ones, which this node can then trade.
func (s *Scheduler) fill(n *neighbour) {
	if n.gone || (n.barren > s.wants.grown && s.since(n.barren) < barrenS) {
		return
	}
	room := s.room(n)
	if room == 0 {
		return
	}
	left := room
	if !n.seed && !s.down.full(s.now) && s.Rand.Float64() < tradeShare {
		left = s.askUpTo(n, left, true)
	}
	switch left = s.askUpTo(n, left, false); {
	case left < room:
	case !s.plan.bulk:
		// It is free to take over from a slower source.
		s.plan.stale = s.plan.stale || (len(s.wants.order) > 0 && s.since(s.plan.at) > replanGapS)
	case n.pipeline == 0 && !n.seed && s.down.room() > 0:
		n.barren = s.now
	}
}

// unblock takes back a source's asks if it is passing them over, and they leave
// no room to ask it for something more urgent. A seed may put off anything but a
// chat's miss for long, and a volunteer only extra copies.
func (s *Scheduler) unblock(n *neighbour) {
	if s.silenceS(n) < passedOverS {
		return
	}
	best := slices.MinFunc(n.asks, func(a, b ask) int { return cmp.Compare(a.class, b.class) }).class
	if !n.seed && best != wire.ClassExtra {
		return
	}
	for _, w := range s.wants.order {
		if w.class >= best {
			return
		}
		_, promoted := n.askFor(w, w.all)
		if w.claimed() && (promoted || !n.offer(w).Intersect(w.unasked()).Empty()) {
			for len(n.asks) > 0 {
				s.takeBack(n, n.asks[0].want, n.asks[0].chunks)
			}
			return
		}
	}
}

// askUpTo asks a source for up to room chunks, and returns the room that is left.
func (s *Scheduler) askUpTo(n *neighbour, room int, trading bool) int {
	nextS, downRoom := s.etaS(n, n.pipeline+1), s.down.room()
	for _, w := range s.wants.order {
		if room <= 0 || len(n.asks) >= maxQueue || (downRoom <= 0 && !w.claimed()) {
			break
		}
		tooSlow, noRoom := w.dueS < nextS, downRoom <= 0 && !s.jumpsQueue(n, w)
		if tooSlow || noRoom || (trading && w.likely && w.class == wire.ClassDemand) {
			continue
		}
		free := n.offer(w)
		if free.Empty() {
			continue
		}
		if free = free.Intersect(w.unasked()); free.Empty() || !s.affords(w) {
			continue
		}
		inTime := max(1, int((w.dueS-s.silenceS(n))*s.rate(n))-n.pipeline)
		chunks := take(free, int(s.plan.offset*float64(w.all.Len())), min(room, inTime, max(downRoom, s.batch(n))))
		s.ask(n, w, chunks)
		room -= chunks.Len()
		nextS, downRoom = s.etaS(n, n.pipeline+1), s.down.room()
	}
	return room
}

// jumpsQueue reports whether an idle source may be asked for a want although the
// downlink has no room. A want with few sources cannot wait for room, because
// the asks that use it up are renewed first. Nor can one whose many are all idle.
func (s *Scheduler) jumpsQueue(n *neighbour, w *want) bool {
	passedOver := w == s.wants.order[0] && (!w.likely || s.idleS(w) > stalledS)
	return n.pipeline == 0 && (w.search.holders < enoughHolders || passedOver) && s.down.takesS(w.asked.Len()) < downAheadS
}

// take returns up to most chunks of a set, starting at from and wrapping round.
func take(set manifest.ChunkSet, from, most int) (taken manifest.ChunkSet) {
	for most > 0 && !set.Empty() {
		first, count := set.NextRun(from, most)
		run := manifest.ChunkRange(first, count)
		taken, set, from, most = taken.Union(run), set.Minus(run), first+count, most-count
	}
	return taken
}
