package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const (
	// A download is in bulk from bulkWants wants that will take bulkS. It then
	// aims at throughput, with few messages; otherwise at the last chunk's time.
	bulkWants = 3
	bulkS     = 1.0
	// slackS is how much later than a slice's other chunks one may come.
	slackS = 0.1
	// replanGapS keeps a burst of arrivals from causing a plan each.
	replanGapS = 0.02
)

// plan is the last look at all wants and sources together. Until the next, each
// source is simply refilled as it delivers.
type plan struct {
	at    instant
	stale bool

	bulk  bool
	workS float64 // that the downlink has in chunks not yet asked for
	// offset is how far into a slice this node starts. It is drawn at random, so
	// that peers who want the same slice get different chunks to trade.
	offset    float64
	luck      uint32 // shuffles slices, likewise
	scouted   instant
	tapCredit tapCredit
	seedRests instant // it is not to be asked for likely slices until then
}

// stir notes that the sources have changed. In bulk, that can wait for the beat.
func (s *Scheduler) stir() {
	s.plan.stale = s.plan.stale || (len(s.wants.order) > 0 && !s.plan.bulk)
}

func (s *Scheduler) replan() {
	s.plan.at = s.now
	s.sortWants()
	s.down.age(s.now, s.neighbours)
	s.tendMesh()
	if len(s.wants.order) > 0 {
		s.setDeadlines()
		s.seek()
		// The quickest sources choose first, since the downlink's room may run out.
		slices.SortFunc(s.neighbours, func(a, b *neighbour) int { return cmp.Compare(a.nextS, b.nextS) })
		for _, n := range s.neighbours {
			s.unblock(n)
			s.fill(n)
		}
		s.rescue()
		s.turn.cause = s.cause()
	}
	s.plan.stale = false
}

// setDeadlines says when each want is due: when the downlink can have got
// through it and all before it, or when its own sources can have delivered it,
// whichever is later. A slice that is only likely has half the download's time.
func (s *Scheduler) setDeadlines() {
	s.chunkBytes = s.wants.order[0].model.chunkBytes
	s.down.limit = s.DownCapBytesPerS / float64(s.chunkBytes)
	for _, n := range s.neighbours {
		n.nextS = s.etaS(n, n.pipeline+1)
		n.supply = 1 / (1/s.rate(n) + s.silenceS(n))
	}
	var all, ahead int
	for _, w := range s.wants.order {
		all += w.missing().Len()
	}
	s.plan.workS = s.down.takesS(all - s.down.pipeline)
	s.plan.bulk = (len(s.wants.order) >= bulkWants && s.down.takesS(all) > bulkS) || s.wants.order[0].search.seedAlone

	s.down.setAhead(s.plan.bulk, s.latenessS())
	late := s.plan.bulk && s.latenessS() > lateS && !s.down.full(s.now)
	if late {
		s.dialSeeds(false)
	}
	for _, w := range s.wants.order {
		ahead += w.missing().Len()
		if w.claimed() {
			w.dueS = max(s.down.takesS(ahead), s.survey(w)) + slackS
			continue
		}
		w.dueS = s.down.takesS(max(ahead, all/2)) + slackS
		w.search.seedAlone = false
		w.search.useSeed = (late || w.nearby() < scarceCopies) && (s.spreads() || !w.staked()) && s.now >= s.plan.seedRests
	}
}

// survey counts a want's sources, and returns how soon they could deliver it.
func (s *Scheduler) survey(w *want) float64 {
	missing, unasked, h := w.missing(), w.unasked(), &w.search
	h.supply, h.holders, h.proven = 0, 0, 0
	supply, soonestS := 0.0, math.Inf(1)
	for _, n := range s.neighbours {
		offer := n.offer(w).Intersect(missing)
		if offer.Empty() || s.now < n.resting {
			continue
		}
		share := n.supply * float64(offer.Len()) / float64(missing.Len())
		if supply += share; !n.seed {
			h.supply += share
			if offer == missing {
				h.holders++
				h.proven += int(min(n.received, 1))
			}
		}
		if !offer.Intersect(unasked).Empty() {
			soonestS = min(soonestS, n.nextS)
		}
	}
	if math.IsInf(soonestS, 1) {
		soonestS = 0
	}
	// With no source, any that turns up is soon enough.
	return soonestS + float64(missing.Len())/max(supply, 0.01)
}

// offer returns the chunks of a want that a neighbour may be asked for.
func (n *neighbour) offer(w *want) (chunks manifest.ChunkSet) {
	if n.seed {
		if w.search.useSeed {
			return w.all
		}
		return chunks
	}
	switch v := n.view(w.model); {
	case v == nil || w.search.seedAlone:
		return chunks
	case v.holds.has(w.ref.Index):
		return w.all
	default:
		return v.part(w.ref.Index)
	}
}
