package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// A source that lets this node down is rested for firstRestS, and four times as long for each
	// further let-down in a row, up to mostLetDowns.
	firstRestS   = 0.2
	mostLetDowns = 5
	// priorS is the length of measurement that a source's own word counts as.
	priorS = 0.05
)

// source is a neighbour as one to download from.
type source struct {
	asks              []ask   // standing, in the order that it will serve them
	pending           float64 // bytes in asks
	ordered, received uint64  // chunks, ever
	request           wire.Request
	owedReceipt       bool
	touched           bool

	// Its pace is paceBytes/paceS, counting only time when it had asks.
	paceBytes, paceS float64
	owing            instant // when its next chunk could first have come
	delivered        instant // when its last chunk came
	tripS            float64 // from an ask to its chunks, less the time that the source held it

	letDowns int     // since its last chunk
	resting  instant // until then it is asked only as a last resort

	supply float64 // by the last plan: its rate, allowing for silence
	nextS  float64 // by the last plan: how soon one more chunk would come
}

// ask is a standing ask for some chunks.
type ask struct {
	want   *want
	class  wire.Class
	chunks manifest.ChunkSet
	at     instant
}

// promise turns a peer's word on its uplink into the rate to expect of it.
func (d *downloader) promise(uplink, load float64) float64 {
	if uplink == 0 {
		return d.ordinary()
	}
	return min(max(uplink*d.Promise*(1-0.6*load), d.chunkBytes), d.link.capacity())
}

// rate returns how fast a source is expected to deliver. While it is idle its
// pace grows out of date, and gives way to its own word.
func (d *downloader) rate(n *neighbour) float64 {
	promised := d.promise(n.uplink, n.load)
	if n.seed && n.uplink == 0 {
		promised = d.link.capacity()
	}
	promised /= float64(int(1) << (2 * n.letDowns))
	if n.paceS == 0 {
		return promised
	}
	trust := 1.0
	if n.pending == 0 {
		age := max(0, d.now.since(n.owing)) / (8 * d.PaceSpanS)
		trust = 1 / (1 + age + age*age)
	}
	return trust*n.paceBytes/n.paceS + (1-trust)*promised
}

// silenceS returns for how long a source has owed a chunk.
func (d *downloader) silenceS(n *neighbour) float64 {
	if n.pending == 0 {
		return 0
	}
	return max(0, d.now.since(n.owing))
}

// etaS returns how long a source should take to deliver bytes that are asked for now, behind so
// many others. One that has been silent is expected to stay so as long again.
func (d *downloader) etaS(n *neighbour, behind, bytes float64) float64 {
	rate := d.rate(n)
	return max(n.rttS, behind/rate+d.silenceS(n)) + bytes/rate
}

// ahead returns the bytes that a source will send before a new ask of a class.
func (n *neighbour) ahead(class wire.Class) (bytes float64) {
	for _, a := range n.asks {
		if a.class <= class {
			bytes += a.want.bytes(a.chunks)
		}
	}
	return bytes
}

// pace folds the time since the last delivery, and what it brought, into a source's pace.
func (d *downloader) pace(n *neighbour, bytes float64) {
	elapsedS := d.silenceS(n)
	keep := math.Exp(-elapsedS / d.PaceSpanS)
	n.paceBytes, n.paceS = n.paceBytes*keep+bytes, n.paceS*keep+elapsedS
	n.owing = d.now
}

// ask asks a source for chunks that nobody has been asked for.
func (d *downloader) ask(n *neighbour, w *want, chunks manifest.ChunkSet) {
	if len(n.asks) == 0 {
		n.paceBytes, n.paceS = d.rate(n)*priorS, priorS
		n.owing = d.now.plus(n.rttS)
	}
	a := ask{w, w.class, chunks, d.now}
	n.asks = append(n.asks, a)
	n.sortAsks()
	n.pending += w.bytes(chunks)
	n.ordered += uint64(chunks.Len())
	d.link.book(a, w.bytes(chunks))
	w.asked = w.asked.Union(chunks)
	n.request.Asks = append(n.request.Asks, wire.Ask{Ref: w.ref, Chunks: chunks, Class: w.class, Hashes: !w.opened, Holders: d.alternatives(w), Spread: w.errand == spreading})
	d.touch(n)
}

func (d *downloader) alternatives(w *want) int {
	if d.HoldersIdle && w.holders() > 0 {
		return min(wire.MaxHolders, 1+int(w.idle/2/d.ordinary()))
	}
	return w.holders()
}

func (n *neighbour) sortAsks() {
	slices.SortStableFunc(n.asks, func(a, b ask) int { return cmp.Compare(a.class, b.class) })
}

