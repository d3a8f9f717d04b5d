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

// overdue is a request for chunks whose lateness is delaying its slice.
type overdue struct {
	ask
	from *neighbour
	// etaS is how much longer the source is expected to take over the ask.
	etaS float64
	// minGainS is how much sooner another source must be able to deliver for the ask to be moved there.
	minGainS float64
}

// hedge moves the chunks that would hold a want up to quicker sources. A moved chunk may arrive twice,
// which costs nothing only while the downlink is idle. On a full downlink, a move must therefore gain much more.
func (h *hedger) hedge() {
	d := h.download
	if d.link.overCap(wire.ClassDemand) {
		return
	}
	for _, o := range h.overdueAsks() {
		if covered := o.chunks.Intersect(o.want.askedTwice); !covered.Empty() && d.isOverdue(o.from, o.want) {
			d.penalizeSilence(o.from, o.want)
			d.cancelAt(o.from, o.want, covered)
			continue
		}
		to, chunks := h.findTakeover(o, o.etaS-o.minGainS)
		if to == nil {
			continue
		}
		d.penalizeSilence(o.from, o.want)
		d.cancelAt(o.from, o.want, chunks)
		d.ask(to, o.want, chunks)
	}
}

// overdueAsks returns the asks that may be worth moving to another source, the latest first.
func (h *hedger) overdueAsks() (late []overdue) {
	d := h.download
	awaitedGainS := h.HedgeS
	if d.turn.hasOtherWork() || d.link.full() {
		awaitedGainS = h.LazyHedgeS
	}
	for _, n := range h.neighbours {
		if d.slow.limited() && d.slow.isSending(n) {
			continue // This source is as quick as the link lets it be.
		}
		queuedBytes := 0.0
		for _, a := range n.asks {
			queuedBytes += a.want.bytes(a.chunks)
			o := overdue{ask: a, from: n, etaS: queuedBytes/d.rate(n) + d.silenceS(n), minGainS: h.StalledS}
			if a.want.awaited() || d.seemsDead(n) {
				o.minGainS = awaitedGainS
			}
			couldGain := o.etaS > o.minGainS && h.now.since(a.at) > n.rttS+slackS
			if couldGain && h.holdsUp(o) {
				late = append(late, o)
			}
		}
	}
	slices.SortStableFunc(late, func(a, b overdue) int { return cmp.Compare(b.etaS, a.etaS) })
	return late
}

// holdsUp reports whether an unanswered request is delaying its slice. To a node that is short of CPU every source seems slow, and
// its cancellations come too late, so there only a slice that has stalled counts.
func (h *hedger) holdsUp(o overdue) bool {
	silenceS := h.download.silenceS(o.from)
	if h.cpu.overloaded() {
		return o.want.lastResort && silenceS > h.StalledS+h.cpu.graceS()
	}
	// Awaited slices share one deadline. To finish one before that is not worth a duplicate that would delay other chunks.
	duplicateDelays := h.market.crowded || h.download.link.full()
	canFinishLater := o.want.awaited() && duplicateDelays
	isLastPart := o.want.unasked().Empty() && !canFinishLater
	missesDeadline := o.want.awaited() && o.etaS > h.download.due.since(h.now)
	silent := silenceS > h.StalledS || h.download.seemsDead(o.from)
	return isLastPart || missesDeadline || silent
}

// isOverdue reports whether a source's next chunk should have arrived by now.
func (d *downloader) isOverdue(n *neighbour, w *want) bool {
	return d.silenceS(n) > w.chunkBytes/d.rate(n)+d.HedgeS
}

// penalizeSilence lowers the rate that is expected of a source whose request is being moved to another source, if its next chunk is
// overdue.
func (d *downloader) penalizeSilence(n *neighbour, w *want) {
	if !d.isOverdue(n, w) {
		return
	}
	// Silence counts more against a source that owes a repair. A chat's requests may wait long at an honest source, but repairs are
	// guaranteed a share of every volunteer's uplink.
	inexcusable := n.receivedChunks == 0 || w.class == wire.ClassRepair
	if !n.isOrigin() && inexcusable {
		n.penalize(d.now)
	}
	n.lostAskAt = d.now
	d.measureRate(n, w.chunkBytes/2) // Counting the silence as half a chunk lowers the measured rate, but not to zero.
}

// isStillSilent reports whether a source has lately lost an ask by its silence, and has delivered nothing since.
func (d *downloader) isStillSilent(n *neighbour) bool {
	return n.lostAskAt > n.deliveredAt && d.now.since(n.lostAskAt) < d.StalledS
}

// findTakeover returns the source that could soonest take over a late ask, or nil if none could deliver within byS.
// It also returns the chunks to move, which are as many as let both sources finish at the same time, or all if the late one seems dead.
func (h *hedger) findTakeover(o overdue, byS float64) (to *neighbour, chunks manifest.ChunkSet) {
	d := h.download
	w := o.want
	to, soonestS := h.soonest(w, o.chunks, byS)
	if to == nil {
		return nil, chunks
	}
	chunks = h.couldTakeOver(to, w, o.chunks)
	if d.seemsDead(o.from) {
		return to, chunks
	}
	count := min(chunks.Len(), 1+int((byS-soonestS)/w.chunkBytes/(1/d.rate(to)+1/d.rate(o.from))))
	// Move the highest-numbered chunks of the request. Sources send a request's chunks from the lowest up, so the highest are the
	// least likely to be on their way.
	return to, chunks.Minus(takeChunks(chunks, 0, chunks.Len()-count))
}

// soonest returns the source that could first deliver one of the given chunks, and how soon. It returns nil if none could within byS.
func (h *hedger) soonest(w *want, chunks manifest.ChunkSet, byS float64) (best *neighbour, bestS float64) {
	d := h.download
	bestS = byS
	for _, n := range d.neighbours {
		unavailable := d.isStillSilent(n) || len(n.asks) >= maxQueue || !d.slow.admits(n)
		noBetter := unavailable || n.nextS >= bestS
		if noBetter || h.couldTakeOver(n, w, chunks).Empty() {
			continue
		}
		if etaS := d.etaS(n, n.ahead(w.class), w.chunkBytes); etaS < bestS {
			best = n
			bestS = etaS
		}
	}
	return best, bestS
}

// couldTakeOver returns those of the given chunks that a source has, and has not been asked for already.
func (h *hedger) couldTakeOver(n *neighbour, w *want, chunks manifest.ChunkSet) manifest.ChunkSet {
	return h.download.offer(n, w).Intersect(chunks).Minus(n.owes(w))
}
