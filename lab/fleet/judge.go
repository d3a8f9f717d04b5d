//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/lab/fluid"
	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/phases"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/run"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

// An outcome is a whole run, put together from its machines' records.
type outcome struct {
	settings
	plan     *plan.Plan
	machines []*record
	turns    []turn
	// samples adds up the machines' samples.
	samples []sample
}

// A turn is the lab's record of one, with what the fleet knows besides.
type turn struct {
	report.Turn
	node    *plan.Node
	need    plan.Need
	machine *record
	turnRecord
}

func (t turn) isOver() bool     { return t.End != nil && t.End.Error == "" }
func (t turn) excessS() float64 { return float64(t.StallS - t.FloorS) }

// judge checks every reply against a full local copy of the model. It writes the lab's report, and the swarm's course.
func judge(ctx context.Context, paths []string, out string, w io.Writer) error {
	if out == "" || len(paths) == 0 {
		return errors.New("say -out, and name the machines' records")
	}
	o, err := gather(paths)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "kestrel-fleet-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	ref, err := workload.GenerateReference(ctx, o.plan, scratch)
	if err != nil {
		return err
	}
	if err := o.compare(ref); err != nil {
		return err
	}
	r := report.New(o.labRecord())
	var course strings.Builder
	for i := 1; i < len(o.samples); i++ {
		fmt.Fprintln(&course, o.samples[i].describe(o.samples[i-1]))
	}
	err = errors.Join(os.MkdirAll(out, 0o755), r.Write(out), os.WriteFile(filepath.Join(out, "course.txt"), []byte(course.String()), 0o644))
	o.explain(w)
	fmt.Fprint(w, r.Summary())
	if r.Failed > 0 || len(r.Crashes) > 0 {
		err = errors.Join(err, fmt.Errorf("%d turns failed, and %d nodes crashed", r.Failed, len(r.Crashes)))
	}
	return errors.Join(err, r.Err())
}

func gather(paths []string) (*outcome, error) {
	o := new(outcome)
	for _, path := range paths {
		r, err := readRecord(path)
		if err != nil {
			return nil, err
		}
		o.machines = append(o.machines, r)
	}
	slices.SortFunc(o.machines, func(a, b *record) int { return cmp.Compare(a.Nth, b.Nth) })
	o.settings = o.machines[0].Settings
	for i, r := range o.machines {
		if r.Nth != i || r.Machines != len(paths) || fmt.Sprint(r.Settings) != fmt.Sprint(o.settings) {
			return nil, fmt.Errorf("the run had %d machines; name the record of each once, and no other", o.machines[0].Machines)
		}
		for j, s := range r.Samples {
			if i == 0 {
				o.samples = append(o.samples, sample{AtS: s.AtS, Groups: map[string]*groupSample{}})
			}
			if j < len(o.samples) {
				o.samples[j].add(s)
			}
		}
		o.samples = o.samples[:min(len(o.samples), len(r.Samples))]
	}
	var err error
	o.plan, err = o.settings.plan()
	return o, err
}

func (s *sample) add(other sample) {
	s.BusyS += other.BusyS
	s.DiskWaitS += other.DiskWaitS
	s.UsedBytes += other.UsedBytes
	s.Packets += other.Packets
	s.Late += other.Late
	s.Lost += other.Lost
	for name, g := range other.Groups {
		sum := s.Groups[name]
		if sum == nil {
			s.Groups[name] = new(*g)
			continue
		}
		sum.Up += g.Up
		sum.Chatting += g.Chatting
		sum.Connected += g.Connected
		sum.SentBytes += g.SentBytes
		sum.ReceivedBytes += g.ReceivedBytes
		sum.Dials += g.Dials
		sum.Neighbours += g.Neighbours
		sum.CPU += g.CPU
		sum.HeldBytes += g.HeldBytes
	}
}

// weightScale is how many bytes of a link one byte of weights has taken.
func (o *outcome) weightScale() float64 {
	if o.Weightless {
		return 1
	}
	return o.plan.Scenario.Scale
}

// perfectStalls returns the stalls of the two perfect swarms. They have no idle chatters, so that they are the scenario's own.
func (o *outcome) perfectStalls(needs [][]plan.Need) (ideal, best [][]float64, _ error) {
	busy := o.settings
	busy.Idle = 0
	p, err := busy.plan()
	if err != nil || o.Weightless {
		return nil, nil, err
	}
	needs = slices.Clone(needs)
	needs = append(needs, make([][]plan.Need, max(0, len(p.Nodes)-len(needs)))...)[:len(p.Nodes)]
	var both sync.WaitGroup
	both.Go(func() { ideal = fluid.Ideal(p, needs) })
	both.Go(func() { best = fluid.Best(p, needs) })
	both.Wait()
	return ideal, best, nil
}

