package sweep

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/kestrel-commons/kestrel/lab/uplinks"
)

// newTable returns a writer whose tab-ended cells are aligned on the right.
func newTable(w io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
}

// Summarise prints the figures of a sweep, and so many of the swarms with the widest margins.
func Summarise(w io.Writer, outcomes []Outcome, worst int) {
	type row struct {
		*Outcome
		Totals
	}
	var rows []row
	var all Totals
	var tookS float64
	var profiled, stopped int
	var ledger uplinks.Ledger
	for i := range outcomes {
		o := &outcomes[i]
		rows = append(rows, row{o, o.Totals()})
		tookS += o.TookS
		all.add(rows[i].Totals)
		ledger.Add(&o.Uplinks)
		if o.UntilS > 0 {
			stopped++
		}
		if o.Profile {
			profiled++
		}
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(b.MarginS(), a.MarginS()) })

	table := newTable(w)
	if worst > 0 {
		fmt.Fprintln(table, "swarm/seed\tnodes\tp99\tyardstick\tmargin\tmean\tideal\tfailed\tefficiency\trepeats\toverfetch\trepair\ttook\t")
	}
	for _, r := range rows[:min(worst, len(rows))] {
		t := r.Totals
		efficiency := "no peak"
		if t.PeakBytes > 0 {
			efficiency = fmt.Sprintf("%.0f%%", t.EfficiencyPercent())
		}
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%s\t%.2f\t%.2f\t%.0f\t%.1f\t\n", r.label(), r.Nodes, t.P99S, t.YardstickS, t.MarginS(),
			t.MeanS, t.IdealMeanS, t.Failed, efficiency, ratio(t.SeedBytes, t.SeedDistinctBytes), ratio(t.ChatterBytes, t.NeededBytes), t.RepairS, r.TookS)
	}
	table.Flush()
	printCauses(w, outcomes)
	printUplinks(w, &ledger)
	fmt.Fprintf(w, "\nswarms: %d, turns: %d, whose runs add up to %.0f s\n", all.Swarms, all.Turns, tookS)
	fmt.Fprintf(w, "swarms with a usage profile: %d\n", profiled)
	if stopped > 0 {
		fmt.Fprintf(w, "swarms that were stopped early: %d. Their open turns count with the least excess that they could still have had.\n", stopped)
	}
	for _, f := range figures() {
		fmt.Fprintf(w, "%-30s %8.3f\n", f.name, f.of(all))
	}
}
