package schedule

import (
	"cmp"
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// firstBackoffS is how long a source is not asked after it first fails this node.
	firstBackoffS = 0.2
	// maxPenalties bounds how many failures in a row are counted against a source.
	maxPenalties = 5
	// deadAfterS is how long overdue the answer to a ping must be for a source to seem dead.
	deadAfterS = 1.0
	// priorS is the weight that a source's expected rate has in the measurement of its real rate. Measuring starts as if the
	// expected rate had been seen for this many seconds.
	priorS = 0.05
	// burstRTTS is the round trip below which a source's burst arrives all at once. A longer path is paced.
	burstRTTS = 0.005
	// An acknowledgement of chunks may wait for a new request to carry it, up to receiptShare of the limits at which the uploader
	// stops sending (unackedS and maxUnacked). That leaves time for a tick and a slow round trip.
	receiptShare = 0.25
)

// source is the state that this node keeps about downloading from one neighbour.
type source struct {
	// asks lists the unanswered asks, in the order in which the source will serve them.
	asks []ask
	// pendingBytes is the total size of the unanswered asks.
	pendingBytes float64
	// askedChunks and receivedChunks count all the chunks that were ever asked of the source, and received from it.
	askedChunks, receivedChunks uint64
	// cancelledChunks counts the chunks whose asks were cancelled, and which may still arrive.
	cancelledChunks int
	// request gathers the asks and cancels that have not been sent yet.
	request wire.Request
	// requestedAt is when the source was last sent a Request.
	requestedAt instant
	// unackedSince is when the oldest chunk arrived that no Request has acknowledged yet, or zero if there is none.
	unackedSince instant
	// ackedChunks is how many of the received chunks the last Request acknowledged.
	ackedChunks uint64
	// dirty means that the source is on the downloader's list of sources that may have room for more requests (downloader.dirty).
	dirty bool

	// measuredBytes divided by measuredS is the source's measured rate. Only time in which it owed chunks is counted.
	measuredBytes, measuredS float64
	// moment measures the rate of the source's chunks over momentS.
	moment rateMeter
	// owedSince is the earliest time at which the source's next chunk could have arrived.
	owedSince instant
	// deliveredAt is when the source's last chunk arrived.
	deliveredAt instant
	// partBytes is how much has come of a chunk that is slow to arrive, and arrivingAt is when the last of that did.
	partBytes  float64
	arrivingAt instant
	// gotBytes is like partBytes, but includes what waits behind lost packets.
	gotBytes float64
	// lostAskAt is when an ask was last taken away from the source because it was silent.
	lostAskAt instant
	// yieldedS is the recent average of how long asks have waited at the source while it served other peers.
	yieldedS float64
	// tripS is the average time from an ask to its chunks, without the time that the ask spent queued at the source.
	tripS float64

	// penalties counts the source's failures since its last good chunk.
	penalties int
	// penalizedAt is when the source last failed.
	penalizedAt instant
	// backoffUntil is the time before which the source is asked only as a last resort.
	backoffUntil instant
	// lacks has the models that a seed has refused. It is nil until there is one.
	lacks map[*model]lack

	// supply is the rate that the last plan expected of the source. It falls while the source is silent.
	supply float64
	// supplies means that the source had part of an awaited slice at the last plan.
	supplies bool
	// nextS is how soon the source could have delivered one more chunk, as of the last plan.
	nextS float64
}

// advertisedRate returns the rate to expect of a peer that advertises an uplink and a load: most of an idle uplink, and a third of a busy one.
func (d *downloader) advertisedRate(uplink, load float64) float64 {
	if uplink == 0 {
		return min(d.typicalRate(), d.link.capacity())
	}
	return min(max(uplink*(0.8-0.5*load), d.chunkBytes/64), d.link.capacity())
}

// promisedRate returns the rate to expect of a source that has not been measured.
func (d *downloader) promisedRate(n *neighbour) float64 {
	promised := d.advertisedRate(n.uplink, n.load)
	if n.isOrigin() && n.uplink == 0 {
		promised = d.link.capacity()
	}
	if n.onLAN {
		promised = max(n.uplink, d.UnmeasuredGain*d.link.rateToBeat())
	}
	return promised / distrust(n.penalties)
}

// distrust returns how many times as slow a source is expected to be after some failures in a row, and how many times as long it is avoided.
func distrust(penalties int) float64 { return math.Ldexp(1, 2*penalties) }

