package results

import (
	"github.com/kestrel-commons/kestrel/lab/plot"
	"github.com/kestrel-commons/kestrel/lab/report"
)

// excessChart shows how the excess of all the turns of each set is spread, beside the first set's ideal.
func excessChart(sets []Set) plot.Chart {
	c := plot.Chart{Title: "The excess of every turn", XLabel: "excess, s", YLabel: "% of turns"}
	add := func(name string, s Set, stall func(report.Turn) report.Seconds) {
		var excesses []report.Seconds
		for _, r := range s.Runs {
			for _, t := range r.EachTurn {
				excesses = append(excesses, stall(t)-t.FloorS)
			}
		}
		c.Series = append(c.Series, plot.Distribution(name, excesses))
	}
	for _, s := range sets {
		add(s.Label, s, func(t report.Turn) report.Seconds { return t.StallS })
	}
	add("ideal", sets[0], func(t report.Turn) report.Seconds { return t.IdealStallS })
	return c
}

// swarmsChart plots each valid run as a dot: its p99 excess against that of its ideal swarm.
func swarmsChart(sets []Set) plot.Chart {
	c := plot.Chart{Title: "p99 excess against the ideal", XLabel: "the better ideal's p99 excess, s", YLabel: "p99 excess, s", Dots: true}
	for _, s := range sets {
		dots := plot.Series{Name: flagged(s.Label, s.flaw())}
		for _, r := range s.Runs {
			if r.flaw() == "" {
				dots.Points = append(dots.Points, plot.Point{X: float64(r.YardstickS()), Y: float64(r.ExcessS.P99)})
			}
		}
		c.Series = append(c.Series, dots)
	}
	return c
}
