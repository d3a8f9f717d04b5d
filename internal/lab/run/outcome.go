package run

import (
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-commons/kestrel/internal/lab/fluid"
	"github.com/kestrel-commons/kestrel/internal/lab/member"
	"github.com/kestrel-commons/kestrel/internal/lab/plan"
	"github.com/kestrel-commons/kestrel/internal/lab/report"
	"github.com/kestrel-commons/kestrel/internal/lab/scenario"
	"github.com/kestrel-commons/kestrel/internal/lab/workload"
	"github.com/kestrel-commons/kestrel/internal/manifest"
	"github.com/kestrel-commons/kestrel/internal/store"
)

// conclude fills in the record as the run ends, before the nodes are told so.
func (s *swarm) conclude(ref *workload.Reference) {
	s.sample()
	rec := &s.record
	rec.RunS, rec.Lag = s.clock.nowS(), s.fabric.Lag()

	needs := slices.Clone(ref.Needs)
	for _, h := range s.nodes {
		if h.Replacement && !h.arrived {
			needs[h.ID] = nil
		}
	}
	ideal := fluid.Stalls(s.plan, needs)
	for _, h := range s.nodes {
		for i, need := range needs[h.ID] {
			t := s.turnOf(h, i, need)
			t.ReferenceSHA256, t.IdealStallS = ref.Replies[h.ID][i], report.Seconds(ideal[h.ID][i])
			rec.Turns = append(rec.Turns, t)
		}
		if h.arrived {
			rec.SeedDistinctBytes += s.fabric.Counts(h.ID).DistinctSent
			n := report.Node{Node: h.Node, Bytes: s.bytes(h.ID)}
			n.Relayed += s.passedOn(h, needs[h.ID])
			rec.Nodes = append(rec.Nodes, n)
		}
	}

	repairs, least := s.census.Repairs()
	rec.LeastCopies = least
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
	if err := g.Wait(); err != nil || !s.sealed() {
		return err
	}
	return s.readOffDisks(ref)
}

// turnOf is the record of a chatter's i'th turn, but for what it is compared with.
func (s *swarm) turnOf(h *host, i int, need plan.Need) report.Turn {
	model, seen := s.plan.Scenario.Model(h.Chat.Model), h.turns[i]
	t := report.Turn{
		Node: h.Name(), Group: h.Group, Turn: i, DownMbit: h.Link.DownMbit, Link: h.Link.String(), NAT: h.NAT,
		BeganS: seen.beganS, FloorS: report.Seconds(need.FloorS(model, h.Link)), StallS: report.Forever(),
	}
	endedS := s.endOf(seen)
	t.Struck = h.struck(seen, endedS)
	switch {
	case !seen.begun:
		t.BeganS, t.Error = s.record.RunS, "never started"
	case endedS > s.plan.Scenario.LimitS:
		t.Error = "unfinished"
	case seen.end.Error != "":
		t.Error = seen.end.Error
	default:
		t.StallS = report.Seconds(endedS - seen.beganS - h.Chat.Turns[i].ComputeS(model))
		t.ReplySHA256 = seen.end.ReplySHA256
		t.LostS = lostS(seen.end.Waits, h.Link.DownMbit*1e6/8/s.plan.Scenario.Scale, float64(t.FloorS))
		t.Waits = waitsOf(workload.Slices(s.manifestOf(h), need), seen.end.Misses)
	}
	return t
}

func (s *swarm) endOf(t turn) float64 {
	if t.end == nil {
		return plan.Never
	}
	return s.clock.seconds(t.end.At)
}

// struck reports whether a fault hit the host during a turn, or kept it from beginning one.
func (h *host) struck(t turn, endedS float64) bool {
	if !t.begun {
		return h.arrived && !h.crashed && (!h.live() || h.process.pauses > 0)
	}
	return slices.ContainsFunc(h.outages, func(o outage) bool { return o.fromS <= endedS && t.beganS <= o.toS })
}

// surplus is the cause of the time that a downlink spent, while its chat waited,
// on more weights than the floor has: guesses that went unused, and slices that
// were fetched again. The node takes them all for progress.
const surplus = "surplus"

// lostS takes from each wait what its bytes would cost on the downlink.
func lostS(waits map[string]member.Wait, downBytesPerS, floorS float64) map[string]float64 {
	lost, carryingS := map[string]float64{}, 0.0
	rounded := func(seconds float64) float64 { return math.Round(seconds*1e3) / 1e3 }
	for cause, w := range waits {
		bytesS := min(w.Time.Seconds(), float64(w.Bytes)/downBytesPerS)
		lost[cause] = rounded(w.Time.Seconds() - bytesS)
		carryingS += bytesS
	}
	if carryingS > floorS {
		lost[surplus] = rounded(carryingS - floorS)
	}
	return lost
}

// waitsOf gives each slice of a floor the wait of its first miss, or none.
func waitsOf(floor []int, misses []member.Miss) (w report.Waits) {
	first := map[int]member.Miss{}
	for _, miss := range slices.Backward(misses) {
		first[miss.Slice] = miss
	}
	for _, slice := range floor {
		miss := first[slice]
		w.SliceS = append(w.SliceS, miss.WaitS)
		if miss.Lone {
			w.LoneS = append(w.LoneS, miss.WaitS)
		}
	}
	return w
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
