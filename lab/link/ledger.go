//go:build linux

package link

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// Counts are the bytes that one node's link has delivered since the clock
// started, across restarts. Weights are counted at the run's scale.
type Counts struct {
	// WeightsSent counts the weights that the node uploaded itself, and not those that it relayed.
	WeightsSent int64
	// WeightsSentToChatters is the part of WeightsSent that chatters received.
	WeightsSentToChatters int64
	// DistinctSent is the part of a seed's WeightsSent that no seed had sent before.
	DistinctSent    int64
	WeightsReceived int64
	// Relayed counts the weights that the node relayed between two other nodes.
	Relayed int64
	// ControlSent counts all the bytes other than weights that the node sent or relayed.
	ControlSent int64
}

// Queues says what the two queues of one node's link have done since the clock started.
type Queues struct {
	// AddedDelays are samples, at even intervals while the link was in use, of
	// the time that a small packet would wait in both.
	AddedDelays []time.Duration

	// Packets and Overflowed count the packets that came to a queue, and those that were dropped because it was full.
	Packets, Overflowed int64

	// UpBacklog and DownBacklog are how long a packet would wait in each queue now.
	UpBacklog, DownBacklog time.Duration
}

// Delivery is some weights of one slice that have arrived. They are counted at the run's scale.
type Delivery struct {
	From, To int
	Ref      manifest.Ref
	Bytes    int64
	// FreshBytes is the part of Bytes that had never arrived there before. It is counted only for a chatter.
	FreshBytes int64
}

// ledger counts what arrives.
type ledger struct {
	// roles holds each node's role, indexed by node.
	roles []scenario.Role
	// counts holds the bytes that each node's link has carried, indexed by node.
	counts []Counts
	// sent holds the distinct chunks that each node has sent, indexed by node.
	sent []tallies
	// seeded holds the distinct chunks that any seed has sent.
	seeded tallies
	// received holds the distinct chunks that each chatter has received, indexed by node.
	received []tallies
	// deliveries lists the weights that have arrived and that Net.TakeDeliveries has not returned yet.
	deliveries []Delivery
}

// tallies holds the distinct chunks that were sent of each slice.
type tallies map[manifest.Ref]tally

type tally struct {
	chunks manifest.ChunkSet
	bytes  int64
}

// add notes some chunks, and returns how many of their bytes are new.
func (ts tallies) add(s size) (fresh int64) {
	t := ts[s.ref]
	chunks := manifest.ChunkRange(int(s.first), int(s.count))
	fresh = int64(s.weights) * int64(chunks.Minus(t.chunks).Len()) / int64(s.count)
	if fresh > 0 {
		ts[s.ref] = tally{t.chunks.Union(chunks), t.bytes + fresh}
	}
	return fresh
}

func newLedger(nodes []plan.Node) ledger {
	l := ledger{counts: make([]Counts, len(nodes)), seeded: make(tallies)}
	for _, n := range nodes {
		l.roles = append(l.roles, n.Role)
		l.sent = append(l.sent, make(tallies))
		l.received = append(l.received, make(tallies))
	}
	return l
}

func (l *ledger) add(r route, s size) {
	weights := int64(s.weights)
	control := int64(s.control)
	from := &l.counts[r.from.id]
	from.WeightsSent += weights
	from.ControlSent += control
	l.counts[r.to.id].WeightsReceived += weights
	if l.roles[r.to.id] == scenario.Chatter {
		from.WeightsSentToChatters += weights
	}
	if r.relayed() {
		relay := &l.counts[r.via.id]
		relay.Relayed += weights
		relay.ControlSent += control
	}
	if s.count > 0 {
		l.sent[r.from.id].add(s)
		d := Delivery{From: int(r.from.id), To: int(r.to.id), Ref: s.ref, Bytes: weights}
		if l.roles[r.to.id] == scenario.Chatter {
			d.FreshBytes = l.received[r.to.id].add(s)
		}
		l.deliveries = append(l.deliveries, d)
		if l.roles[r.from.id] == scenario.Seed {
			from.DistinctSent += l.seeded.add(s)
		}
	}
}
