package sweep

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/sim"
)

// Explain prints where the time of a run went: how the links were used from moment to
// moment, and what so many of the slowest turns waited for. The run must have been explained.
func (s *Swarm) Explain(w io.Writer, r sim.Result, slowest int) {
	printTimeline(w, r.Timeline)
	turns := s.Outcome(r).Turns
	slices.SortStableFunc(turns, func(a, b Turn) int { return cmp.Compare(b.ExcessS(), a.ExcessS()) })

	fmt.Fprintln(w, "\nThe slowest turns, and the seconds of excess that went to each cause:")
	table := newTable(w)
	fmt.Fprint(table, "chatter\tturn\tlink\tNAT\tbegan\tfloor\texcess\tideal\tbest\t")
	for cause := range sim.Causes {
		fmt.Fprintf(table, "%s\t", cause)
	}
	var meanS [sim.Causes]float64
	for i, t := range turns {
		lostS := *cmp.Or(t.LostS, new([sim.Causes]float64))
		for cause, seconds := range lostS {
			meanS[cause] += seconds / float64(len(turns))
		}
		if i < slowest {
			n := &s.Plan.Nodes[t.Node]
			excess := fmt.Sprintf("%.1f", t.ExcessS())
			if t.Failed {
				excess = "failed"
			}
			fmt.Fprintf(table, "\n%s\t%d\t%s\t%s\t%.1f\t%.1f\t%s\t%.1f\t%.1f\t",
				n.Name(), t.Turn.Turn, n.Link, n.NAT, t.BeganS, t.FloorS, excess, t.IdealStallS-t.FloorS, t.BestStallS-t.FloorS)
			printCells(table, lostS[:])
		}
	}
	fmt.Fprint(table, "\nmean of all\t\t\t\t\t\t\t\t\t")
	printCells(table, meanS[:])
	fmt.Fprintln(table)
	table.Flush()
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
