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

// laneOf returns a source's lane in a class. That of a source which owes nothing errs on the late side, the more so the slower
// and the busier the source is, because a source that is early gains nothing, and one that is late holds the chat up.
func (d *downloader) laneOf(n *neighbour, class wire.Class) lane {
	l := lane{source: n, rate: d.rate(n)}
	silenceS := d.silenceS(n)
	owedBytes := n.ahead(class)
	if owedBytes == 0 {
		l.freeS = n.rttS + silenceS + d.LeadChunks*d.chunkBytes/l.rate + d.BusyWaitS*n.load
		return l
	}
	// A batch shows only once all of it has come. So silence is no bad sign until the batch is overdue even at the source's share of
	// the downlink, and with a round trip for a lost packet.
	sharedRate := min(l.rate, d.link.equalShare())
	batchBytes := min(owedBytes, float64(d.batch(n))*d.chunkBytes)
	overdueS := max(0, silenceS-batchBytes/sharedRate-n.rttS)
	l.crossedBytes = min(silenceS*sharedRate, batchBytes)
	l.freeS = max(0, n.owedSince.since(d.now)) + d.OverdueGain*overdueS + (owedBytes-l.crossedBytes)/l.rate
	return l
}
