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

// A chat that has had no chunk at all for starvedS claims more and more, so that it is served long before it would give up.
const starvedS = 15.0

// turn keeps account of how long the swarm has kept the current chat waiting.
type turn struct {
	open     int     // turns in progress
	waitedS  float64 // in this one
	bytes    float64 // that it has fetched and needs
	earlierS float64 // how late the one before ended
	capacity float64 // the bytes a second that the downlink might carry
	leads    bool    // no other chat was known to have reached the layer that this one last waited in

	cause Cause
	waits [Causes]Wait // since the node started
}

func (t *turn) begin() { *t = turn{open: t.open + 1, earlierS: t.lateS(), waits: t.waits} }

func (t *turn) inProgress() bool { return t.open > 0 }

// lateS returns how far the chat is past its deadline, which is when its own downlink alone would have brought what it has.
func (t *turn) lateS() float64 { return max(0, t.waitedS-t.bytes/max(t.capacity, 1)) }

func (t *turn) wait(seconds float64) {
	t.waitedS += seconds
	t.waits[t.cause].Time += time.Duration(seconds * float64(time.Second))
}

// urgencyS returns what the chat claims of its sources. A later turn does not start at the back
// of the queue: it needs far less than a first one, so serving it sooner delays the others by little.
//
// The chat at the front of a model goes first too. Nobody can prefetch a layer until one chat has learnt what it needs. Chats that
// move together all wait on the same few holders, whereas those behind a leader draw on the holders of many layers at once.
func (d *downloader) urgencyS() float64 {
	t := &d.turn
	if !t.inProgress() {
		return 0
	}
	t.capacity = d.link.potential()
	urgencyS := t.lateS() + d.CarriedShare*t.earlierS
	if t.leads {
		urgencyS += d.LeaderS
	}
	if overS := d.now.since(d.progressAt[wire.ClassDemand]) - starvedS; overS > 0 && d.wants.awaited > 0 {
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
	case w.supply == 0 && d.mesh.dialsInProgress() > 0:
		return CauseDial
	case w.supply == 0 || (w.retried && d.wants.awaited == 1):
		return CauseRetry
	case d.wants.awaited == 1 && w.unasked().Empty():
		return CauseTail
	default:
		return CauseQueue
	}
}
