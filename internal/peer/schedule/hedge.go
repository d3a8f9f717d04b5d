package schedule

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// hedger keeps a slow source from holding a slice up. It moves the chunk that is expected last to the source that could deliver it
// soonest, again and again, for as long as that gains enough. A moved chunk may be under way already, and so come twice.
// Nothing is gained once the chunks are expected no later than the downlink could bring them.
type hedger struct {
	*state
	download *downloader
	// backlogs is the memory that moves reuses.
	backlogs []backlog
}

// backlog is a source's lane, with the chunks that may be taken away from it.
type backlog struct {
	lane
	// asks lists those chunks in the order in which the source will send them.
	asks []ask
	// lastS is how soon the source will have sent the last of them.
	lastS float64
}

// move gives some chunks that one source owes to another.
type move struct {
	from, to *neighbour
	want     *want
	chunks   manifest.ChunkSet
}

// leaves reports whether a move leaves any chunk of an ask at its source.
func (m move) leaves(a ask) bool { return a.want != m.want || !a.chunks.Minus(m.chunks).Empty() }

// hedge moves first the awaited chunks that are late, and then all others.
func (h *hedger) hedge() {
	d := h.download
	for _, class := range []wire.Class{wire.ClassDemand, wire.ClassExtra} {
		for _, m := range h.moves(class) {
			if takesAll := !slices.ContainsFunc(m.from.asks, m.leaves); takesAll {
				d.penalizeSilence(m.from, m.want)
			}
			d.cancelAt(m.from, m.want, m.chunks)
			d.ask(m.to, m.want, m.chunks)
		}
	}
}

// moves returns the moves that gain enough, either of awaited chunks or of the others.
func (h *hedger) moves(class wire.Class) (moves []move) {
	clear(h.backlogs)
	h.backlogs = h.backlogs[:0]
	for _, n := range h.neighbours {
		if len(n.asks) > 0 {
			h.backlogs = append(h.backlogs, h.backlogOf(n, class))
		}
	}
	soonestEndS := 0.0
	if class == wire.ClassDemand {
		soonestEndS = min(h.drainS(), stuckS)
	}
	if h.latest(soonestEndS) == nil {
		return nil
	}
	for _, n := range h.neighbours {
		if len(n.asks) == 0 {
			h.backlogs = append(h.backlogs, backlog{lane: h.download.laneOf(n, class)})
		}
	}
	for room := h.download.link.roomUnderCap(wire.ClassDemand); room > 0; {
		from := h.latest(soonestEndS)
		if from == nil {
			break
		}
		a := from.asks[len(from.asks)-1]
		// Sources send an ask's chunks from the lowest up, so the highest is the least likely to be under way.
		chunk := a.chunks.Minus(takeChunks(a.chunks, 0, a.chunks.Len()-1))
		to := h.taker(from, a.want, chunk, soonestEndS)
		if to == nil {
			from.drop(a.chunks)
			continue
		}
		moves = merge(moves, move{from.source, to.source, a.want, chunk})
		from.drop(chunk)
		to.freeS = to.nextS(a.want.chunkBytes)
		to.asks = nil // A source that takes chunks over gives none away in the same plan.
		room -= a.want.chunkBytes
	}
	return moves
}

// backlogOf returns the backlog of a source that owes chunks.
func (h *hedger) backlogOf(n *neighbour, class wire.Class) backlog {
	d := h.download
	b := backlog{lane: d.laneOf(n, class)}
	b.lastS = b.freeS
	justAsked := n.owedSince > h.now
	asQuickAsTheLink := d.slow.limited() && d.slow.isSending(n)
	canWait := class != wire.ClassDemand && b.lastS < h.StalledS && !d.seemsDead(n)
	if justAsked || asQuickAsTheLink || canWait {
		return b
	}
	// To a node that is short of CPU every source seems slow, and its cancellations come too late. It moves only what has stalled.
	isSilent := d.silenceS(n) > h.StalledS+h.cpu.graceS()
	for _, a := range n.asks {
		mayMove := !h.cpu.overloaded() || (isSilent && a.want.lastResort)
		if mayMove && a.want.awaited() == (class == wire.ClassDemand) {
			b.asks = append(b.asks, a)
		}
	}
	return b
}

