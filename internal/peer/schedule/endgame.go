package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A chat cannot go on until the last chunk of a layer has come, and nobody can tell beforehand which source will be held up. So near
// the end of a wait, the endgame gives the chunks that are expected last to other sources, for as long as that is worth its price
// (worth.go). It is worth nothing once they are expected no later than the downlink could bring them. A second copy would then only
// share the downlink with the first.

// backlog is the awaited chunks that one source owes, and that no other source has been asked for.
type backlog struct {
	*lane
	// asks lists those chunks in the order in which the source will send them.
	asks []ask
	// throughBytes is how much the source must still send up to the last of them, and lastS is how soon it will have.
	throughBytes, lastS float64
}

// takeover gives some chunks that one source owes to another.
type takeover struct {
	from, to *neighbour
	want     *want
	// underWay means that the first source has probably begun to send the chunks, so that its ask stands too.
	underWay bool
	chunks   manifest.ChunkSet
}

// endgame asks other sources for the awaited chunks that would hold the chat up.
func (h *hedger) endgame() {
	d := h.download
	if !d.plansByTime() {
		return
	}
	if beginsWithinATick := d.downlinkS < d.EndgameS+d.TickS; beginsWithinATick {
		d.nextPlan = min(d.nextPlan, d.now.plus(d.QuickTickS))
	}
	if d.downlinkS > d.EndgameS {
		return
	}
	for _, t := range h.takeovers(d.lanes()) {
		if !t.underWay {
			d.cancelAt(t.from, t.want, t.chunks)
		}
		d.ask(t.to, t.want, t.chunks)
	}
}

// takeovers gives the chunk that is expected last to the source that could deliver it soonest, again and again, until that gains too little.
func (h *hedger) takeovers(lanes []lane) (takeovers []takeover) {
	d := h.download
	soonestEndS := d.drainS(lanes)
	backlogs := make([]backlog, len(lanes))
	for i := range lanes {
		backlogs[i] = d.backlogOf(&lanes[i])
	}
	for room := d.link.roomUnderCap(wire.ClassDemand); room > 0; {
		from := latest(backlogs)
		if from == nil || from.lastS < soonestEndS+d.ForecastErrorS {
			break
		}
		w, chunk := from.last()
		to := h.taker(backlogs, from, soonestEndS)
		if to == nil {
			from.asks = nil
			continue
		}
		underWay := math.Round(from.throughBytes/w.chunkBytes) <= float64(d.batch(from.source))
		takeovers = merge(takeovers, takeover{from.source, to.source, w, underWay, chunk})
		from.dropLast()
		from.dropCovered()
		to.add(w.chunkBytes)
		to.asks = nil // A source that takes chunks over gives none away in the same plan.
		room -= w.chunkBytes
	}
	return takeovers
}

// drainS returns how soon the downlink could have brought all the awaited chunks.
func (d *downloader) drainS(lanes []lane) float64 {
	drainS := d.downlinkS
	firstArrival := never
	for _, l := range lanes {
		drainS -= l.crossedBytes / d.link.capacity()
		if l.source.pendingBytes > 0 {
			firstArrival = min(firstArrival, l.source.owedSince)
		}
	}
	return drainS + max(0, firstArrival.since(d.now))
}

// taker returns the source at which the worth of a backlog's last chunk most exceeds its price, or nil if it does at none.
func (h *hedger) taker(backlogs []backlog, from *backlog, soonestEndS float64) (best *backlog) {
	d := h.download
	w, chunk := from.last()
	worthOfEnd := func(endS float64) float64 {
		return d.link.worth(h.TakeoverShare*(from.lastS-endS-h.ForecastErrorS), w.chunkBytes)
	}
	bestMargin := 0.0
	for i := range backlogs {
		b := &backlogs[i]
		price := d.prefetch.price(b.source)
		margin := worthOfEnd(b.nextS(w.chunkBytes)) - price
		pays := margin > bestMargin && worthOfEnd(soonestEndS) > price
		if pays && len(b.source.asks) < maxQueue && !h.couldTakeOver(b.source, w, chunk).Empty() {
			best = b
			bestMargin = margin
		}
	}
	return best
}

// backlogOf returns a source's backlog. One that was asked less than a round trip ago has none, since nothing new is known of it.
func (d *downloader) backlogOf(l *lane) backlog {
	b := backlog{lane: l, lastS: l.freeS}
	for _, a := range l.source.asks {
		if a.want.awaited() && l.source.owedSince <= d.now {
			b.asks = append(b.asks, a)
			b.throughBytes += a.want.bytes(a.chunks)
		}
	}
	b.dropCovered()
	return b
}

// latest returns the backlog that is expected to end last, or nil if all are empty.
func latest(backlogs []backlog) (latest *backlog) {
	for i := range backlogs {
		if b := &backlogs[i]; len(b.asks) > 0 && (latest == nil || b.lastS > latest.lastS) {
			latest = b
		}
	}
	return latest
}

// last returns the last chunk of a backlog that is not empty. Sources send an ask's chunks from the lowest up.
func (b *backlog) last() (*want, manifest.ChunkSet) {
	a := b.asks[len(b.asks)-1]
	return a.want, a.chunks.Minus(takeChunks(a.chunks, 0, a.chunks.Len()-1))
}

func (b *backlog) dropLast() {
	w, chunk := b.last()
	b.throughBytes -= w.chunkBytes
	b.lastS -= w.chunkBytes / b.rate
	a := &b.asks[len(b.asks)-1]
	if a.chunks = a.chunks.Minus(chunk); a.chunks.Empty() {
		b.asks = b.asks[:len(b.asks)-1]
	}
}

// dropCovered drops chunks from the end of a backlog for as long as a second source has been asked for them.
func (b *backlog) dropCovered() {
	for len(b.asks) > 0 {
		if w, chunk := b.last(); w.askedTwice.Intersect(chunk).Empty() {
			return
		}
		b.dropLast()
	}
}

// merge adds a takeover to a list, as part of a like one if there is any, so that the chunks can be sent in batches.
func merge(takeovers []takeover, t takeover) []takeover {
	for i, other := range takeovers {
		if other.chunks = t.chunks; other == t {
			takeovers[i].chunks = takeovers[i].chunks.Union(t.chunks)
			return takeovers
		}
	}
	return append(takeovers, t)
}

// penalizeOvertaken lowers the expected rate of silent sources that still owe chunks which have just arrived from another source.
// Otherwise the endgame would hide a source that never answers, and that source would be asked again for every layer.
func (d *downloader) penalizeOvertaken(w *want, arrived manifest.ChunkSet) {
	if w.asked.Intersect(arrived).Empty() {
		return
	}
	for _, n := range d.neighbours {
		if !n.owes(w).Intersect(arrived).Empty() {
			d.penalizeSilence(n, w)
		}
	}
}
