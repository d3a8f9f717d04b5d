package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A chat's wait ends with its last chunk. It costs only one round trip more than the downlink's own time if no source finishes
// after the downlink could have. So the end of a wait is planned by time, from a forecast of when each source will finish. Dealing
// (deal.go) and the endgame (endgame.go) both use that forecast. journal/endgame.md says what each of its terms is worth.

// pace measures how fast a source sends when this node's downlink does not hold it back. A source's plain rate cannot say that,
// since the sources that are sending share the downlink.
type pace struct {
	// bytes took the source takenS to send. Both have faded, as of the time at.
	bytes, takenS float64
	at            instant
}

// asOf returns the measurement as it has faded by a later time.
func (p pace) asOf(now instant, spanS float64) pace {
	keep := math.Exp(-now.since(p.at) / spanS)
	return pace{p.bytes * keep, p.takenS * keep, now}
}

// measurePace records that a source took some time over some bytes. If that was an equal share of the downlink or more, the
// downlink may have been the limit, and the source is taken at its word.
func (d *downloader) measurePace(n *neighbour, bytes, takenS float64) {
	if bytes >= takenS*d.link.equalShare() {
		takenS = min(takenS, bytes/d.advertisedRate(n.uplink, 0))
	}
	n.pace = n.pace.asOf(d.now, d.RateSpanS)
	n.pace.bytes += bytes
	n.pace.takenS += takenS
}

// paceOf returns the rate that a source is expected to reach if it has the downlink to itself.
func (d *downloader) paceOf(n *neighbour) float64 {
	promised := min(d.promisedRate(n), d.DealTrust*d.rate(n))
	measured := n.pace.asOf(d.now, d.RateSpanS)
	return (measured.bytes + promised*d.PromiseS) / (measured.takenS + d.PromiseS)
}

// lane forecasts when one source will deliver the chunks that a chat awaits. It is valid for one plan.
type lane struct {
	source *neighbour
	rate   float64
	// freeS is how soon the source will have delivered what it owes, or could begin to deliver if it owes nothing.
	freeS float64
	// crossedBytes is how much of the source's next batch has probably crossed the downlink already.
	crossedBytes float64
}

// nextS returns how soon the source could deliver some more bytes.
func (l *lane) nextS(bytes float64) float64 { return max(l.freeS, l.source.rttS) + bytes/l.rate }

// add records that the source is going to be asked for some more bytes.
func (l *lane) add(bytes float64) { l.freeS = l.nextS(bytes) }

// lanes returns a lane for each source that has or owes part of an awaited slice.
func (d *downloader) lanes() (lanes []lane) {
	for _, n := range d.neighbours {
		if owedBytes := n.ahead(wire.ClassDemand); owedBytes > 0 {
			lanes = append(lanes, d.busyLane(n, owedBytes))
		} else if n.supplies {
			lanes = append(lanes, d.idleLane(n))
		}
	}
	return lanes
}

// idleLane returns the lane of a source that owes no awaited chunk. It errs on the late side, the more so the slower and the busier
// the source is, because a source that is early gains nothing, and one that is late holds the chat up.
func (d *downloader) idleLane(n *neighbour) lane {
	l := lane{source: n, rate: d.paceOf(n)}
	l.freeS = n.rttS + d.silenceS(n) + d.LeadChunks*d.chunkBytes/l.rate + d.BusyWaitS*n.load
	if last := len(n.unacked) - 1; last >= 0 {
		l.freeS += max(0, d.UploadWaitS-d.now.since(n.unacked[last].at))
	}
	if d.isStillSilent(n) {
		l.freeS += d.HedgeS
	}
	return l
}

// busyLane returns the lane of a source that owes awaited chunks. A batch shows only once all of it has come, so silence is no bad
// sign until the batch is overdue even at an equal share of the downlink.
func (d *downloader) busyLane(n *neighbour, owedBytes float64) lane {
	l := lane{source: n, rate: d.paceOf(n)}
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

// plansByTime reports whether the end of a chat's wait can be forecast. It cannot be if this node's CPU or a very slow link delays every source.
func (d *downloader) plansByTime() bool {
	return d.wants.awaited > 0 && !d.cpu.overloaded() && !d.slow.limited()
}