// drainS returns how soon the downlink could have brought all the awaited chunks.
func (h *hedger) drainS() float64 {
	d := h.download
	drainS := d.downlinkS
	firstArrival := never
	for _, b := range h.backlogs {
		drainS -= b.crossedBytes / d.link.capacity()
		firstArrival = min(firstArrival, b.source.owedSince)
	}
	return drainS + max(0, firstArrival.since(h.now))
}

// latest returns the backlog that is expected to end last, or nil if none ends after some time.
func (h *hedger) latest(afterS float64) (latest *backlog) {
	for i := range h.backlogs {
		if b := &h.backlogs[i]; len(b.asks) > 0 && b.lastS > afterS {
			latest = b
			afterS = b.lastS
		}
	}
	return latest
}

// taker returns the source at which a backlog's last chunk gains most, or nil if it gains enough at none.
func (h *hedger) taker(from *backlog, w *want, chunk manifest.ChunkSet, soonestEndS float64) (best *backlog) {
	d := h.download
	bestS := from.lastS
	for i := range h.backlogs {
		b := &h.backlogs[i]
		n := b.source
		endS := max(b.nextS(w.chunkBytes), soonestEndS)
		if b == from || endS >= bestS {
			continue
		}
		endS += h.minGainS(from.source, n, w)
		isAvailable := len(n.asks) < maxQueue && d.slow.admits(n) && !d.isStillSilent(n)
		if endS < bestS && isAvailable && !d.offer(n, w).Intersect(chunk).Empty() {
			best = b
			bestS = endS
		}
	}
	return best
}

// minGainS returns how much sooner another source must be expected to deliver a chunk, for the move to be worth its price (worth.go).
func (h *hedger) minGainS(from, to *neighbour, w *want) float64 {
	d := h.download
	if !w.awaited() && !d.seemsDead(from) {
		return h.StalledS
	}
	if d.thin.spares(d, from) && !d.isThin(to) {
		return 0 // A chunk that comes twice costs the downlink far less than waiting for a thin uplink does.
	}
	return d.prefetch.price(to) / d.link.worth(h.TakeoverShare, w.chunkBytes)
}

// drop takes some chunks of its last ask off a backlog.
func (b *backlog) drop(chunks manifest.ChunkSet) {
	a := &b.asks[len(b.asks)-1]
	b.lastS -= a.want.bytes(chunks) / b.rate
	if a.chunks = a.chunks.Minus(chunks); a.chunks.Empty() {
		b.asks = b.asks[:len(b.asks)-1]
	}
}

// merge adds a move to a list, as part of a like one if there is any, so that the chunks can be sent in batches.
func merge(moves []move, m move) []move {
	for i, other := range moves {
		if other.chunks = m.chunks; other == m {
			moves[i].chunks = moves[i].chunks.Union(m.chunks)
			return moves
		}
	}
	return append(moves, m)
}

// penalizeSilence lowers the rate that is expected of a source which is losing the last of its asks. Its silence would
// otherwise be forgotten, and sources that never answer could pass a chunk round among themselves for ever.
func (d *downloader) penalizeSilence(n *neighbour, w *want) {
	// Silence counts more against a source that owes a repair. A chat's requests may wait long at an honest source, but repairs are
	// guaranteed a share of every volunteer's uplink.
	inexcusable := n.receivedChunks == 0 || w.class == wire.ClassRepair
	if !n.isOrigin() && inexcusable {
		n.penalize(d.now)
	}
	n.lostAskAt = d.now
	d.measureSilence(n, w)
}

// isStillSilent reports whether a source has lately lost an ask by its silence, and has delivered nothing since.
func (d *downloader) isStillSilent(n *neighbour) bool {
	return n.lostAskAt > n.deliveredAt && d.now.since(n.lostAskAt) < d.StalledS
}
