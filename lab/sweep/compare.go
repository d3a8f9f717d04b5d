package sweep

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	resamples = 2000
	// quietS is added to both sides of a swarm's own ratio, so that one whose excess is near zero does not dominate.
	quietS = 5
)

// pair is one swarm in two sweeps.
type pair struct {
	label         string
	before, after Totals
}

// Change is how a figure differs between two sweeps of the same swarms.
type Change struct {
	Name          string
	Before, After float64
	// Low and High bound After-Before with 95% confidence, by a bootstrap over the swarms.
	Low, High float64
}

// Comparison sets two sweeps side by side, on the swarms that both have.
type Comparison struct {
	Changes []Change
	pairs   []pair
}

// Compare pairs two sweeps by name and seed. A chatter that lies in either counts as a liar in both.
func Compare(before, after []Outcome) (Comparison, error) {
	var c Comparison
	for _, b := range before {
		i := slices.IndexFunc(after, func(a Outcome) bool { return a.Name == b.Name && a.Seed == b.Seed })
		if i >= 0 && after[i].UntilS != b.UntilS {
			return c, fmt.Errorf("%s was stopped at different times in the two sweeps; run both with the same --until", b.label())
		}
		if i >= 0 {
			c.pairs = append(c.pairs, pair{b.label(), withLiarsOf(b, after[i]).Totals(), withLiarsOf(after[i], b).Totals()})
		}
	}
	if len(c.pairs) == 0 {
		return c, errors.New("the two sweeps have no swarm in common; run both on the same scenarios and seeds")
	}

	c.Changes = changes(c.pairs)
	rng := rand.New(rand.NewPCG(1, 1))
	sample := make([]pair, len(c.pairs))
	differences := make([][]float64, len(c.Changes))
	for range resamples {
		for i := range sample {
			sample[i] = c.pairs[rng.IntN(len(c.pairs))]
		}
		for i, change := range changes(sample) {
			differences[i] = append(differences[i], change.After-change.Before)
		}
	}
	for i, d := range differences {
		slices.Sort(d)
		c.Changes[i].Low = d[resamples/40]
		c.Changes[i].High = d[resamples-1-resamples/40]
	}
	return c, nil
}

func withLiarsOf(o, other Outcome) *Outcome {
	liars := map[int]bool{}
	for _, t := range other.Turns {
		liars[t.Node] = t.Liar
	}
	o.Turns = slices.Clone(o.Turns)
	for i, t := range o.Turns {
		o.Turns[i].Liar = t.Liar || liars[t.Node]
	}
	return &o
}

// changes returns the figures of both sides, without bounds. The first is the geometric
// mean of each swarm's own ratio, which a few very bad swarms hardly move.
func changes(pairs []pair) []Change {
	var before, after Totals
	var logBefore, logAfter float64
	logRatio := func(t Totals) float64 { return math.Log((max(t.P99S, 0) + quietS) / (t.YardstickS + quietS)) }
	for _, p := range pairs {
		before.add(p.before)
		after.add(p.after)
		logBefore += logRatio(p.before)
		logAfter += logRatio(p.after)
	}
	all := []Change{{Name: "typical p99 ratio", Before: math.Exp(ratio(logBefore, len(pairs))), After: math.Exp(ratio(logAfter, len(pairs)))}}
	for _, f := range figures() {
		all = append(all, Change{Name: f.name, Before: f.of(before), After: f.of(after)})
	}
	return all
}

// Print shows the changes, and so many of the swarms whose p99 excess rose and fell most.
func (c Comparison) Print(w io.Writer, extremes int) {
	rise := func(p pair) float64 { return p.after.P99S - p.before.P99S }
	pairs := slices.SortedStableFunc(slices.Values(c.pairs), func(a, b pair) int { return cmp.Compare(rise(b), rise(a)) })
	table := newTable(w)
	if extremes > 0 {
		fmt.Fprintln(table, "swarm/seed\tyardstick\tp99 before\tafter\tmean before\tafter\tfailed before\tafter\t")
	}
	for i, p := range pairs {
		if i < extremes || i >= len(pairs)-extremes {
			fmt.Fprintf(table, "%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%d\t%d\t\n",
				p.label, p.after.YardstickS, p.before.P99S, p.after.P99S, p.before.MeanS, p.after.MeanS, p.before.Failed, p.after.Failed)
		}
	}
	table.Flush()

	fmt.Fprintf(w, "\n%-30s %8s %8s %8s  95%% interval\n", fmt.Sprint(len(pairs), " swarms"), "before", "after", "change")
	for _, ch := range c.Changes {
		fmt.Fprintf(w, "%-30s %8.3f %8.3f %+8.3f  [%+.3f, %+.3f]%s\n", ch.Name, ch.Before, ch.After, ch.After-ch.Before, ch.Low, ch.High, c.verdict(ch))
	}
}

// verdict says whether a change is clear. A bootstrap of a few swarms cannot tell.
func (c Comparison) verdict(ch Change) string {
	const fewest = 8
	if ch.Name == efficiencyName {
		ch = Change{Low: -ch.High, High: -ch.Low}
	}
	switch {
	case len(c.pairs) < fewest:
		return ""
	case ch.High < 0:
		return "  better"
	case ch.Low > 0:
		return "  WORSE"
	}
	return ""
}
