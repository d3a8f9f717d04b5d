package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// downAheadS is how much work all sources together are given. Less than a
	// round trip and the uploaders' queues would idle the downlink; more would
	// make an urgent chunk wait behind others.
	downAheadS = 0.8
	// staleAskS is the age at which an ask is taken to be stuck at its source,
	// and no longer to be a claim on the downlink.
	staleAskS = 1.0
	// stuckAheadS bounds all asks, stuck or not, for links so slow that every
	// ask looks stuck.
	stuckAheadS = 4.0
	// firstCapacity is assumed of a downlink until firstChunks have crossed it.
	firstCapacity = 120.0
	firstChunks   = 160

	// slackS is how much later than a slice's other chunks one may come.
	slackS = 0.1
	// A chunk is moved to another source to gain this much. Moving risks
	// getting it twice, which costs nothing only if the downlink is idle.
	idleGainS = 0.12
	busyGainS = 1.2
)

// downlink is the state of all downloading together.
type downlink struct {
	gauge
	chunks     int64 // ever received
	chunkBytes int   // of the slices last wanted
	pipeline   int   // chunks asked for
	fresh      int   // of those, the ones asked for after staleAt
	staleAt    time.Time
}

func (d *downlink) isFresh(a ask) bool { return a.at.After(d.staleAt) }

func (d *downlink) capacity() float64 {
	return max(d.peak, firstCapacity*(1-float64(d.chunks)/firstChunks), 1)
}

// full reports whether the downlink, and not the sources, sets the pace.
func (d *downlink) full(now time.Time) bool { return d.rate(now) > 0.8*d.capacity() }

// room returns how many more chunks may be asked for.
func (d *downlink) room() int {
	const least = 4
	return least + min(int(d.capacity()*downAheadS)-d.fresh, int(d.capacity()*stuckAheadS)-d.pipeline)
}

// plan looks at all wants and sources afresh. Between plans, each source is
// simply refilled as it delivers.
func (s *Scheduler) plan() {
	s.wants.sort()
	s.recountAsks()
	s.follow()
	if len(s.wants.order) == 0 {
		return
	}
	s.down.chunkBytes = s.Facts.Slice(s.wants.order[0].ref).ChunkBytes
	for _, n := range s.neighbours {
		n.nextS = s.etaS(n, n.pipeline+1)
		n.supply = 1 / (1/s.rate(n) + s.silenceS(n))
	}

	// A want is due when the downlink can have got through it and all before
	// it, or when its own sources can have delivered it, whichever is later.
	var ahead int
	for _, w := range s.wants.order {
		missing := w.missing().Len()
		ahead += missing
		w.dueS = float64(ahead)/s.down.capacity() + slackS
		if w.claimed() {
			supply, soonestS := s.survey(w)
			w.dueS = max(w.dueS, soonestS+float64(missing)/max(supply, 0.01)+slackS)
		}
	}
	s.seek()

	// The quickest sources choose first, since the downlink's room may run out.
	slices.SortFunc(s.neighbours, func(a, b *neighbour) int { return cmp.Compare(a.nextS, b.nextS) })
	for _, n := range s.neighbours {
		s.fill(n)
	}
	s.rescue()
	s.turn.cause = s.cause()
}

func (s *Scheduler) recountAsks() {
	s.down.staleAt, s.down.fresh = s.after(-staleAskS), 0
	for _, n := range s.neighbours {
		for _, a := range n.asks {
			if s.down.isFresh(a) {
				s.down.fresh += a.chunks.Len()
			}
		}
	}
}

// survey returns the rate at which the neighbours could deliver a want, and how
// soon the first of them could deliver a chunk that is yet to be asked for.
func (s *Scheduler) survey(w *want) (supply, soonestS float64) {
	missing, unasked := w.missing(), w.unasked()
	w.search.supply, w.search.holders, soonestS = 0, 0, math.Inf(1)
	for _, n := range s.neighbours {
		offer := s.offer(n, w).Intersect(missing)
		if offer.Empty() || s.now.Before(n.resting) {
			continue
		}
		share := n.supply * float64(offer.Len()) / float64(missing.Len())
		if supply += share; !n.seed {
			w.search.supply += share
			if offer == missing {
				w.search.holders++
			}
		}
		if !offer.Intersect(unasked).Empty() {
			soonestS = min(soonestS, n.nextS)
		}
	}
	if math.IsInf(soonestS, 1) {
		soonestS = 0
	}
	return supply, soonestS
}

// offer returns the chunks of a want that a neighbour may be asked for.
func (s *Scheduler) offer(n *neighbour, w *want) manifest.ChunkSet {
	if n.seed {
		if w.search.useSeed {
			return w.all
		}
		return manifest.ChunkSet{}
	}
	v := n.view(w.model)
	switch {
	case v == nil:
		return manifest.ChunkSet{}
	case v.holds.has(w.ref.Index):
		return w.all
	default:
		return v.parts[w.ref.Index]
	}
}

