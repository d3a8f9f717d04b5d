//go:build linux

package link

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/lab/plan"
	"github.com/kestrel-commons/kestrel/internal/lab/scenario"
	"github.com/kestrel-commons/kestrel/internal/manifest"
)

// Counts are the bytes that one node's link has delivered since the clock
// started, over all its lives. Weights are counted at the run's scale.
type Counts struct {
	WeightsSent           int64 // as a source
	WeightsSentToChatters int64 // the part of WeightsSent that chatters received
	DistinctSent          int64 // for a seed, the part that no seed had sent before
	WeightsReceived       int64
	Relayed               int64 // weights that passed through its circuits
	ControlSent           int64 // all bytes but weights
	ControlReceived       int64
}

// Traffic is what all nodes of one role have delivered to all of another since
// the clock started. Weights are counted at the run's scale.
type Traffic struct {
	From, To         scenario.Role
	Weights, Control int64
}

// ledger counts what arrives.
type ledger struct {
	roles   []scenario.Role
	roleOf  []int     // by node, an index into roles
	counts  []Counts  // by node
	traffic []Traffic // by the sender's role, then the receiver's
	sent    []tallies // by node
	seeded  tallies   // of all seeds together
}

// tallies holds the distinct chunks that were sent of each slice.
type tallies map[manifest.Ref]tally

type tally struct {
	chunks manifest.ChunkSet
	bytes  int64
}

// add notes some chunks, and returns how many of their bytes are new.
func (ts tallies) add(s size) (fresh int64) {
	t, chunks := ts[s.ref], manifest.ChunkRange(int(s.first), int(s.count))
	fresh = int64(s.weights) * int64(chunks.Minus(t.chunks).Len()) / int64(s.count)
	if fresh > 0 {
		ts[s.ref] = tally{t.chunks.Union(chunks), t.bytes + fresh}
	}
	return fresh
}

func newLedger(nodes []plan.Node) ledger {
	l := ledger{
		roles:  []scenario.Role{scenario.Seed, scenario.Tracker, scenario.Donor, scenario.Chatter},
		counts: make([]Counts, len(nodes)),
		seeded: make(tallies),
	}
	for _, n := range nodes {
		l.roleOf = append(l.roleOf, slices.Index(l.roles, n.Role))
		l.sent = append(l.sent, make(tallies))
	}
	for _, from := range l.roles {
		for _, to := range l.roles {
			l.traffic = append(l.traffic, Traffic{From: from, To: to})
		}
	}
	return l
}

func (l *ledger) add(r route, s size) {
	weights, control := int64(s.weights), int64(s.control)
	traffic := &l.traffic[l.roleOf[r.from.id]*len(l.roles)+l.roleOf[r.to.id]]
	traffic.Weights += weights
	traffic.Control += control

	from, to := &l.counts[r.from.id], &l.counts[r.to.id]
	from.WeightsSent += weights
	from.ControlSent += control
	to.WeightsReceived += weights
	to.ControlReceived += control
	if traffic.To == scenario.Chatter {
		from.WeightsSentToChatters += weights
	}
	if r.relayed() {
		relay := &l.counts[r.via.id]
		relay.Relayed += weights
		relay.ControlSent += control
		relay.ControlReceived += control
	}
	if s.count > 0 {
		l.sent[r.from.id].add(s)
		if traffic.From == scenario.Seed {
			from.DistinctSent += l.seeded.add(s)
		}
	}
}
