package results

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/lab/report"
)

// Table is rows of cells, the first of which holds the headings.
type Table [][]string

// Markdown writes the table with its columns lined up, so that it also reads well in a terminal.
func (t Table) Markdown() string {
	widths := make([]int, len(t[0]))
	for _, row := range t {
		for i, cell := range row {
			widths[i] = max(widths[i], len([]rune(cell)), len("--:"))
		}
	}
	var b strings.Builder
	for n, row := range t {
		fmt.Fprintf(&b, "| %-*s |", widths[0], row[0])
		for i, cell := range row[1:] {
			fmt.Fprintf(&b, " %*s |", widths[i+1], cell)
		}
		if n == 0 {
			b.WriteString("\n|" + strings.Repeat("-", widths[0]+2) + "|")
			for _, width := range widths[1:] {
				b.WriteString(strings.Repeat("-", width+1) + ":|")
			}
		}
		b.WriteString("\n")
	}
	return b.String()
}

func decimal[T ~float64](places int, v T) string {
	if x := float64(v); math.IsInf(x, 0) || math.IsNaN(x) {
		return "∞"
	}
	return fmt.Sprintf("%.*f", places, float64(v))
}

// flagged appends to a figure the reason why it is invalid, if there is one.
func flagged(figure, flaw string) string {
	if flaw == "" {
		return figure
	}
	return fmt.Sprintf("%s (%s)", figure, flaw)
}

func (s Set) flaw() string {
	if s.Flawed() == 0 {
		return ""
	}
	return fmt.Sprintf("%d of %d runs flawed", s.Flawed(), len(s.Runs))
}

// Runs returns a table with a row for each run, which sets its excess beside that of the ideal swarms, in seconds.
func Runs(sets []Set) Table {
	t := Table{{"run", "turns", "p50 excess", "p99 excess", "ideal p99", "best p99", "margin", "mean excess", "ideal mean"}}
	for _, s := range sets {
		for _, r := range s.Runs {
			name := r.swarm()
			if len(sets) > 1 {
				name = s.Label + ": " + name
			}
			t = append(t, []string{
				name, fmt.Sprint(r.Turns), decimal(1, r.ExcessS.P50), flagged(decimal(1, r.ExcessS.P99), r.flaw()),
				decimal(1, r.IdealExcessS.P99), decimal(1, r.BestExcessS.P99), decimal(1, r.MarginS),
				decimal(1, r.MeanExcessS), decimal(1, r.IdealMeanExcessS),
			})
		}
	}
	return t
}

// Ratios returns a table of the p99 ratio and the mean ratio, with a row for each set.
func Ratios(sets []Set) Table {
	t := Table{{"", "runs", "p99 ratio", "mean ratio"}}
	for _, s := range sets {
		t = append(t, []string{s.Label, fmt.Sprint(len(s.Runs)), flagged(decimal(2, s.P99Ratio()), s.flaw()), decimal(2, s.MeanRatio())})
	}
	return t
}

// Versus has a column of p99 excesses for each set, and compares their sums. The
// sets must be of one size: the i'th runs of each, by scenario and seed, share a row.
func Versus(sets []Set) (Table, error) {
	first := sets[0]
	t := Table{{"p99 excess, s"}}
	for _, r := range first.Runs {
		t = append(t, []string{r.swarm()})
	}
	sums := []string{"sum"}
	ratios := []string{"over " + first.Label}
	for _, s := range sets {
		if !slices.EqualFunc(s.Runs, first.Runs, func(a, b Run) bool { return a.Seed == b.Seed }) {
			return nil, fmt.Errorf("%q and %q were not run on the same seeds", first.Label, s.Label)
		}
		t[0] = append(t[0], s.Label)
		for i, r := range s.Runs {
			if r.Scenario != first.Runs[i].Scenario {
				t[1+i][0] = fmt.Sprintf("seed %d", r.Seed)
			}
			t[1+i] = append(t[1+i], flagged(decimal(1, r.ExcessS.P99), r.flaw()))
		}
		sums = append(sums, decimal(1, s.sum(p99Excess)))
		ratios = append(ratios, flagged(decimal(2, s.sum(p99Excess)/first.sum(p99Excess)), s.flaw()))
	}
	return append(t, sums, ratios), nil
}

// figure is one row of the table of Figures.
type figure struct {
	name   string
	places int
	of     func(Run) float64
}

func figures() []figure {
	seconds := func(name string, of func(Run) report.Seconds) figure {
		return figure{name + ", s", 1, func(r Run) float64 { return float64(of(r)) }}
	}
	return []figure{
		seconds("p50 excess", func(r Run) report.Seconds { return r.ExcessS.P50 }),
		seconds("p99 excess", p99Excess),
		seconds("margin", func(r Run) report.Seconds { return r.MarginS }),
		seconds("mean excess", meanExcess),
		seconds("p50 stall", func(r Run) report.Seconds { return r.StallS.P50 }),
		seconds("p99 stall", func(r Run) report.Seconds { return r.StallS.P99 }),
		seconds("p50 lone miss", func(r Run) report.Seconds { return r.LoneMissS.P50 }),
		seconds("p99 lone miss", func(r Run) report.Seconds { return r.LoneMissS.P99 }),
		seconds("longest repair", func(r Run) report.Seconds { return r.RepairS.Max }),
		{"seed share, %", 2, func(r Run) float64 { return 100 * r.SeedShare }},
		{"seed repeats", 2, func(r Run) float64 { return r.SeedRepeats }},
		{"relay share, %", 2, func(r Run) float64 { return 100 * r.RelayShare }},
		{"overfetch", 3, func(r Run) float64 { return r.Overfetch }},
		{"p50 added delay, ms", 0, func(r Run) float64 { return r.AddedDelayMs.P50 }},
		{"p95 added delay, ms", 0, func(r Run) float64 { return r.AddedDelayMs.P95 }},
		{"lag, ms", 0, func(r Run) float64 { return r.LagMs }},
	}
}

// Figures has a column for each set, with the mean and the range of each figure
// over its runs. It leaves out the figures that no run measured.
func Figures(sets []Set) Table {
	t := Table{{""}, {"runs"}}
	for _, s := range sets {
		t[0] = append(t[0], s.Label)
		t[1] = append(t[1], flagged(fmt.Sprint(len(s.Runs)), s.flaw()))
	}
	for _, f := range figures() {
		row := []string{f.name}
		measured := false
		for _, s := range sets {
			least := math.Inf(1)
			most := math.Inf(-1)
			sum := 0.0
			for _, r := range s.Runs {
				least = min(least, f.of(r))
				most = max(most, f.of(r))
				sum += f.of(r)
			}
			cell := decimal(f.places, sum/float64(len(s.Runs)))
			if from, to := decimal(f.places, least), decimal(f.places, most); from != to {
				cell += fmt.Sprintf(" (%s to %s)", from, to)
			}
			row = append(row, cell)
			measured = measured || least != 0 || most != 0
		}
		if measured {
			t = append(t, row)
		}
	}
	return t
}
