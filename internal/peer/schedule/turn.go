package schedule

import (
	"math"
	"time"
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

// turn keeps account of how long the swarm has kept the current chat waiting.
type turn struct {
	open     int     // turns in progress
	waitedS  float64 // in this one
	bytes    float64 // that it has fetched and needs
	earlier  float64 // the same for all earlier turns
	capacity float64 // the most that the downlink has shown
	fullS    float64 // for which the downlink has run at that

	fed   instant
	cause Cause
	waits [Causes]Wait // since the node started
}

func (t *turn) begin() {
	*t = turn{open: t.open + 1, earlier: t.earlier + t.bytes, waits: t.waits, fullS: t.fullS}
}

func (t *turn) wait(seconds float64) {
	t.waitedS += seconds
	t.waits[t.cause].Time += time.Duration(seconds * float64(time.Second))
}

// latenessS returns a chat's wait so far beyond what its bytes cost on its own downlink.
func (d *downloader) latenessS() float64 {
	t := &d.turn
	t.capacity = max(t.capacity, d.link.peak, 1)
	// A downlink is seldom seen at full speed in a crowd, so until it has been it is taken to be faster than measured.
	capacity := t.capacity * (1 + d.Optimism*math.Pow(max(0, 1-d.link.fullS/d.ProvenS), 2))
	if d.OracleDown {
		capacity = d.TrueDown
	}
	return max(0, t.waitedS-t.bytes/capacity)
}

// urgencyS returns what a chat claims of its sources: its lateness, and more if the turn is short
// beside the earlier ones, since serving it first then delays the others by little.
func (d *downloader) urgencyS() float64 {
	t := &d.turn
	if t.open == 0 {
		return 0
	}
	starvedS := 0.0
	if d.wants.awaited > 0 {
		starvedS = max(0, d.now.since(t.fed)-d.StarvedS)
	}
	return starvedS*starvedS + d.latenessS()*min(d.ShortTurnBoost, (t.earlier+t.bytes+1)/(t.bytes+1))
}

// cause judges by the most urgent want.
func (d *downloader) cause() Cause {
	switch w := d.wants.order[0]; {
	case w.supply == 0 && !w.asked.Empty():
		return CauseSeed
	case w.supply == 0 && w.search.lookups == 0:
		return CauseLookup
	case w.supply == 0 && len(d.mesh.dialling) > 0:
		return CauseDial
	case w.supply == 0 || (w.retried && d.wants.awaited == 1):
		return CauseRetry
	case d.wants.awaited == 1 && w.unasked().Empty():
		return CauseTail
	default:
		return CauseQueue
	}
}