// compare makes the record of every turn that the plan has, whether a machine played it or not.
func (o *outcome) compare(ref *workload.Reference) error {
	ideal, best, err := o.perfectStalls(ref.Needs)
	if err != nil {
		return err
	}
	played := map[int]*nodeRecord{}
	for _, r := range o.machines {
		for _, n := range r.Nodes {
			played[n.Number] = n
		}
	}
	machineOf := deal(o.plan, len(o.machines), o.Apart)
	model := &o.plan.Scenario.Models[0]
	for id, needs := range ref.Needs {
		n := &o.plan.Nodes[id]
		for i, need := range needs {
			t := turn{node: n, need: need, machine: o.machines[machineOf[id]], Turn: report.Turn{
				Node: n.Name(), Group: n.Group, Turn: i, DownMbit: n.Link.DownMbit, Link: n.Link.String(), NAT: n.NAT, StallS: report.Forever(),
				FloorS: report.Seconds(need.FloorS(model, n.Link) * o.weightScale() / o.plan.Scenario.Scale), ReferenceSHA256: ref.Replies[id][i],
			}}
			t.IdealStallS = t.FloorS
			t.BestStallS = t.FloorS
			if id < len(ideal) && i < len(ideal[id]) {
				t.IdealStallS = report.Seconds(ideal[id][i])
				t.BestStallS = report.Seconds(best[id][i])
			}
			if played[id] != nil {
				t.turnRecord = played[id].Turns[i]
			}
			o.conclude(&t)
			o.turns = append(o.turns, t)
		}
	}
	return nil
}

func (o *outcome) conclude(t *turn) {
	if t.Began != 0 {
		t.BeganS = t.machine.seconds(t.Began)
	}
	switch {
	case t.End == nil:
		t.Error = "unfinished"
		t.Struck = o.UntilS > 0 // The run was to end early, so the turn is left out.
	case t.End.Error != "":
		t.Error = t.End.Error
	default:
		computeS := t.node.Chat.Turns[t.Turn.Turn].ComputeS(&o.plan.Scenario.Models[0])
		t.StallS = report.Seconds(time.Duration(t.End.At-t.Began).Seconds() - computeS)
		t.ReplySHA256 = t.End.ReplySHA256
		t.LostS = run.LostS(t.End.Waits, t.DownMbit*1e6/8/o.weightScale(), float64(t.FloorS))
		for _, miss := range t.End.Misses {
			t.Waits.SliceS = append(t.Waits.SliceS, miss.WaitS)
			if miss.Lone {
				t.Waits.LoneS = append(t.Waits.LoneS, miss.WaitS)
			}
		}
	}
}

// maxLateShare is how many of the packets may be late, as the lab's lag is a 99th percentile.
const maxLateShare = 0.01

func (o *outcome) labRecord() *report.Record {
	last := o.samples[len(o.samples)-1]
	rec := &report.Record{Plan: o.plan, System: "kestrel", Links: "fleet", ChunkKiB: o.ChunkKiB, Slow: 1, SetupS: o.machines[0].SetupS, RunS: last.AtS}
	if float64(last.Late) > maxLateShare*float64(last.Packets) {
		rec.Lag = 2 * maxLateness // The carrier knows only that it was more than maxLateness.
	}
	for _, g := range last.Groups {
		rec.MinCopies = max(rec.MinCopies, g.MinCopies)
	}
	for _, t := range o.turns {
		rec.Turns = append(rec.Turns, t.Turn)
		if t.Turn.Turn == 0 && t.isOver() && !o.Weightless {
			chat := phases.Chat{
				Node: t.node, Model: &o.plan.Scenario.Models[0], Need: t.need, BeganS: t.BeganS, PerfectStallS: float64(t.BestStallS), LostS: t.LostS,
			}
			for phase, at := range [phases.Phases]member.Instant{t.End.FirstAsk, t.End.FirstAnswer, t.End.FirstToken, t.End.At} {
				chat.EndedS[phase] = secondsBetween(t.Began, at)
			}
			rec.FirstChats = append(rec.FirstChats, chat)
		}
	}
	for _, k := range o.Kills {
		rec.Marks = append(rec.Marks, report.Mark{AtS: k.AtS, What: "kill " + o.plan.Nodes[k.Node].Name()})
	}
	for _, r := range o.machines {
		rec.Crashes = append(rec.Crashes, r.Crashes...)
		for _, n := range r.Nodes {
			// The nodes do not know the roles of those that they send to.
			bytes := report.Bytes{Sent: n.Total.SentBytes, SentToChatters: n.Total.SentBytes, Received: n.Total.ReceivedBytes}
			rec.Nodes = append(rec.Nodes, report.Node{Node: &o.plan.Nodes[n.Number], Bytes: bytes, Cost: n.Cost})
		}
	}
	return rec
}

// complaints adds up the machines' complaints, the most frequent first.
func (o *outcome) complaints() []complaint {
	all := map[string]complaint{}
	for _, r := range o.machines {
		for message, c := range r.Complaints {
			all[message] = complaint{all[message].Count + c.Count, strings.Fields(message)[0] + ": " + c.Example}
		}
	}
	return slices.SortedFunc(maps.Values(all), func(a, b complaint) int { return b.Count - a.Count })
}

func secondsBetween(from, to member.Instant) float64 { return time.Duration(to - from).Seconds() }