// fill gives a source the most urgent chunks that it can deliver when due.
func (s *Scheduler) fill(n *neighbour) {
	room := s.room(n)
	if room == 0 || n.gone {
		return
	}
	rate, silenceS, nextS := s.rate(n), s.silenceS(n), s.etaS(n, n.pipeline+1)
	for _, w := range s.wants.order {
		// A claimed want with few sources cannot wait for room: the asks that
		// use it up would be renewed first.
		most := min(room, s.down.room())
		if w.claimed() && n.pipeline == 0 && w.search.holders < enoughHolders {
			most = max(most, min(room, w.all.Len()/8+1))
		}
		if most <= 0 && !w.claimed() {
			return
		}
		if most <= 0 || w.dueS < nextS {
			continue
		}
		free := w.unasked()
		if free.Empty() {
			continue
		}
		if free = free.Intersect(s.offer(n, w)); free.Empty() {
			continue
		}
		inTime := max(1, int((w.dueS-silenceS)*rate)-n.pipeline)
		chunks := take(free, int(s.offset*float64(w.all.Len())), min(most, inTime))
		s.ask(n, w, chunks)
		if room -= chunks.Len(); room <= 0 {
			return
		}
		nextS = s.etaS(n, n.pipeline+1)
	}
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

// rescue moves chunks that would hold a claimed want up to quicker sources.
func (s *Scheduler) rescue() {
	gainS := idleGainS
	if s.down.full(s.now) {
		gainS = busyGainS
	}
	type late struct {
		ask
		from *neighbour
		etaS float64
	}
	var lates []late
	for _, n := range s.neighbours {
		position := 0
		for _, a := range n.asks {
			position += a.chunks.Len()
			if eta := s.etaS(n, position); eta > gainS && a.want.claimed() && (eta > a.want.dueS || a.want.unasked().Empty()) {
				lates = append(lates, late{a, n, eta})
			}
		}
	}
	slices.SortFunc(lates, func(a, b late) int { return cmp.Compare(b.etaS, a.etaS) })

	for _, l := range lates {
		to, chunks := s.relief(l.from, l.ask, l.etaS-gainS)
		if to == nil {
			continue
		}
		if s.silenceS(l.from) > gainS+1/s.rate(l.from) {
			s.pace(l.from, 0.5)
			l.from.letDowns++
		}
		s.takeBack(l.from, l.want, chunks)
		s.ask(to, l.want, chunks)
	}
}

// relief finds the source that could soonest deliver the end of a late ask, and
// as much of it as leaves both sources finishing together, within byS.
func (s *Scheduler) relief(from *neighbour, a ask, byS float64) (to *neighbour, chunks manifest.ChunkSet) {
	soonestS := byS
	for _, n := range s.neighbours {
		if n == from || n.nextS >= soonestS || s.now.Before(n.resting) {
			continue
		}
		offer := s.offer(n, a.want).Intersect(a.chunks)
		if offer.Empty() {
			continue
		}
		if eta := s.etaS(n, n.pipeline+1); eta < soonestS {
			to, chunks, soonestS = n, offer, eta
		}
	}
	if to == nil {
		return nil, chunks
	}
	count := min(chunks.Len(), 1+int((byS-soonestS)/(1/s.rate(to)+1/s.rate(from))))
	// Sources send an ask from its lowest chunk up, so the highest are the
	// least likely to be on their way.
	return to, chunks.Minus(take(chunks, 0, chunks.Len()-count))
}

// Owes reports whether a neighbour has been asked for that many chunks more than
// it has sent. Cancelled asks count, since the chunks may have been on their way.
func (s *Scheduler) Owes(id wire.PeerID, chunks int) bool {
	n := s.byID[id]
	return n != nil && n.received+uint64(chunks) <= n.ordered
}

// Arrived reports chunks from a neighbour. They are kept if they were verified
// and stored, which they are not if nobody wants them any more.
func (s *Scheduler) Arrived(from wire.PeerID, ref manifest.Ref, chunks manifest.ChunkSet, kept bool) {
	count, w := chunks.Len(), s.wants.byRef[ref]
	s.down.add(s.now, float64(count))
	s.down.chunks += int64(count)
	if n := s.byID[from]; n != nil {
		n.heard, n.unacked, n.letDowns = s.now, true, 0
		n.traffic.add(s.now, trafficSpanS, float64(count))
		if n.pipeline > 0 {
			s.pace(n, float64(count))
		}
		if w != nil {
			s.settle(n, w, chunks)
		}
		s.touch(n)
		n.received += uint64(count)
	}
	if w != nil && kept {
		news := chunks.Intersect(w.missing()).Len()
		s.turn.got(news, s.Facts.Slice(ref), s.wants.awaited > 0)
		s.gain(w, chunks)
	}
}

// refused takes a source's word that some chunks will not come.
func (s *Scheduler) refused(n *neighbour, m *wire.Refuse) {
	w := s.wants.byRef[m.Ref]
	if w == nil || s.settle(n, w, m.Chunks).Empty() {
		return
	}
	s.replan = true
	if n.seed {
		s.seedRefused(w, m)
		return
	}
	if v := n.view(w.model); v != nil && !m.Busy {
		v.holds.remove(m.Ref.Index)
		delete(v.parts, m.Ref.Index)
	}
	// One refusal may be stale news; a peer that only ever refuses is useless.
	if !s.now.Before(n.resting) {
		n.letDowns++
		n.resting = s.after(min(math.Ldexp(0.05, 2*n.letDowns), 60))
	}
}
