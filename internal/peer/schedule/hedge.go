package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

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
func (d *downloader) hedge() {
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
		return 2 * d.LazyHedgeS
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
		to, chunks := d.relief(o, o.etaS-gainS(o.want))
		if to == nil {
			continue
		}
		if d.silenceS(o.from) > o.want.chunkBytes/d.rate(o.from)+d.HedgeS {
			if !o.from.seed && o.from.received == 0 {
				d.letDown(o.from)
			}
			d.pace(o.from, o.want.chunkBytes/2) // the silence tells against it, though nothing came
		}
		d.takeBack(o.from, o.want, chunks)
		d.ask(to, o.want, chunks)
	}
}

// relief finds the source that could soonest take over a late ask, within byS,
// and as much of the ask as leaves both sources finishing together.
func (d *downloader) relief(o overdue, byS float64) (to *neighbour, chunks manifest.ChunkSet) {
	w, soonestS := o.want, byS
	for _, n := range d.neighbours {
		if n == o.from || n.nextS >= soonestS || len(n.asks) >= maxQueue {
			continue
		}
		offer := d.offer(n, w).Intersect(o.chunks)
		if offer.Empty() {
			continue
		}
		if etaS := d.etaS(n, n.ahead(w.class), w.chunkBytes); etaS < soonestS {
			to, chunks, soonestS = n, offer, etaS
		}
	}
	if to == nil {
		return nil, chunks
	}
	count := min(chunks.Len(), 1+int((byS-soonestS)/w.chunkBytes/(1/d.rate(to)+1/d.rate(o.from))))
	// Sources send an ask from its lowest chunk up, so the highest are the least likely to be on their way.
	return to, chunks.Minus(take(chunks, 0, chunks.Len()-count))
}
