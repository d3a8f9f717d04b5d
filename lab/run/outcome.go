//go:build linux

package run

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/lab/fluid"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// conclude fills in the record as the run ends, before the nodes are told so.
func (s *swarm) conclude(ref *workload.Reference) {
	s.sample()
	rec := &s.record
	rec.RunS = s.clock.nowS()
	rec.Lag = s.fabric.Lag()

	needs := slices.Clone(ref.Needs)
	for _, h := range s.nodes {
		if h.Replacement && !h.arrived {
			needs[h.ID] = nil
		}
	}
	ideal := fluid.Ideal(s.plan, needs)
	best := fluid.Best(s.plan, needs)
	for _, h := range s.nodes {
		for i, need := range needs[h.ID] {
			t := s.turnOf(h, i, need)
			t.ReferenceSHA256 = ref.Replies[h.ID][i]
			t.IdealStallS = report.Seconds(ideal[h.ID][i])
			t.BestStallS = report.Seconds(best[h.ID][i])
			rec.Turns = append(rec.Turns, t)
			if i == 0 {
				s.noteFirstChat(h, t, need)
			}
		}
		if h.arrived {
			rec.SeedDistinctBytes += s.fabric.Counts(h.ID).DistinctSent
			n := report.Node{Node: h.Node, Bytes: s.bytes(h.ID)}
			q := s.fabric.Queues(h.ID)
			n.Queues = report.Queues{AddedDelays: q.AddedDelays, Packets: q.Packets, Overflowed: q.Overflowed}
			n.Relayed += s.passedOn(h, needs[h.ID])
			rec.Nodes = append(rec.Nodes, n)
		}
	}

	repairs, least := s.census.Repairs()
	rec.MinCopies = least
	for _, l := range s.losses {
		r := repairs[l.repair]
		rec.Deaths = append(rec.Deaths, report.Death{
			Node: l.node, How: l.how, AtS: r.AtS, Slices: r.Slices, RepairS: report.Seconds(r.TookS),
		})
	}
}

// inspect adds to the record what can be known only once the nodes have stopped.
func (s *swarm) inspect(ref *workload.Reference) error {
	var g errgroup.Group
	g.SetLimit(diskWorkers)
	for i := range s.record.Nodes {
		n := &s.record.Nodes[i]
		n.Cost = s.nodes[n.ID].cost
		g.Go(func() error {
			files, err := store.Survey(s.nodes[n.ID].storeDir())
			for _, f := range files {
				n.StoredBytes += int64(f.Slice.Bytes)
			}
			return err
		})
	}
	if err := g.Wait(); err != nil || !s.opaqueLinks() {
		return err
	}
	return s.estimateFromDisks(ref)
}

func (s *swarm) bytes(id int) report.Bytes {
	c := s.fabric.Counts(id)
	return report.Bytes{
		Sent: c.WeightsSent + c.Relayed, SentToChatters: c.WeightsSentToChatters,
		Received: c.WeightsReceived, Relayed: c.Relayed, Control: c.ControlSent,
	}
}

// passedOn counts the distinct weights that a volunteer sent of slices that it
// neither needs nor was assigned: it fetched those only for others, as a relay does.
func (s *swarm) passedOn(h *host, needs []plan.Need) (bytes int64) {
	own := map[manifest.Ref]bool{}
	switch h.Role {
	case scenario.Donor:
		own = s.fabric.Assigned(h.ID)
	case scenario.Chatter:
		m := s.manifestOf(h)
		for _, slice := range workload.Slices(m, slices.Concat(needs...)) {
			own[m.Ref(slice)] = true
		}
	default:
		return 0
	}
	for ref, sent := range s.fabric.DistinctSent(h.ID) {
		if !own[ref] {
			bytes += sent
		}
	}
	return bytes
}
