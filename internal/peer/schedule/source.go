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
	// further let-down in a row, up to maxPenalties.
	firstBackoffS = 0.2
	maxPenalties  = 5
	// priorS is the length of measurement that a source's own word counts as.
	priorS = 0.05
	// receiptDelayS is how long a receipt may wait for a Request to carry it. That leaves time for a beat and a slow round trip within unackedS.
	receiptDelayS = unackedS / 3
)

// source is a neighbour as one to download from.
type source struct {
	asks                        []ask   // standing, in the order that it will serve them
	pendingBytes                float64 // bytes in asks
	askedChunks, receivedChunks uint64  // chunks, ever
	cancelledChunks             int     // chunks that were taken back, and may yet come
	request                     wire.Request
	unackedSince                instant // when the first chunk came that no Request has acknowledged, or zero
	dirty                       bool

	// Its pace is paceBytes/paceS, counting only time when it had asks.
	measuredBytes, measuredS float64
	owedSince                instant // when its next chunk could first have come
	deliveredAt              instant // when its last chunk came
	lostAskAt                instant // when an ask was last taken from it for its silence
	yieldedS                 float64 // how long asks have lately waited at it, while it sent to others
	tripS                    float64 // from an ask to its chunks, less the time that the source held it

	penalties    int     // since its last chunk
	penalizedAt  instant // when the last of those was
	backoffUntil instant // until then it is asked only as a last resort

	supply   float64 // by the last plan: its rate, allowing for silence
	supplies bool    // by the last plan: it has something that the chat awaits
	nextS    float64 // by the last plan: how soon one more chunk would come
}

// advertisedRate turns a peer's word on its uplink into the rate to expect of it: most of an idle one, and a third of a busy one.
func (d *downloader) advertisedRate(uplink, load float64) float64 {
	if uplink == 0 {
		return d.typicalRate()
	}
	return min(max(uplink*(0.8-0.5*load), d.chunkBytes), d.link.capacity())
}

// rate returns how fast a source is expected to deliver. While it is idle its
// pace grows out of date, and gives way to its own word.
func (d *downloader) rate(n *neighbour) float64 {
	promised := d.advertisedRate(n.uplink, n.load)
	if n.isOrigin() && n.uplink == 0 {
		promised = d.link.capacity()
	}
	promised /= float64(int(1) << (2 * n.penalties))
	if n.measuredS == 0 {
		return promised
	}
	trust := 1.0
	if n.pendingBytes == 0 {
		age := max(0, d.now.since(n.owedSince)) / (8 * d.RateSpanS)
		trust = 1 / (1 + age + age*age)
	}
	return trust*n.measuredBytes/n.measuredS + (1-trust)*promised
}

// silenceS returns for how long a source has owed a chunk.
func (d *downloader) silenceS(n *neighbour) float64 {
	if n.pendingBytes == 0 {
		return 0
	}
	return max(0, d.now.since(n.owedSince))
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

// measureRate folds the time since the last delivery, and what it brought, into a source's pace.
func (d *downloader) measureRate(n *neighbour, bytes float64) {
	elapsedS := d.silenceS(n)
	keep := math.Exp(-elapsedS / d.RateSpanS)
	n.measuredBytes = n.measuredBytes*keep + bytes
	n.measuredS = n.measuredS*keep + elapsedS
	n.owedSince = d.now
	// A peer may have advertised its uplink before it had measured anything.
	if n.kind != webSource && n.measuredS > d.RateSpanS/4 {
		n.uplink = max(n.uplink, n.measuredBytes/n.measuredS)
	}
}

// markDirty notes that a source may have room for asks, or a Request to be sent.
func (d *downloader) markDirty(n *neighbour) {
	if !n.dirty {
		n.dirty = true
		d.dirty = append(d.dirty, n)
	}
}

// delivered times and books chunks from a source. If nobody wants them, w is nil.
// It returns false if some cannot be the answer to any ask, standing or cancelled.
func (d *downloader) delivered(n *neighbour, w *want, chunks manifest.ChunkSet, bytes, heldS float64) bool {
	if i := slices.IndexFunc(n.asks, func(a ask) bool { return a.want == w && !a.chunks.Intersect(chunks).Empty() }); i >= 0 {
		served := n.asks[i].at.plus(heldS)
		n.tripS += (max(0, d.now.since(served)) - n.tripS) / 4
	}
	d.link.add(bytes, heldS)
	if n.pendingBytes > 0 {
		d.measureRate(n, bytes)
	}
	stray := chunks.Len()
	if w != nil {
		stray -= d.removeAsks(n, w, chunks).Len()
	}
	n.cancelledChunks -= stray
	n.receivedChunks += uint64(chunks.Len())
	n.heardAt = d.now
	n.deliveredAt = d.now
	n.unackedSince = cmp.Or(n.unackedSince, d.now)
	d.markDirty(n)
	return n.cancelledChunks >= 0 || n.isOrigin()
}

// receiptDue reports whether a source must be sent a Request only to acknowledge its chunks. Every Request does that,
// so one is needed for nothing else only if the source has more to send, and would soon stop for want of it.
func (d *downloader) receiptDue(n *neighbour) bool {
	return n.unackedSince != 0 && n.pendingBytes > 0 && d.now.since(n.unackedSince) >= receiptDelayS
}

// penalize rests a source that has refused, stayed silent, or sent what could not be checked.
func (d *downloader) penalize(n *neighbour) {
	n.penalizedAt = d.now
	if d.now >= n.backoffUntil {
		n.backoffUntil = d.now.plus(math.Ldexp(firstBackoffS, 2*min(n.penalties, maxPenalties-1)))
		n.penalties = min(n.penalties+1, maxPenalties)
	}
}

// inBackoff reports whether a source is not to be asked for a want just now. Even as a last resort it is left
// alone for a moment, or one that refuses at once would be asked again before any other had a chance.
func (d *downloader) inBackoff(n *neighbour, w *want) bool {
	return d.now < n.backoffUntil && (!w.lastResort || d.now.since(n.penalizedAt) < d.StalledS)
}

// refused takes a source's word that some chunks will not come.
func (d *downloader) refused(n *neighbour, w *want, r *wire.Refuse) {
	if n.isOrigin() && r.Busy {
		d.measureRate(n, w.chunkBytes/2) // the wait tells against it, though nothing came
	}
	if d.removeAsks(n, w, r.Chunks).Empty() {
		return
	}
	d.markDirty(n)
	d.wants.queue(w)
	if n.isOrigin() && r.Busy {
		w.search.sentBySeed = r.Sent
		w.search.referredAt = d.now
		return
	}
	if v := n.view(w.model); v != nil && !r.Busy {
		v.lose(w.ref.Index)
	}
	if n.receivedChunks == 0 {
		n.penalties = max(n.penalties, 2) // one that has delivered before may only have had stale news
		// The rate so far was only what the source had advertised.
		n.measuredBytes = 0
		n.measuredS = 0
	}
	d.penalize(n)
	d.replanSoon(w)
}

// forget takes back what a neighbour that has gone was asked for.
func (d *downloader) forget(n *neighbour) {
	for len(n.asks) > 0 {
		w := n.asks[0].want
		d.removeAsks(n, w, w.all)
		w.retried = true
		d.replanSoon(w)
	}
}
