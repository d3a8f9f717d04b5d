package schedule

import (
	"cmp"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A chat cannot go on until the last chunk of a layer has come. By then a few sources still owe several chunks each,
// and nobody can tell which of them will be held up. So once too little is asked for to fill the downlink, the
// endgame asks a second source for the chunks that are expected last. The first answer cancels the other ask.

// straggler is an awaited chunk that only one source has been asked for.
type straggler struct {
	want  *want
	chunk manifest.ChunkSet
	from  *neighbour
	// etaS is how much longer the source is expected to take to deliver the chunk.
	etaS float64
}

// endgame asks a second source for the awaited chunks that are expected last, as many of them as the downlink has idle time for.
func (h *hedger) endgame() {
	d := h.download
	if d.wants.awaited == 0 || d.cpu.overloaded() {
		return
	}
	room := h.endgameRoom()
	if beginsWithinATick := room > -d.link.capacity()*d.TickS; beginsWithinATick {
		d.nextPlan = min(d.nextPlan, d.now.plus(d.QuickTickS))
	}
	room = min(room, d.link.roomUnderCap(wire.ClassDemand))
	if room <= 0 {
		return
	}
	for _, s := range h.stragglers() {
		if to, _ := h.soonest(s.want, s.chunk, s.etaS); to != nil && room > 0 {
			d.ask(to, s.want, s.chunk)
			room -= s.want.chunkBytes
		}
	}
}

// endgameRoom returns how many bytes the downlink could carry in the next EndgameS, beyond those that are asked for or awaited already.
func (h *hedger) endgameRoom() float64 {
	d := h.download
	room := d.link.capacity() * d.EndgameS
	for _, n := range d.neighbours {
		room -= n.pendingBytes
	}
	for _, w := range d.wants.order {
		if w.awaited() {
			room -= w.bytes(w.unasked())
		}
	}
	return room
}

// stragglers returns the awaited chunks that only one source has been asked for. The one that is expected last comes first.
func (h *hedger) stragglers() (stragglers []straggler) {
	d := h.download
	for _, n := range d.neighbours {
		etaS := d.silenceS(n) + max(0, n.owedSince.since(d.now))
		for _, a := range n.asks {
			for chunks := a.chunks; a.want.awaited() && !chunks.Empty(); {
				chunk := takeChunks(chunks, 0, 1)
				chunks = chunks.Minus(chunk)
				etaS += a.want.chunkBytes / d.rate(n)
				if a.want.askedTwice.Intersect(chunk).Empty() {
					stragglers = append(stragglers, straggler{a.want, chunk, n, etaS})
				}
			}
		}
	}
	slices.SortStableFunc(stragglers, func(a, b straggler) int { return cmp.Compare(b.etaS, a.etaS) })
	return stragglers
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
