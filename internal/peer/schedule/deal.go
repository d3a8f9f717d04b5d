package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A reply awaits little at each stop, and cannot afford to ask its sources for more as they deliver: every such
// step costs a round trip, and the wait ends with the slowest source. So a stop is dealt out at once, each chunk to the source that
// could deliver it soonest. Where some sources are fast and idle, they get all of it, and the others are left to prompts.
// A prompt waits too seldom to gain by dealing, and loses where holders are few and slow (journal/a-replys-stops.md).

// hand is one source's part in the deal of one slice.
type hand struct {
	*lane
	// offer holds the unasked chunks that the source has, and count is how many of them it has been dealt.
	offer manifest.ChunkSet
	count int
}

// deal asks for all the chunks that a reply awaits and that have not been asked for, unless they are too many.
func (d *downloader) deal() {
	if !d.turn.replying() || !d.plansByTime() {
		return
	}
	unaskedBytes := 0.0
	for _, w := range d.wants.unasked[wire.ClassDemand] {
		unaskedBytes += w.bytes(w.unasked())
	}
	room := min(d.link.room(wire.ClassDemand)+d.DealS*d.link.capacity(), d.link.roomUnderCap(wire.ClassDemand))
	if unaskedBytes == 0 || unaskedBytes > room {
		return
	}
	lanes := d.lanes()
	for i := range lanes {
		lanes[i].rate *= d.headroom(lanes[i])
	}
	for _, w := range d.wants.unasked[wire.ClassDemand] {
		d.dealSlice(w, lanes)
	}
}

// headroom returns how many times its pace a source counts as in a deal. One that keeps up with the downlink may have the uplink
// for several such. It is then dealt nearly everything, because another source could only add the risk of being late.
func (d *downloader) headroom(l lane) float64 {
	if l.rate < d.FullShare*d.link.capacity() {
		return 1
	}
	idleUplink := l.source.uplink * (1 - l.source.load)
	return max(1, min(idleUplink/d.link.capacity(), d.DealTrust))
}

// dealSlice divides a want's unasked chunks among its sources. It leaves out those that would come after the deadline.
func (d *downloader) dealSlice(w *want, lanes []lane) {
	free := w.unasked()
	var hands []hand
	for i := range lanes {
		n := lanes[i].source
		if offer := d.offer(n, w).Intersect(free); !offer.Empty() && len(n.asks) < maxQueue {
			hands = append(hands, hand{lane: &lanes[i], offer: offer})
		}
	}
	for range free.Len() {
		var best *hand
		bestS := d.due.since(d.now) + slackS
		for i := range hands {
			if h := &hands[i]; h.count < h.offer.Len() && h.nextS(w.chunkBytes) < bestS {
				best = h
				bestS = h.nextS(w.chunkBytes)
			}
		}
		if best == nil {
			break
		}
		best.count++
		best.add(w.chunkBytes)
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
