package governor

import (
	"slices"
	"time"
)

// The uplink is one queue of connections. Those at its head send at their own limits, and the ones behind get only what is left.
// Connections that have the same place share what reaches them.

// stalledAfter is how long after it was due a writer that has not come back counts as held up by its connection.
const stalledAfter = 4 * Beat

// A turn is a connection's place in the uplink's queue.
type turn struct {
	place float64
	// dueAt is when the writer is next expected to send, or to ask again.
	dueAt time.Duration
}

// Order gives a connection's writes a place in the uplink's queue. The lowest is sent first. One that has no place yields to none.
func (g *Governor) Order(now time.Duration, p *Peer, place float64) {
	p.turn = turn{place: place, dueAt: now}
	g.writers = slices.DeleteFunc(g.writers, func(w *Peer) bool { return w == p || now-w.turn.dueAt > restAfter })
	g.writers = append(g.writers, p)
}

func (p *Peer) isWriting(now time.Duration) bool { return now-p.turn.dueAt < stalledAfter }

// Takes returns the bytes a second that a connection could carry if the uplink were no limit. If its writer is held up,
// that is only what it has lately carried, whatever the peer allows. It is never zero.
func (p *Peer) Takes(now time.Duration) float64 {
	if !p.isWriting(now) {
		return clamp(p.out.rate, 1, p.limit())
	}
	return p.limit()
}

// mustYield reports whether the writers ahead of a connection leave less of the uplink than it could use.
func (g *Governor) mustYield(now time.Duration, p *Peer) bool {
	ahead := 0.0
	for _, w := range g.writers {
		if w.turn.place < p.turn.place && w.isWriting(now) {
			ahead += w.limit()
		}
	}
	return ahead > 0 && ahead+p.limit() > g.upRate()
}
