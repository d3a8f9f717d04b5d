package schedule

import (
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A reply's stop is so small that one source's window could take all of it, and the downlink would then run at that source's rate.
// So each of its chunks is dealt to the source that could deliver it soonest. See journal/a-miss-and-its-guesses.md.

// dealWindows is the longest stop that is dealt, in windows of the downlink. A longer one keeps all its sources busy in any case.
const dealWindows = 2

// dealer divides a reply's stop among its sources.
type dealer struct{ download *downloader }

// A hand is what one source is dealt of a slice.
type hand struct {
	lane
	offer  manifest.ChunkSet
	chunks int
}

// deal asks for the chunks at which a reply has stopped. What no source could deliver in time is left to refill.
func (r dealer) deal() {
	d := r.download
	longestS := dealWindows * d.link.windowS()
	if !d.turn.replying() || d.downlinkS > longestS || d.cpu.overloaded() {
		return
	}
	for _, w := range d.wants.unasked[wire.ClassDemand] {
		// The chunks that only an origin has are asked for by its own rules.
		if atVolunteers := w.unasked().Minus(w.nearby).Empty(); atVolunteers && w.awaited() && w.hasCaller() {
			r.dealSlice(w, min(d.due.since(d.now), longestS))
		}
	}
}

// dealSlice deals out as many of a slice's chunks as can arrive within some time.
func (r dealer) dealSlice(w *want, withinS float64) {
	d := r.download
	var hands []hand
	for _, n := range d.neighbours {
		if offer := d.offer(n, w).Intersect(w.unasked()); !offer.Empty() && len(n.asks) < maxQueue && d.slow.admits(n) {
			hands = append(hands, hand{lane: d.laneOf(n, wire.ClassDemand), offer: offer})
		}
	}
	for range int(min(float64(w.unasked().Len()), d.link.roomUnderCap(wire.ClassDemand)/w.chunkBytes)) {
		h := soonest(hands, w.chunkBytes, withinS)
		if h == nil {
			break
		}
		h.chunks++
		h.freeS = h.nextS(w.chunkBytes)
	}
	for _, h := range hands {
		chunks := takeChunks(h.offer.Intersect(w.unasked()), int(d.offset*float64(w.all.Len())), h.chunks)
		if !chunks.Empty() {
			d.ask(h.source, w, chunks)
		}
	}
}

// soonest returns the hand whose source could deliver one more chunk first, or nil if none could within some time.
func soonest(hands []hand, chunkBytes, withinS float64) (best *hand) {
	for i := range hands {
		if h := &hands[i]; h.chunks < h.offer.Len() && h.nextS(chunkBytes) < withinS {
			best = h
			withinS = h.nextS(chunkBytes)
		}
	}
	return best
}
