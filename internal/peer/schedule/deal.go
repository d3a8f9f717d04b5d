package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A reply awaits little at each stop, and cannot afford to ask its sources for more as they deliver: every such
// step costs a round trip, and the wait ends with the slowest source. So when all that is left to ask for fits in the downlink, it is
// dealt out at once, each chunk to the source that could deliver it soonest. All the sources then finish at about the same time.
// A prompt waits too seldom to gain by that, and loses where holders are few and slow (journal/a-replys-stops.md).

// hand is one source's part in a deal.
type hand struct {
	source *neighbour
	// offer holds the unasked chunks that the source has, and count is how many of them it has been dealt.
	offer manifest.ChunkSet
	count int
	// chunkS is how long the source takes over a chunk, and nextS is how soon it could deliver one more.
	chunkS, nextS float64
}

// deal asks for all the chunks that a reply awaits and that have not been asked for, if the downlink has room for them all.
func (d *downloader) deal() {
	if !d.turn.replying() || d.cpu.overloaded() || d.slow.limited() {
		return
	}
	room := d.link.room(wire.ClassDemand)
	for _, w := range d.wants.unasked[wire.ClassDemand] {
		if room -= w.bytes(w.unasked()); room < 0 {
			return
		}
	}
	for _, w := range d.wants.unasked[wire.ClassDemand] {
		d.dealSlice(w)
	}
}

// dealSlice divides a want's unasked chunks among its sources. It leaves out those that would come after the deadline.
func (d *downloader) dealSlice(w *want) {
	hands := d.handsFor(w)
	free := w.unasked()
	byS := d.due.since(d.now) + slackS
	for range free.Len() {
		var best *hand
		for i := range hands {
			if h := &hands[i]; h.nextS <= byS && h.count < h.offer.Len() && (best == nil || h.nextS < best.nextS) {
				best = h
			}
		}
		if best == nil {
			break
		}
		best.count++
		best.nextS += best.chunkS
	}
	// Each source gets a run of chunks, which it can read in one go. Those with the least choice pick first.
	slices.SortStableFunc(hands, func(a, b hand) int { return cmp.Compare(a.offer.Len(), b.offer.Len()) })
	for _, h := range hands {
		if chunks := takeChunks(h.offer.Intersect(free), int(d.offset*float64(w.all.Len())), h.count); !chunks.Empty() {
			d.ask(h.source, w, chunks)
			free = free.Minus(chunks)
		}
	}
}

// handsFor returns an empty hand for each source that has unasked chunks of a want.
func (d *downloader) handsFor(w *want) (hands []hand) {
	for _, n := range d.neighbours {
		offer := d.offer(n, w).Intersect(w.unasked())
		if offer.Empty() || len(n.asks) >= maxQueue || d.seemsDead(n) {
			continue
		}
		// The measured rate includes the waits of asks that were less urgent than this one, so the advertised rate says more.
		// But it is only the source's word.
		rate := min(d.advertisedRate(n.uplink, n.load), d.DealTrust*d.rate(n))
		nextS := n.rttS + d.silenceS(n) + (n.ahead(wire.ClassDemand)+w.chunkBytes)/rate
		nextS += n.yieldedS * math.Exp(-d.now.since(n.deliveredAt)/d.RateSpanS)
		if last := len(n.unacked) - 1; last >= 0 {
			nextS += max(0, momentS-d.now.since(n.unacked[last].at)) // The ask would queue behind chunks that this node is sending to the source.
		}
		hands = append(hands, hand{source: n, offer: offer, chunkS: w.chunkBytes / rate, nextS: nextS})
	}
	return hands
}
