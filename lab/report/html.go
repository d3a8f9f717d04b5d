package report

import (
	_ "embed"
	"html/template"
	"io"

	"github.com/kestrel-commons/kestrel/lab/plot"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

//go:embed page.html
var page string

// figure is a chart on the page.
type figure struct {
	Caption string
	plot.Chart
}

// bar is one cause's part of the slowest turns' excess.
type bar struct {
	Cause   string
	Seconds Seconds
	Percent float64
}

func (r *Report) writeHTML(w io.Writer) error {
	t, err := template.New("page").Parse(page)
	if err != nil {
		return err
	}
	bars := column(r.Slowest.causes(), func(cause string) bar {
		s := r.Slowest.ByCause[cause]
		return bar{cause, s, 100 * max(0, ratio(float64(s), float64(r.Slowest.MeanExcessS)))}
	})
	return t.Execute(w, map[string]any{"R": r, "Rows": r.rows(), "Remarks": r.remarks(), "Bars": bars, "Plots": r.plots()})
}

func (r *Report) plots() []figure {
	const shareLabel = "% of turns"
	marks := column(r.Events, func(m Mark) plot.Mark { return plot.Mark{X: m.AtS, Label: m.What} })
	byLink := func(t Turn) string { return t.Link }
	return []figure{
		{"The wait that the swarm adds. Failed turns keep a curve short of 100%.", plot.Chart{
			Title: "Excess", XLabel: "seconds", YLabel: shareLabel,
			Series: []plot.Series{
				distribution("measured", r.turns, Turn.excessS),
				distribution("ideal", r.turns, Turn.idealExcessS),
				distribution("best", r.turns, Turn.bestExcessS),
			},
		}},
		{"All the wait, beside what the chatter's own downlink costs.", plot.Chart{
			Title: "Stall", XLabel: "seconds", YLabel: shareLabel,
			Series: []plot.Series{
				distribution("measured", r.turns, func(t Turn) Seconds { return t.StallS }),
				distribution("ideal", r.turns, func(t Turn) Seconds { return t.IdealStallS }),
				distribution("floor", r.turns, func(t Turn) Seconds { return t.FloorS }),
			},
		}},
		{"A dot for each turn, by its link in Mbit/s down and up.", plot.Chart{
			Title: "Excess against arrival", XLabel: "when the turn began, s", YLabel: "excess, s", Dots: true, Marks: marks,
			Series: r.byClass(byLink, scatter),
		}},
		{"Mbit/s down and up.", plot.Chart{
			Title: "Excess by link class", XLabel: "seconds", YLabel: shareLabel,
			Series: r.byClass(byLink, excesses),
		}},
		{"What stands in front of the chatter.", plot.Chart{
			Title: "Excess by NAT", XLabel: "seconds", YLabel: shareLabel,
			Series: r.byClass(func(t Turn) string { return string(t.NAT) }, excesses),
		}},
		{"Weights that reached chatters, at real size.", plot.Chart{
			Title: "Traffic by source", XLabel: "seconds", YLabel: "Gbit/s", Marks: marks, Series: r.traffic(),
		}},
		{"On the disks of honest, live, reachable donors.", plot.Chart{
			Title: "Copies", XLabel: "seconds", YLabel: "copies of a slice", Marks: marks, Series: r.copies(),
		}},
	}
}

func (r *Report) byClass(class func(Turn) string, draw func(name string, turns []Turn) plot.Series) []plot.Series {
	return column(classes(r.turns, class), func(name string) plot.Series {
		return draw(name, where(r.turns, func(t Turn) bool { return class(t) == name }))
	})
}

func excesses(name string, turns []Turn) plot.Series { return distribution(name, turns, Turn.excessS) }

func distribution(name string, turns []Turn, value func(Turn) Seconds) plot.Series {
	return plot.Distribution(name, column(turns, value))
}

func scatter(name string, turns []Turn) plot.Series {
	finished := where(turns, func(t Turn) bool { return !t.failed() })
	return plot.Series{Name: name, Points: column(finished, func(t Turn) plot.Point { return plot.Point{X: t.BeganS, Y: float64(t.excessS())} })}
}

func (r *Report) traffic() []plot.Series {
	samples := r.record.Samples
	scale := r.record.Plan.Scenario.Scale
	const maxPoints = 150
	stride := 1 + len(samples)/maxPoints
	roles := []scenario.Role{scenario.Chatter, scenario.Donor, scenario.Seed, scenario.Tracker}
	return column(roles, func(role scenario.Role) plot.Series {
		s := plot.Series{Name: string(role) + "s"}
		for i := stride; i < len(samples); i += stride {
			from := samples[i-stride]
			to := samples[i]
			gbit := float64(to.ToChatters[role]-from.ToChatters[role]) * scale * 8 / 1e9
			s.Points = append(s.Points, plot.Point{X: to.AtS, Y: ratio(gbit, to.AtS-from.AtS)})
		}
		return s
	})
}

func (r *Report) copies() (all []plot.Series) {
	samples := r.record.Samples
	for i, m := range r.record.Plan.Scenario.Models {
		all = append(all,
			plot.Series{Name: m.Name + ", least", Points: column(samples, func(s Sample) plot.Point { return plot.Point{X: s.AtS, Y: float64(s.Copies[i].Least)} })},
			plot.Series{Name: m.Name + ", mean", Points: column(samples, func(s Sample) plot.Point { return plot.Point{X: s.AtS, Y: s.Copies[i].Mean} })})
	}
	return all
}
