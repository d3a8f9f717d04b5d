package schedule

import "github.com/kestrel-commons/kestrel/internal/wire"

// A chat's wait ends with its last chunk. It costs only one round trip more than the downlink's own time if no source finishes after
// the downlink could have. So one forecast of when each source will finish decides both what it is asked for (download.go) and what
// is taken away from it (hedge.go). journal/one-forecast.md says what each of its terms is worth.

// lane forecasts when one source will deliver the chunks of a class, if the downlink does not hold it back.
type lane struct {
	source *neighbour
	rate   float64
	// freeS is how soon the source will have delivered what it owes, or could begin to deliver if it owes nothing.
	freeS float64
	// crossedBytes is how much of the source's next batch has probably crossed the downlink already.
	crossedBytes float64
}

// nextS returns how soon the source could deliver some more bytes.
func (l lane) nextS(bytes float64) float64 { return max(l.freeS, l.source.rttS) + bytes/l.rate }

// laneOf returns a source's lane in a class.
func (d *downloader) laneOf(n *neighbour, class wire.Class) lane {
	if owedBytes := n.ahead(class); owedBytes > 0 {
		return d.busyLane(n, owedBytes)
	}
	return d.idleLane(n)
}

// idleLane returns the lane of a source that owes nothing. It errs on the late side, the more so the slower and the busier
// the source is, because a source that is early gains nothing, and one that is late holds the chat up.
func (d *downloader) idleLane(n *neighbour) lane {
	l := lane{source: n, rate: d.rate(n)}
	l.freeS = n.rttS + d.silenceS(n) + d.LeadChunks*d.chunkBytes/l.rate + d.BusyWaitS*n.load
	if last := len(n.unacked) - 1; last >= 0 {
		l.freeS += max(0, d.UploadWaitS-d.now.since(n.unacked[last].at))
	}
	if d.isStillSilent(n) {
		l.freeS += d.HedgeS
	}
	return l
}

// busyLane returns the lane of a source that owes chunks. A batch shows only once all of it has come, so silence is no bad
// sign until the batch is overdue even at the source's share of the downlink.
func (d *downloader) busyLane(n *neighbour, owedBytes float64) lane {
	l := lane{source: n, rate: d.rate(n)}
	sharedRate := min(l.rate, d.link.equalShare())
	batchBytes := min(owedBytes, float64(d.batch(n))*d.chunkBytes)
	silenceS := d.silenceS(n)
	overdueS := max(0, silenceS-batchBytes/sharedRate)
	l.crossedBytes = silenceS * sharedRate
	if overdueS > 0 {
		l.crossedBytes = batchBytes / 2
	}
	l.freeS = max(0, n.owedSince.since(d.now)) + d.OverdueGain*overdueS + (owedBytes-l.crossedBytes)/l.rate
	return l
}