// reclass tells the sources that have been asked for a want of its new class.
func (d *downloader) reclass(w *want) {
	if w.asked.Empty() {
		return
	}
	for _, n := range d.neighbours {
		found := false
		for i := range n.asks {
			if a := &n.asks[i]; a.want == w {
				d.link.book(*a, -w.bytes(a.chunks))
				a.class, found = w.class, true
				d.link.book(*a, w.bytes(a.chunks))
			}
		}
		if found {
			n.sortAsks()
			n.request.Asks = append(n.request.Asks, wire.Ask{Ref: w.ref, Class: w.class, Spread: w.errand == spreading})
			d.touch(n)
		}
	}
}

// settle forgets that a source was asked for these chunks, and returns the ones that it was.
func (d *downloader) settle(n *neighbour, w *want, chunks manifest.ChunkSet) (settled manifest.ChunkSet) {
	kept := n.asks[:0]
	for _, a := range n.asks {
		if a.want == w {
			done := a.chunks.Intersect(chunks)
			d.link.book(a, -w.bytes(done))
			settled, a.chunks = settled.Union(done), a.chunks.Minus(done)
		}
		if !a.chunks.Empty() {
			kept = append(kept, a)
		}
	}
	clear(n.asks[len(kept):])
	n.asks, n.pending = kept, n.pending-w.bytes(settled)
	if len(kept) == 0 {
		n.pending = 0 // exactly
	}
	w.asked = w.asked.Minus(settled)
	return settled
}

// takeBack cancels one source's asks for these chunks.
func (d *downloader) takeBack(n *neighbour, w *want, chunks manifest.ChunkSet) {
	taken := d.settle(n, w, chunks)
	if taken.Empty() {
		return
	}
	// Cancels are applied before asks, so an ask not yet sent must shrink.
	for i := range n.request.Asks {
		if a := &n.request.Asks[i]; a.Ref == w.ref {
			a.Chunks = a.Chunks.Minus(taken)
		}
	}
	n.request.Cancels = append(n.request.Cancels, wire.Ask{Ref: w.ref, Chunks: taken})
	d.touch(n)
}

// cancel cancels all asks for these chunks.
func (d *downloader) cancel(w *want, chunks manifest.ChunkSet) {
	for _, n := range d.neighbours {
		if w.asked.Intersect(chunks).Empty() {
			return
		}
		if n.pending > 0 {
			d.takeBack(n, w, chunks)
		}
	}
}

// touch notes that a source may have room for asks, or a Request to be sent.
func (d *downloader) touch(n *neighbour) {
	if !n.touched {
		n.touched = true
		d.touched = append(d.touched, n)
	}
}

// delivered times and books chunks from a source. If nobody wants them, w is nil.
func (d *downloader) delivered(n *neighbour, w *want, chunks manifest.ChunkSet, bytes, heldS float64) {
	began := n.delivered
	if i := slices.IndexFunc(n.asks, func(a ask) bool { return a.want == w && !a.chunks.Intersect(chunks).Empty() }); i >= 0 {
		// They did not begin to arrive before their ask had got there and had its turn. A round trip may
		// have been timed under load, and believing it would make the downlink seem faster than it is.
		served := n.asks[i].at.plus(heldS)
		began = max(began, served.plus(0.75*min(n.rttS, 2*d.mesh.leastRTTS)))
		n.tripS += (max(0, d.now.since(served)) - n.tripS) / 4
	}
	d.link.heldS += (min(heldS, 0.5) - d.link.heldS) * min(1, bytes/d.link.capacity())
	d.link.add(min(began, d.now), bytes)
	if n.pending > 0 {
		d.pace(n, bytes)
	}
	if w != nil {
		d.settle(n, w, chunks)
	}
	n.received += uint64(chunks.Len())
	n.heard, n.delivered, n.owedReceipt = d.now, d.now, true
	d.touch(n)
}

// letDown rests a source that has refused, stayed silent, or sent what could not be checked.
func (d *downloader) letDown(n *neighbour) {
	if d.now >= n.resting {
		n.resting = d.now.plus(math.Ldexp(firstRestS, 2*min(n.letDowns, mostLetDowns-1)))
		n.letDowns = min(n.letDowns+1, mostLetDowns)
	}
}

// refused takes a source's word that some chunks will not come.
func (d *downloader) refused(n *neighbour, w *want, r *wire.Refuse) {
	if n.seed && r.Busy {
		d.pace(n, w.chunkBytes/2)
	}
	if d.settle(n, w, r.Chunks).Empty() {
		return
	}
	d.touch(n)
	d.list(w)
	if n.seed && r.Busy {
		w.search.issued, w.search.seedBusy = r.Sent, d.now
		return
	}
	if v := n.view(w.model); v != nil && !r.Busy {
		v.lose(w.ref.Index)
	}
	if n.received == 0 {
		n.letDowns = max(n.letDowns, 2) // one that has delivered before may only have had stale news
	}
	d.letDown(n)
	d.stir(w)
}

// forget takes back what a neighbour that has gone was asked for.
func (d *downloader) forget(n *neighbour) {
	for len(n.asks) > 0 {
		w := n.asks[0].want
		d.settle(n, w, w.all)
		w.retried = true
		d.stir(w)
	}
}
