package report

import (
	"cmp"
	"maps"
	"slices"
)

// unexplained is the cause of whatever excess a node did not account for.
const unexplained = "unexplained"

// Slowest splits the excess of the slowest 1% of the turns that finished.
type Slowest struct {
	Turns       int     `json:"turns"`
	MeanExcessS Seconds `json:"mean_excess_seconds"`
	// ByCause splits MeanExcessS by cause.
	ByCause map[string]Seconds `json:"seconds_by_cause"`
}

// slowestOf takes the excess from the lab's own clocks, and only its split from
// the nodes. Where a node admits to more lost time than the turn has excess,
// as when prefetching won some back, its causes are scaled down alike.
func slowestOf(turns []Turn) Slowest {
	turns = where(turns, func(t Turn) bool { return !t.failed() })
	slices.SortFunc(turns, func(a, b Turn) int { return cmp.Compare(b.excessS(), a.excessS()) })
	turns = turns[:(len(turns)+99)/100]

	s := Slowest{Turns: len(turns), ByCause: map[string]Seconds{}}
	for _, t := range turns {
		excessS := float64(t.excessS())
		lostS := 0.0
		for _, seconds := range t.LostS {
			lostS += seconds
		}
		explainedS := max(0, min(excessS, lostS))
		weight := 1 / float64(len(turns))
		for cause, seconds := range t.LostS {
			s.ByCause[cause] += Seconds(weight * explainedS * ratio(seconds, lostS))
		}
		s.ByCause[unexplained] += Seconds(weight * (excessS - explainedS))
		s.MeanExcessS += Seconds(weight * excessS)
	}
	return s
}

// causes lists the causes, the costliest first.
func (s Slowest) causes() []string {
	return slices.SortedFunc(maps.Keys(s.ByCause), func(a, b string) int {
		return cmp.Or(cmp.Compare(s.ByCause[b], s.ByCause[a]), cmp.Compare(a, b))
	})
}
