package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// hedger keeps a slow source from holding a slice up. It moves late asks to quicker sources,
// and in the endgame asks two sources for the same chunk.
type hedger struct {
	*state
	download *downloader
}

// overdue is an ask that is expected to take etaS more.
type overdue struct {
	ask
	from *neighbour
	etaS float64
}

// hedge moves the chunks that would hold a want up to quicker sources. They may then come
// twice, which is free only if the downlink is idle. Otherwise a move must gain much more.
//
// To an overloaded node every source seems slow, and its cancels come too late. It moves chunks only as a last resort.
func (h *hedger) hedge() {
	d := h.download
	if d.link.overCap(wire.ClassDemand) {
		return
	}
	awaitedGainS := d.HedgeS
	if d.link.full() {
		awaitedGainS = d.LazyHedgeS
	}
	gainS := func(w *want) float64 {
		if w.awaited() {
			return awaitedGainS
		}
		return d.StalledS
	}
	var late []overdue
	for _, n := range d.neighbours {
		position := 0.0
		for _, a := range n.asks {
			position += a.want.bytes(a.chunks)
			etaS := position/d.rate(n) + d.silenceS(n)
			holdsUp := a.want.unasked().Empty() || (a.want.awaited() && etaS > d.due.since(d.now)) || d.silenceS(n) > d.StalledS
			if d.cpu.overloaded() {
				holdsUp = a.want.lastResort && d.silenceS(n) > d.StalledS+d.cpu.graceS()
			}
			if holdsUp && etaS > gainS(a.want) && d.now.since(a.at) > n.rttS+slackS {
				late = append(late, overdue{a, n, etaS})
			}
		}
	}
	slices.SortStableFunc(late, func(a, b overdue) int { return cmp.Compare(b.etaS, a.etaS) })
	for _, o := range late {
		if covered := o.chunks.Intersect(o.want.askedTwice); !covered.Empty() && d.isOverdue(o.from, o.want) {
			d.penalizeSilence(o.from, o.want)
			d.cancelAt(o.from, o.want, covered)
			continue
		}
		to, chunks := h.findTakeover(o, o.etaS-gainS(o.want))
		if to == nil {
			continue
		}
		d.penalizeSilence(o.from, o.want)
		d.cancelAt(o.from, o.want, chunks)
		d.ask(to, o.want, chunks)
	}
}

// isOverdue reports whether a source's next chunk should have come by now.
func (d *downloader) isOverdue(n *neighbour, w *want) bool {
	return d.silenceS(n) > w.chunkBytes/d.rate(n)+d.HedgeS
}

// penalizeSilence lowers what is expected of a source that is losing an ask, if its next chunk is overdue.
func (d *downloader) penalizeSilence(n *neighbour, w *want) {
	if !d.isOverdue(n, w) {
		return
	}
	if !n.isOrigin() && n.receivedChunks == 0 {
		d.penalize(n)
	}
	n.lostAskAt = d.now
	d.measureRate(n, w.chunkBytes/2) // the silence tells against it, though nothing came
}

// findTakeover finds the source that could soonest take over a late ask, within byS,
// and as much of the ask as leaves both sources finishing together.
func (h *hedger) findTakeover(o overdue, byS float64) (to *neighbour, chunks manifest.ChunkSet) {
	d := h.download
	w := o.want
	to, soonestS := h.soonest(w, o.chunks, byS)
	if to == nil {
		return nil, chunks
	}
	chunks = h.couldTakeOver(to, w, o.chunks)
	count := min(chunks.Len(), 1+int((byS-soonestS)/w.chunkBytes/(1/d.rate(to)+1/d.rate(o.from))))
	// Sources send an ask from its lowest chunk up, so the highest are the least likely to be on their way.
	return to, chunks.Minus(takeChunks(chunks, 0, chunks.Len()-count))
}

// soonest returns the source that could first deliver one of some chunks that another owes, and how soon. It returns nil if none could within byS.
func (h *hedger) soonest(w *want, chunks manifest.ChunkSet, byS float64) (best *neighbour, bestS float64) {
	d := h.download
	bestS = byS
	for _, n := range d.neighbours {
		stillSilent := n.lostAskAt > n.deliveredAt && d.now.since(n.lostAskAt) < d.StalledS
		if stillSilent || n.nextS >= bestS || len(n.asks) >= maxQueue || h.couldTakeOver(n, w, chunks).Empty() {
			continue
		}
		if etaS := d.etaS(n, n.ahead(w.class), w.chunkBytes); etaS < bestS {
			best = n
			bestS = etaS
		}
	}
	return best, bestS
}

// couldTakeOver returns those of some chunks that a source offers and does not owe already.
func (h *hedger) couldTakeOver(n *neighbour, w *want, chunks manifest.ChunkSet) manifest.ChunkSet {
	return h.download.offer(n, w).Intersect(chunks).Minus(n.owes(w))
}
