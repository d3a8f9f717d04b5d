package sim

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// A node with a misbehaviour runs an honest scheduler, and its messages are tampered with as in package liar.

const (
	// corruptShare is the share of its chunks that a corrupt node corrupts.
	corruptShare = 0.1

	// What a node that exaggerates claims: that its chat has waited a minute longer than it
	// has, and that it has an idle gigabit link.
	claimedWaitMs    = 60_000
	claimedBytesPerS = 1e9 / 8
)

// tamperer changes a node's messages as its misbehaviour says.
type tamperer struct{ node *node }

// corrupted draws whether a run of the given number of chunks, received on s, fails verification.
func (t *tamperer) corrupted(s *socket, chunks int) bool {
	return s.far.owner.Misbehaviour == scenario.Corrupt && t.node.rng.Float64() > math.Pow(1-corruptShare, float64(chunks))
}

// intercept sees a message before the scheduler does, and may answer or change it.
func (t *tamperer) intercept(s *socket, m wire.Message) {
	n := t.node
	if n.Misbehaviour == scenario.Honest || n.Misbehaviour == scenario.Corrupt {
		return
	}
	switch m := m.(type) {
	case *wire.Request:
		for _, a := range m.Asks {
			if n.Misbehaviour != scenario.Stall {
				n.send(s, &wire.Refuse{Ref: a.Ref, Chunks: a.Chunks, Busy: n.Misbehaviour == scenario.Leech})
			}
		}
		m.Asks = nil
		m.Cancels = nil
	case *wire.Follow:
		if n.Misbehaviour == scenario.Boast && !m.Stop {
			n.send(s, &wire.Have{Model: m.Model, Whole: n.w.models[m.Model].all})
		}
	}
}

// falsify returns what the node sends in place of m.
func (t *tamperer) falsify(m wire.Message) wire.Message {
	if !t.node.Exaggerates {
		return m
	}
	switch m := m.(type) {
	case *wire.Greeting:
		m.UpBytesPerS = claimedBytesPerS
		m.Load = 0
	case *wire.Request:
		m.UrgencyMs += claimedWaitMs
		m.UpBytesPerS = claimedBytesPerS
	case *wire.Have:
		m.UpBytesPerS = claimedBytesPerS
		m.Load = 0
	case *wire.Follow:
		m.UrgencyMs += claimedWaitMs
	case *wire.Wish:
		wish := *m
		wish.UrgencyMs += claimedWaitMs
		return &wish
	}
	return m
}

// falsifyReport changes what the node is about to tell a tracker.
func (t *tamperer) falsifyReport(r *wire.Report, fresh []*model) {
	if t.node.Exaggerates {
		r.UpBytesPerS = claimedBytesPerS
		r.Load = 0
	}
	if t.node.Misbehaviour != scenario.Boast {
		return
	}
	for i := range r.News {
		r.News[i].Dropped = nil
	}
	for _, m := range fresh {
		newsOf(r, m.id).Held = m.all
	}
}
