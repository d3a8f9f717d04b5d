package schedule

import (
	"math"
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

// A chat that has had no chunk at all for starvedS claims more and more, so that it is served long before it would give up.
const starvedS = 15.0

// turn keeps account of how long the swarm has kept the current chat waiting.
type turn struct {
	open     int     // turns in progress
	waitedS  float64 // in this one
	bytes    float64 // that it has fetched and needs
	earlier  float64 // the same for all earlier turns
	capacity float64 // the most that the downlink has shown in it

	cause Cause
	waits [Causes]Wait // since the node started
}

func (t *turn) begin() { *t = turn{open: t.open + 1, earlier: t.earlier + t.bytes, waits: t.waits} }

func (t *turn) inProgress() bool { return t.open > 0 }

func (t *turn) wait(seconds float64) {
	t.waitedS += seconds
	t.waits[t.cause].Time += time.Duration(seconds * float64(time.Second))
}

// urgencyS returns how far the chat is past its deadline, which is when its own downlink alone would have brought what it has.
// It claims more if the turn is short beside the earlier ones, since serving it first then delays the others by little.
func (d *downloader) urgencyS() float64 {
	t := &d.turn
	if !t.inProgress() {
		return 0
	}
	t.capacity = max(t.capacity, d.link.peak, 1)
	if d.M == 1 {
		t.capacity = d.TrueDown
	}
	capacity := t.capacity
	if d.M > 1 {
		capacity *= 1 + (d.M-1)*min(1, max(0, (0.85-d.link.sustained/capacity)/0.2))
	}
	urgencyS := max(0, t.waitedS-t.bytes/capacity) * min(d.ShortTurnBoost, (t.earlier+t.bytes+1)/(t.bytes+1))
	for _, m := range d.models {
		urgencyS += d.AC * float64(m.furthest) / float64(m.slices)
	}
	urgencyS -= min(0, d.AC)
	if d.N > 0 && math.Mod(float64(d.now)+d.offset*d.O, d.O) < d.N && urgencyS > 3 {
		urgencyS += 15
	}
	if overS := d.now.since(d.fed[wire.ClassDemand]) - starvedS; overS > 0 && d.wants.awaited > 0 {
		urgencyS += overS * overS
	}
	return urgencyS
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
