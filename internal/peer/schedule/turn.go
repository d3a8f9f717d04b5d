package schedule

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Cause is what a waiting chat is waiting for.
type Cause uint8

// The causes.
const (
	CauseLookup Cause = iota // a tracker's answer
	CauseDial                // a connection to a holder
	CauseSeed                // the seed, the only holder
	CauseQueue               // its turn at the sources, or its own downlink
	CauseTail                // the last chunks, all of which are asked for
	CauseRetry               // another source, after one failed or none was found
	Causes                   // the number of causes
)

func (c Cause) String() string {
	return [...]string{"lookup", "dial", "seed", "queue", "tail", "retry"}[c]
}

// Wait totals the time that chats spent waiting for one cause, and the wanted
// bytes that arrived meanwhile. Time beyond what those bytes cost is the swarm's.
type Wait struct {
	Time  time.Duration
	Bytes int64
}

const (
	// A downlink is seldom seen at full speed in a crowd. Until it has been full
	// (over provenLoad) for provenS, it is taken to be up to optimism faster than measured.
	optimism   = 0.25
	provenS    = 8.0
	provenLoad = 0.93
	// shortBonusS is the extra urgency of a chat that lacks little: serving
	// it first delays the others by little.
	shortBonusS = 5.0
	// spareBonusS is the extra urgency of a node with uplink to spare, which
	// will pass on what it is given. One that fetches for others adds
	// that of the chats it serves.
	spareBonusS = 10.0
)

// turn keeps account of how long the swarm has kept the current chat waiting.
type turn struct {
	waitedS  float64
	waited   instant // when it last did
	fullS    float64 // for which the downlink has run at its capacity
	chunks   int
	capacity float64 // the most that the downlink has shown

	cause Cause
	waits [Causes]Wait // since the node started
}

// BeginTurn reports that a chat has started on a reply.
func (s *Scheduler) BeginTurn() { s.turn = turn{waits: s.turn.waits} }

func (t *turn) pass(seconds float64, waiting bool) {
	if waiting {
		t.waitedS += seconds
		t.waits[t.cause].Time += time.Duration(seconds * float64(time.Second))
	}
}

func (t *turn) got(chunks, chunkBytes int, waiting bool) {
	if t.chunks += chunks; waiting {
		t.waits[t.cause].Bytes += int64(chunks * chunkBytes)
	}
}

// urgencyS returns what this node claims of its sources.
func (s *Scheduler) urgencyS() (urgencyS float64) {
	staking := len(s.wants.order) > 0 && s.wants.order[0].staked()
	if s.hasSpareUplink() || (staking && s.frontMoves(s.wants.order[0].model.stake)) {
		urgencyS = spareBonusS
		if staking || s.role == wire.Donor {
			urgencyS += s.servedS
		}
	}
	if s.wants.awaited > 0 && !s.plan.bulk {
		urgencyS += shortBonusS
	}
	return urgencyS + s.latenessS()
}

// latenessS returns a chat's wait so far beyond what the downlink has cost.
func (s *Scheduler) latenessS() float64 {
	s.turn.capacity = max(s.turn.capacity, s.down.peak, 1)
	if s.wants.awaited == 0 {
		return 0
	}
	capacity := s.turn.capacity * (1 + optimism*max(0, 1-s.turn.fullS/provenS))
	return max(0, s.turn.waitedS-float64(s.turn.chunks)/capacity)
}

// cause judges by the most urgent want.
func (s *Scheduler) cause() Cause {
	w := s.wants.order[0]
	switch h := &w.search; {
	case h.supply == 0 && h.useSeed:
		return CauseSeed
	case h.supply == 0 && h.lookups == 0:
		return CauseLookup
	case h.supply == 0 && len(s.dialling) > 0:
		return CauseDial
	case h.supply == 0 || (w.retried && s.wants.awaited == 1):
		return CauseRetry
	case s.wants.awaited == 1 && w.unasked().Empty():
		return CauseTail
	default:
		return CauseQueue
	}
}

// Stats describes a Scheduler's work.
type Stats struct {
	Neighbours    int
	Sources       int // neighbours with standing asks
	AwaitedSlices int // by chats
	AwaitedBytes  int64
	DownBytesPerS int64
	UpBytesPerS   int64
	// The capacities are as measured so far.
	DownCapacityBytesPerS int64
	UpCapacityBytesPerS   int64
	Waits                 [Causes]Wait
}

// Stats returns the current figures.
func (s *Scheduler) Stats() Stats {
	stats := Stats{
		Neighbours:            len(s.neighbours),
		AwaitedSlices:         s.wants.awaited,
		DownBytesPerS:         int64(s.down.rate(s.now) * float64(s.chunkBytes)),
		UpBytesPerS:           int64(s.up.rate(s.now) * float64(s.chunkBytes)),
		DownCapacityBytesPerS: int64(s.down.peak * float64(s.chunkBytes)),
		UpCapacityBytesPerS:   int64(s.up.peak * float64(s.chunkBytes)),
		Waits:                 s.turn.waits,
	}
	for _, n := range s.neighbours {
		stats.Sources += min(n.pipeline, 1)
	}
	for _, w := range s.wants.order {
		if slice := s.Facts.Slice(w.ref); w.class == wire.ClassDemand {
			stats.AwaitedBytes += int64(min(w.missing().Len()*slice.ChunkBytes, slice.Bytes))
		}
	}
	return stats
}