// rate returns how fast a source is expected to deliver. That is its measured rate while it is in use.
// The longer it has been idle, the more its promised rate counts instead.
func (d *downloader) rate(n *neighbour) float64 {
	promised := d.promisedRate(n)
	if n.measuredS == 0 {
		return promised
	}
	trust := 1.0
	if n.pendingBytes == 0 {
		age := max(0, d.now.since(n.owedSince)) / (8 * d.RateSpanS)
		trust = 1 / (1 + age + age*age)
	}
	rate := trust*n.measuredBytes/n.measuredS + (1-trust)*promised
	// The measurement may have begun from the typical rate, before the peer found out that its uplink is slower.
	if isSlow := n.uplink > 0 && n.uplink < d.typicalRate(); isSlow && !n.onLAN && !n.isOrigin() {
		return min(rate, n.uplink)
	}
	return rate
}

// silenceS returns how long a source has owed a chunk, or the answer to a ping, without sending it.
// The ping keeps a dead source silent after its asks have been moved elsewhere.
func (d *downloader) silenceS(n *neighbour) float64 {
	return max(n.owingS(d.now), d.unansweredS(n))
}

// unansweredS returns how long overdue a peer's answer to a ping is, if the peer has sent nothing else meanwhile.
func (d *downloader) unansweredS(n *neighbour) float64 {
	if n.pingedAt <= n.heardAt || n.kind == webSource {
		return 0
	}
	return max(0, d.now.since(n.pingedAt)-n.rttS-d.cpu.graceS())
}

// seemsDead reports whether a peer has left a ping unanswered for so long that nothing should be expected of it.
// The answer may be queued behind one of the peer's chunks, or in this node's own downlink if that is full.
func (d *downloader) seemsDead(n *neighbour) bool {
	if n.pingedAt <= n.heardAt || d.link.full() {
		return false
	}
	return d.unansweredS(n) > deadAfterS+d.chunkBytes/d.rate(n)
}

// owingS returns how long a source has owed a chunk without sending one.
func (n *neighbour) owingS(now instant) float64 {
	if n.pendingBytes == 0 {
		return 0
	}
	return max(0, now.since(n.owedSince))
}

// keepsAsksWaiting reports whether a source has lately served other peers first for long enough to make this node's chunks late.
func (n *neighbour) keepsAsksWaiting() bool { return n.yieldedS > slackS }

// ahead returns how many bytes a source must send before it gets to a new ask of the given class.
func (n *neighbour) ahead(class wire.Class) (bytes float64) {
	for _, a := range n.asks {
		if a.class <= class {
			bytes += a.want.bytes(a.chunks)
		}
	}
	return bytes
}

// measureDelivery updates a source's measured rate with bytes that took all the time since its last delivery. That is meant to be the
// rate that it would reach with the downlink to itself. So if it has had its whole share of the downlink, it is taken at its word.
func (d *downloader) measureDelivery(n *neighbour, bytes float64) {
	takenS := n.owingS(d.now)
	if isFirst := n.owedSince > n.deliveredAt; isFirst {
		// A lost packet puts all of a run of batches off by one round trip. A source that is asked for little would seem slow by that, and be asked for less.
		takenS = min(takenS, max(takenS-n.rttS, bytes/d.advertisedRate(n.uplink, 0)))
	}
	if bytes >= takenS*d.link.equalShare() {
		takenS = min(takenS, bytes/d.advertisedRate(n.uplink, 0))
	}
	d.measureRate(n, bytes, takenS)
}

// measureSilence counts the time since a source's last delivery as half a chunk, which lowers its measured rate, but not to zero.
func (d *downloader) measureSilence(n *neighbour, w *want) {
	d.measureRate(n, w.chunkBytes/2, n.owingS(d.now))
}

func (d *downloader) measureRate(n *neighbour, bytes, takenS float64) {
	keep := math.Exp(-n.owingS(d.now) / d.RateSpanS)
	n.measuredBytes = n.measuredBytes*keep + bytes
	n.measuredS = n.measuredS*keep + takenS
	n.owedSince = d.now
	switch {
	case n.kind == webSource:
	case n.isOrigin() && n.uplink == 0: // What one chat gets of a seed may be all that its own downlink takes.
	case n.measuredS > d.RateSpanS/4: // The peer may have advertised its uplink before measuring it.
		n.uplink = max(n.uplink, n.measuredBytes/n.measuredS)
	case n.uplink > 0 && !n.onLAN && n.rttS < burstRTTS: // A capped source begins with a burst, which it cannot keep up.
		n.measuredBytes = min(n.measuredBytes, n.uplink*n.measuredS)
	}
}

// markDirty notes that a source may have room for more asks, or a Request waiting to be sent.
func (d *downloader) markDirty(n *neighbour) {
	if !n.dirty {
		n.dirty = true
		d.dirty = append(d.dirty, n)
	}
}

