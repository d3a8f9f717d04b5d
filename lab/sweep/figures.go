package sweep

import (
	"slices"

	"github.com/kestrel-commons/kestrel/lab/sim"
	"github.com/kestrel-commons/kestrel/lab/uplinks"
)

// Totals holds the figures of one swarm, or their sums over several.
type Totals struct {
	Swarms, Turns, Failed int
	// P99S and YardstickS are the p99 excess of the swarm, and the lower of the two ideal swarms' p99 excesses.
	P99S, YardstickS float64
	// MeanS and IdealMeanS are the mean excess of the swarm, and that of the ideal swarm.
	MeanS, IdealMeanS float64
	// FirstP50S and LaterP50S are the median excess of the chats' first turns, and that of their later turns.
	FirstP50S, LaterP50S float64
	// Repairing is how many swarms lost a donor, and so had copies to replace.
	Repairing int
	// RepairS is how many seconds a swarm's longest repair took.
	RepairS float64
	sim.Traffic
	// PeakBytes is the capacity of the uplinks at the peak, and PeakNeededBytes is how much of it the current turns needed.
	PeakBytes, PeakNeededBytes float64
}

// Totals returns the swarm's figures.
func (o *Outcome) Totals() Totals {
	t := Totals{Swarms: 1, Turns: len(o.Turns), Traffic: o.Traffic, Repairing: min(len(o.RepairsS), 1), RepairS: Percentile(o.RepairsS, 100)}
	peak := o.Uplinks.Peak.Total()
	t.PeakBytes = peak.CapacityBytes
	t.PeakNeededBytes = peak.Bytes[uplinks.Needed]
	var excess, ideal, best, first, later []float64
	for _, turn := range o.Turns {
		if turn.Failed {
			t.Failed++
		}
		if turn.Liar {
			continue
		}
		excess = append(excess, turn.ExcessS())
		ideal = append(ideal, turn.IdealStallS-turn.FloorS)
		best = append(best, turn.BestStallS-turn.FloorS)
		if turn.Turn.Turn == 0 {
			first = append(first, turn.ExcessS())
		} else {
			later = append(later, turn.ExcessS())
		}
	}
	t.P99S = Percentile(excess, 99)
	t.YardstickS = min(Percentile(ideal, 99), Percentile(best, 99))
	t.MeanS = mean(excess)
	t.IdealMeanS = mean(ideal)
	t.FirstP50S = Percentile(first, 50)
	t.LaterP50S = Percentile(later, 50)
	return t
}

func (t *Totals) add(u Totals) {
	t.Swarms += u.Swarms
	t.Turns += u.Turns
	t.Failed += u.Failed
	t.P99S += u.P99S
	t.YardstickS += u.YardstickS
	t.MeanS += u.MeanS
	t.IdealMeanS += u.IdealMeanS
	t.FirstP50S += u.FirstP50S
	t.LaterP50S += u.LaterP50S
	t.Repairing += u.Repairing
	t.RepairS += u.RepairS
	t.PeakBytes += u.PeakBytes
	t.PeakNeededBytes += u.PeakNeededBytes
	t.Add(u.Traffic)
}

// MarginS is the p99 excess less the yardstick.
func (t Totals) MarginS() float64 { return t.P99S - t.YardstickS }

// EfficiencyPercent is the share of the uplinks that carried what the current turns needed at the peak, or zero if there was none.
func (t Totals) EfficiencyPercent() float64 { return 100 * ratio(t.PeakNeededBytes, t.PeakBytes) }

// efficiencyName names the only figure of which more is better.
const efficiencyName = "efficiency, %"

// A figure is a ratio of sums over swarms.
type figure struct {
	name string
	of   func(Totals) float64
}

func figures() []figure {
	return []figure{
		{"p99 ratio", func(t Totals) float64 { return ratio(t.P99S, t.YardstickS) }},
		{"mean ratio", func(t Totals) float64 { return ratio(t.MeanS, t.IdealMeanS) }},
		{"failed turns", func(t Totals) float64 { return float64(t.Failed) }},
		{"margin, s", func(t Totals) float64 { return ratio(t.MarginS(), t.Swarms) }},
		{"first turns' median excess, s", func(t Totals) float64 { return ratio(t.FirstP50S, t.Swarms) }},
		{"later turns' median excess, s", func(t Totals) float64 { return ratio(t.LaterP50S, t.Swarms) }},
		{efficiencyName, Totals.EfficiencyPercent},
		{"seed repeats", func(t Totals) float64 { return ratio(t.SeedBytes, t.SeedDistinctBytes) }},
		{"seed share, %", func(t Totals) float64 { return 100 * ratio(t.SeedToChatterBytes, t.ChatterBytes) }},
		{"tracker share, %", func(t Totals) float64 { return 100 * ratio(t.CircuitBytes, t.ChatterBytes) }},
		{"overfetch", func(t Totals) float64 { return ratio(t.ChatterBytes, t.NeededBytes) }},
		{"donors' bytes per byte needed", func(t Totals) float64 { return ratio(t.DonorBytes, t.NeededBytes) }},
		{"longest repair, s", func(t Totals) float64 { return ratio(t.RepairS, t.Repairing) }},
		{"control bytes, %", func(t Totals) float64 { return 100 * ratio(t.ControlBytes, t.NeededBytes) }},
		{"messages per MB", func(t Totals) float64 { return 1e6 * ratio(t.Messages, t.NeededBytes) }},
		{"lookups per GB", func(t Totals) float64 { return 1e9 * ratio(t.Lookups, t.NeededBytes) }},
		{"dials per GB", func(t Totals) float64 { return 1e9 * ratio(t.Dials, t.NeededBytes) }},
	}
}

type number interface{ int | int64 | float64 }

// ratio returns part divided by whole, or zero if whole is zero.
func ratio[P, W number](part P, whole W) float64 {
	if whole == 0 {
		return 0
	}
	return float64(part) / float64(whole)
}

func mean(sample []float64) float64 {
	sum := 0.0
	for _, x := range sample {
		sum += x
	}
	return ratio(sum, len(sample))
}

// Percentile returns the p'th percentile by nearest rank, or zero for an empty sample.
func Percentile(sample []float64, p int) float64 {
	if len(sample) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(sample))[max(len(sample)*p+99, 100)/100-1]
}
