package report

import (
	_ "embed"
	"html/template"
	"io"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

//go:embed page.html
var page string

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

func (r *Report) plots() []plot {
	const shareLabel = "% of turns"
	byLink := func(t Turn) string { return t.Link }
	return []plot{
		{
			Title: "Excess", Caption: "The wait that the swarm adds. Failed turns keep a curve short of 100%.",
			xLabel: "seconds", yLabel: shareLabel,
			Series: []series{
				distribution("measured", r.turns, Turn.excessS),
				distribution("ideal", r.turns, Turn.idealExcessS),
				distribution("best", r.turns, Turn.bestExcessS),
			},
		},
		{
			Title: "Stall", Caption: "All the wait, beside what the chatter's own downlink costs.",
			xLabel: "seconds", yLabel: shareLabel,
			Series: []series{
				distribution("measured", r.turns, func(t Turn) Seconds { return t.StallS }),
				distribution("ideal", r.turns, func(t Turn) Seconds { return t.IdealStallS }),
				distribution("floor", r.turns, func(t Turn) Seconds { return t.FloorS }),
			},
		},
		{
			Title: "Excess against arrival", Caption: "A dot for each turn, by its link in Mbit/s down and up.",
			xLabel: "when the turn began, s", yLabel: "excess, s", dots: true, marks: r.Events,
			Series: r.byClass(byLink, scatter),
		},
		{
			Title: "Excess by link class", Caption: "Mbit/s down and up.", xLabel: "seconds", yLabel: shareLabel,
			Series: r.byClass(byLink, excesses),
		},
		{
			Title: "Excess by NAT", Caption: "What stands in front of the chatter.", xLabel: "seconds", yLabel: shareLabel,
			Series: r.byClass(func(t Turn) string { return string(t.NAT) }, excesses),
		},
		{
			Title: "Traffic by source", Caption: "Weights that reached chatters, at real size.",
			xLabel: "seconds", yLabel: "Gbit/s", marks: r.Events, Series: r.traffic(),
		},
		{
			Title: "Copies", Caption: "On the disks of honest, live, reachable donors.",
			xLabel: "seconds", yLabel: "copies of a slice", marks: r.Events, Series: r.copies(),
		},
	}
}

func (r *Report) byClass(class func(Turn) string, draw func(name string, turns []Turn) series) []series {
	return column(classes(r.turns, class), func(name string) series {
		return draw(name, where(r.turns, func(t Turn) bool { return class(t) == name }))
	})
}

func excesses(name string, turns []Turn) series { return distribution(name, turns, Turn.excessS) }

func distribution(name string, turns []Turn, value func(Turn) Seconds) series {
	s := series{Name: name}
	for i, v := range slices.Sorted(slices.Values(column(turns, value))) {
		if v.finite() {
			s.points = append(s.points, point{float64(v), 100 * float64(i+1) / float64(len(turns))})
		}
	}
	return s
}

func scatter(name string, turns []Turn) series {
	finished := where(turns, func(t Turn) bool { return !t.failed() })
	return series{name, column(finished, func(t Turn) point { return point{t.BeganS, float64(t.excessS())} })}
}

func (r *Report) traffic() []series {
	samples, scale := r.record.Samples, r.record.Plan.Scenario.Scale
	const mostPoints = 150
	stride := 1 + len(samples)/mostPoints
	roles := []scenario.Role{scenario.Chatter, scenario.Donor, scenario.Seed, scenario.Tracker}
	return column(roles, func(role scenario.Role) series {
		s := series{Name: string(role) + "s"}
		for i := stride; i < len(samples); i += stride {
			from, to := samples[i-stride], samples[i]
			gbit := float64(to.ToChatters[role]-from.ToChatters[role]) * scale * 8 / 1e9
			s.points = append(s.points, point{to.AtS, ratio(gbit, to.AtS-from.AtS)})
		}
		return s
	})
}

func (r *Report) copies() (all []series) {
	samples := r.record.Samples
	for i, m := range r.record.Plan.Scenario.Models {
		all = append(all,
			series{m.Name + ", least", column(samples, func(s Sample) point { return point{s.AtS, float64(s.Copies[i].Least)} })},
			series{m.Name + ", mean", column(samples, func(s Sample) point { return point{s.AtS, s.Copies[i].Mean} })})
	}
	return all
}
