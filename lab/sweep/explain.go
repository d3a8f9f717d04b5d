package sweep

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/phases"
	"github.com/kestrel-commons/kestrel/lab/sim"
)

// Explain prints where the time of a run went: how the links were used from moment to
// moment, what so many of the slowest turns waited for, and the phases of first chats. The run must have been explained.
func (s *Swarm) Explain(w io.Writer, r sim.Result, slowest int) {
	printTimeline(w, r.Timeline)
	turns := slowestFirst(s.Outcome(r).Turns)

	fmt.Fprintln(w, "\nThe slowest turns, and the seconds of excess that went to each cause:")
	table := newTable(w)
	fmt.Fprint(table, "chatter\tturn\tlink\tNAT\tbegan\tfloor\texcess\tideal\tbest\t")
	printCauseNames(table)
	for i, t := range turns[:min(slowest, len(turns))] {
		n := &s.Plan.Nodes[t.Node]
		excess := fmt.Sprintf("%.1f", t.ExcessS())
		if t.Failed {
			excess = "failed"
		} else if t.Open {
			excess = ">" + excess
		}
		fmt.Fprintf(table, "\n%s\t%d\t%s\t%s\t%.1f\t%.1f\t%s\t%.1f\t%.1f\t",
			n.Name(), t.Turn.Turn, n.Link, n.NAT, t.BeganS, t.FloorS, excess, t.IdealStallS-t.FloorS, t.BestStallS-t.FloorS)
		printCells(table, meanLostS(turns[i:i+1]))
	}
	fmt.Fprint(table, "\nmean of all\t\t\t\t\t\t\t\t\t")
	printCells(table, meanLostS(turns))
	fmt.Fprintln(table)
	table.Flush()
	fmt.Fprint(w, "\n", phases.Tables(s.firstChats(turns)))
}

// firstChats returns those of the turns that are first ones, and have finished.
func (s *Swarm) firstChats(turns []Turn) (chats []phases.Chat) {
	for _, t := range turns {
		if t.Turn.Turn > 0 || t.Failed || t.Open {
			continue
		}
		n := &s.Plan.Nodes[t.Node]
		m := s.Plan.Scenario.Model(n.Chat.Model)
		lostS := map[string]float64{}
		for cause, seconds := range meanLostS([]Turn{t}) {
			lostS[sim.Cause(cause).String()] = seconds
		}
		chats = append(chats, phases.Chat{
			Node: n, Model: m, Need: s.Needs[t.Node][0], BeganS: t.BeganS, PerfectStallS: t.BestStallS, LostS: lostS,
			EndedS: [...]float64{t.JoinedS, max(t.JoinedS, t.DenseS), t.FirstTokenS, t.StallS + n.Chat.Turns[0].ComputeS(m)},
		})
	}
	return chats
}

// printCauses shows what turns waited for on average over the swarms, if those were explained.
func printCauses(w io.Writer, outcomes []Outcome) {
	var slowestS, meanS [sim.Causes]float64
	for _, o := range outcomes {
		turns := slowestFirst(o.Turns)
		for cause := range sim.Causes {
			slowestS[cause] += meanLostS(turns[:(len(turns)+19)/20])[cause] / float64(len(outcomes))
			meanS[cause] += meanLostS(turns)[cause] / float64(len(outcomes))
		}
	}
	if meanS == [sim.Causes]float64{} {
		return
	}
	table := newTable(w)
	fmt.Fprint(table, "\nseconds of excess\t")
	printCauseNames(table)
	fmt.Fprint(table, "\nslowest twentieth\t")
	printCells(table, slowestS[:])
	fmt.Fprint(table, "\nall turns\t")
	printCells(table, meanS[:])
	fmt.Fprintln(table)
	table.Flush()
}

func slowestFirst(turns []Turn) []Turn {
	return slices.SortedStableFunc(slices.Values(turns), func(a, b Turn) int { return cmp.Compare(b.ExcessS(), a.ExcessS()) })
}

// meanLostS returns the mean excess of some turns, by cause.
func meanLostS(turns []Turn) []float64 {
	meanS := make([]float64, sim.Causes)
	for _, t := range turns {
		for cause, lostS := range cmp.Or(t.LostS, new([sim.Causes]float64)) {
			meanS[cause] += lostS / float64(len(turns))
		}
	}
	return meanS
}

func printCauseNames(w io.Writer) {
	for cause := range sim.Causes {
		fmt.Fprintf(w, "%s\t", cause)
	}
}

func printCells(w io.Writer, cells []float64) {
	for _, cell := range cells {
		fmt.Fprintf(w, "%.1f\t", cell)
	}
}

// printTimeline shows the run up to the last wait, in a screenful of rows.
func printTimeline(w io.Writer, timeline []sim.Sample) {
	const rows = 24
	for len(timeline) > 0 && timeline[len(timeline)-1].Waiting == 0 {
		timeline = timeline[:len(timeline)-1]
	}
	fmt.Fprintln(w, "Links in Mbit/s, as used/available:")
	table := newTable(w)
	fmt.Fprintln(table, "from s\twaiting\ttheir downlinks\tseeds up\tof it new\tdonors up\tchatters up\tdialable up\tto chatters\tto donors\t")
	fromS := 0
	for span := range slices.Chunk(timeline, len(timeline)/rows+1) {
		average := func(of func(sim.Sample) float64) (sum float64) {
			for _, s := range span {
				sum += of(s) / float64(len(span))
			}
			return sum
		}
		mbit := func(bytes func(sim.Sample) float64) float64 { return average(bytes) * 8 / 1e6 }
		use := func(of func(sim.Sample) sim.Use) string {
			return fmt.Sprintf("%.0f/%.0f", mbit(func(s sim.Sample) float64 { return of(s).UsedBytes }), mbit(func(s sim.Sample) float64 { return of(s).CapacityBytes }))
		}
		fmt.Fprintf(table, "%d\t%.1f\t%s\t%s\t%.0f\t%s\t%s\t%s\t%.0f\t%.0f\t\n", fromS,
			average(func(s sim.Sample) float64 { return s.Waiting }),
			use(func(s sim.Sample) sim.Use { return s.WaitingDown }),
			use(func(s sim.Sample) sim.Use { return s.SeedUp }),
			mbit(func(s sim.Sample) float64 { return float64(s.SeedDistinctBytes) }),
			use(func(s sim.Sample) sim.Use { return s.DonorsUp }),
			use(func(s sim.Sample) sim.Use { return s.ChattersUp }),
			use(func(s sim.Sample) sim.Use { return s.DialableUp }),
			mbit(func(s sim.Sample) float64 { return float64(s.ChatterBytes) }),
			mbit(func(s sim.Sample) float64 { return float64(s.DonorBytes) }))
		fromS += len(span)
	}
	table.Flush()
}
