package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// A source is given this much work beyond its round trip, in bulk and
	// otherwise. More rides out its jitter; less leaves less to take back.
	bulkAheadS = 0.25
	loneAheadS = 0.12
	// The round trip is as its chunks have found it, queues in the network included,
	// up to these. Otherwise no ask would wait at a source whose link is full, and
	// it would have no choice of whom to serve.
	bulkTripS = 1.0
	loneTripS = 0.25
	// loneBatchS is how long a batch may take when the last chunk's time counts.
	loneBatchS = 0.025
	// maxPipeline bounds the chunks asked of one source.
	maxPipeline = 1024

	// unknownRate is assumed of a source that has not measured its uplink.
	unknownRate = 24.0
	// paceSpanS is how far back a source's pace is measured.
	paceSpanS = 0.6
	// paceStaleS is how long it takes for a measured pace to lose its say.
	paceStaleS = 8.0
	// priorS is the measurement that an expectation counts as.
	priorS = 0.05
)

// source is a neighbour as one to download from.
type source struct {
	asks          []ask  // standing, oldest first
	pipeline      int    // chunks in asks
	ordered, read uint64 // chunks, ever
	received      uint64 // of those read, the ones that were verified
	request       wire.Request
	owedReceipt   bool

	// Its pace is paceChunks/paceS, counting only time when it had asks.
	paceChunks, paceS float64
	promised          float64 // the rate that its own word suggests
	owing             instant // when its next chunk could first have come
	delivered         instant // when its last chunk came

	tripS    float64 // from an ask to its chunks, less the time that the source held it
	letDowns int     // since its last chunk
	resting  instant // not to be asked until then
	barren   instant // when it last had nothing to offer

	nextS  float64 // by the last plan: how soon one more chunk would come
	supply float64 // by the last plan: its rate, allowing for silence
}

// rate returns how fast a source is expected to deliver.
func (s *Scheduler) rate(n *neighbour) float64 {
	if n.paceS == 0 {
		return n.promised
	}
	pace, idleS := n.paceChunks/n.paceS, s.since(n.owing)
	if n.pipeline > 0 || idleS < 1 {
		return pace
	}
	// Its load, and ours, will have changed. Drifting back to its own word
	// earns it another try, though a smaller one after each let-down.
	age := idleS / paceStaleS
	trust := 1 / (1 + age + age*age)
	return trust*pace + (1-trust)*n.promised/float64(int(1)<<(2*min(n.letDowns, 4)))
}

// promise turns a peer's word on its uplink into the rate to expect of it.
func (s *Scheduler) promise(upBytesPerS int64, load float64) float64 {
	if upBytesPerS == 0 || s.chunkBytes == 0 {
		return unknownRate
	}
	// A peer may lie, so nobody is expected to more than fill our downlink.
	return min(max(float64(upBytesPerS)/float64(s.chunkBytes)*(0.8-0.5*load), 1), s.down.capacity())
}

// uplinkOf returns a neighbour's uplink by its own word, or zero.
func (s *Scheduler) uplinkOf(n *neighbour) float64 {
	return float64(n.upBytesPerS) / float64(max(1, s.chunkBytes))
}

// downlinkOf returns a neighbour's downlink by its own word, or zero.
func (s *Scheduler) downlinkOf(n *neighbour) float64 {
	return float64(n.downBytesPerS) / float64(max(1, s.chunkBytes))
}

// silenceS returns for how long a source has owed us a chunk.
func (s *Scheduler) silenceS(n *neighbour) float64 {
	if n.pipeline == 0 {
		return 0
	}
	return max(0, s.since(n.owing))
}

// etaS returns how long a source should take to deliver that many chunks of
// its pipeline. One that has been silent is expected to stay so as long again.
func (s *Scheduler) etaS(n *neighbour, chunks int) float64 {
	rate := s.rate(n)
	eta := float64(chunks)/rate + s.silenceS(n)
	if chunks > n.pipeline {
		eta = max(eta, n.rttS+float64(chunks-n.pipeline)/rate)
	}
	return eta
}

// room returns how many more chunks a source may be asked for, in whole batches.
func (s *Scheduler) room(n *neighbour) int {
	batch, aheadS := s.batch(n), max(n.rttS, min(n.tripS, loneTripS))+loneAheadS
	if s.plan.bulk {
		aheadS = max(n.rttS, min(n.tripS, bulkTripS)) + bulkAheadS
	}
	room := int(min(s.rate(n)*aheadS, maxPipeline)) + batch - n.pipeline
	if room < batch || s.now < n.resting {
		return 0
	}
	return room - room%batch
}

// batch returns how many chunks to take from a source at once.
func (s *Scheduler) batch(n *neighbour) int {
	if s.plan.bulk {
		return batchFor(min(s.uplinkOf(n), s.down.capacity()))
	}
	return min(1+int(loneBatchS*min(s.rate(n), s.down.capacity())), mostBatch)
}

// wake starts the clock on a source that had no asks.
func (s *Scheduler) wake(n *neighbour) {
	n.paceChunks, n.paceS = s.rate(n)*priorS, priorS
	n.owing = s.after(n.rttS)
}

// pace folds the time since the last delivery, and what it brought, into a
// source's pace.
func (s *Scheduler) pace(n *neighbour, chunks float64) {
	elapsedS := max(0, s.since(n.owing))
	keep := math.Exp(-elapsedS / paceSpanS)
	n.paceChunks, n.paceS = n.paceChunks*keep+chunks, n.paceS*keep+elapsedS
	n.owing = s.now
}