// delivered records chunks from a source, and updates its rate and round trip. If the slice is no longer wanted, w is nil.
// It returns false if a volunteer has sent more chunks than its asks, standing or cancelled, can account for.
func (d *downloader) delivered(n *neighbour, w *want, chunks manifest.ChunkSet, bytes, heldS float64) bool {
	if i := slices.IndexFunc(n.asks, func(a ask) bool { return a.want == w && !a.chunks.Intersect(chunks).Empty() }); i >= 0 {
		served := n.asks[i].at.plus(heldS)
		waitedBehindOthersS := max(0, served.since(max(n.asks[i].at, n.deliveredAt)))
		n.yieldedS = smooth(n.yieldedS, waitedBehindOthersS)
		n.tripS = smooth(n.tripS, max(0, d.now.since(served)))
		d.takeBackSkipped(n, n.asks[i])
	}
	if n.onLAN {
		d.link.recent.add(d.now, bytes) // These bytes count as traffic, but say nothing of the downlink's capacity.
	} else {
		d.link.add(bytes, heldS)
	}
	d.slow.arrived(n, bytes)
	n.moment.add(d.now, bytes)
	if n.pendingBytes > 0 {
		d.measureDelivery(n, bytes)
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

// takeBackSkipped cancels a source's first awaited ask, and puts the source in backoff, if it has answered a much later ask of a
// less urgent class. No honest source does that, and the chunks that it keeps sending would hide its silence from the hedger.
func (d *downloader) takeBackSkipped(n *neighbour, answered ask) {
	first := n.asks[0]
	awaitedSince := max(first.at, first.want.beganAt)
	skipped := first.want.awaited() && !answered.want.awaited()
	if skipped && answered.at.since(awaitedSince) > d.StalledS {
		d.cancelAt(n, first.want, first.want.all)
		n.penalizeSeverely(d.now)
		d.replanSoon(first.want)
	}
}

// smooth returns a moving average after one more sample.
func smooth(average, sample float64) float64 { return average + (sample-average)/4 }

// receiptDue reports whether a source must be sent a Request only to acknowledge its chunks. Every Request acknowledges them,
// so an empty one is needed only if the source has more to send, and would soon stop for lack of an acknowledgement.
func (n *neighbour) receiptDue(now instant) bool {
	waitedLong := n.unackedSince != 0 && now.since(n.unackedSince) >= receiptShare*unackedS
	piledUp := n.receivedChunks-n.ackedChunks >= receiptShare*maxUnacked
	return (waitedLong || piledUp) && n.pendingBytes > 0
}

// penalize puts a source in exponential backoff, because it refused an ask, stayed silent, or sent chunks that could not be verified.
func (n *neighbour) penalize(now instant) {
	n.penalizedAt = now
	if now >= n.backoffUntil {
		n.backoffUntil = now.plus(firstBackoffS * distrust(min(n.penalties, maxPenalties-1)))
		n.penalties = min(n.penalties+1, maxPenalties)
	}
}

// penalizeSeverely puts a source in a backoff of some seconds, even for its first failure.
func (n *neighbour) penalizeSeverely(now instant) {
	n.penalties = max(n.penalties, 2)
	n.penalize(now)
}

// inBackoff reports whether a source must not be asked for a want just now. Even a last resort waits StalledS after
// the source's latest failure. Otherwise a source that refuses at once would be asked again before any other had a chance.
func (d *downloader) inBackoff(n *neighbour, w *want) bool {
	holdsBack := func(until, failedAt instant) bool {
		return d.now < until && (!w.lastResort || d.now.since(failedAt) < d.StalledS)
	}
	if n.lacks != nil && holdsBack(n.lacks[w.model].backoffUntil, n.lacks[w.model].refusedAt) {
		return true
	}
	return holdsBack(n.backoffUntil, n.penalizedAt)
}

// refused handles a source's answer that some chunks will not come. A busy origin is only slowed down, and any other source is penalized.
func (d *downloader) refused(n *neighbour, w *want, r *wire.Refuse) {
	if n.isOrigin() && r.Busy {
		n.busyAt = d.now
		d.measureSilence(n, w)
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
		// Donors delete most copies of a replaced version, and do not say so. Each may still have the last copy of another slice.
		if d.Facts.IsReplaced(w.model.id) && v.excuse(w.ref.Index) {
			d.removeAsks(n, w, w.all) // It will refuse the other chunks too.
			d.replanSoon(w)
			return
		}
	}
	if n.kind == seedSource {
		n.noteLack(d.now, w.model)
	} else if n.receivedChunks == 0 {
		// The source has never delivered, so the rate that was expected of it was only what it had advertised.
		n.measuredBytes = 0
		n.measuredS = 0
		n.penalizeSeverely(d.now)
	} else {
		// The source has delivered before, so this node's idea of what it has may only have been out of date when it refused.
		n.penalize(d.now)
	}
	d.replanSoon(w)
}

// forget removes all asks from a neighbour that has disconnected, so that other sources can be given them.
func (d *downloader) forget(n *neighbour) {
	for len(n.asks) > 0 {
		w := n.asks[0].want
		d.removeAsks(n, w, w.all)
		w.retried = true
		d.replanSoon(w)
	}
}
