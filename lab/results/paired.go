package results

import (
	"fmt"
	"regexp"
	"slices"
)

// ampleYardstickS divides swarms in two. Where a perfect swarm's p99 excess is lower, there is uplink to
// spare, and the wait is the scheduler's doing. The others wait mostly for bytes that nobody could send sooner.
const ampleYardstickS = 30

// Pairing compares two versions of the program on the same swarms.
type Pairing struct {
	pairs []pair
	// Problems names each run that was void, wrong or failed, and each swarm that only
	// one version ran. The tables leave them out, so with any the ratios do not count.
	Problems []string
}

// pair holds each version's sound runs of one swarm. The figures of repeated runs are averaged.
type pair struct{ old, new Set }

func (p pair) swarm() Run  { return p.old.Runs[0] }
func (p pair) ample() bool { return p.swarm().YardstickS() < ampleYardstickS }

// trial returns a key made of everything that two runs must have in common to be compared.
func (r Run) trial() string { return r.swarm() + r.conditions() }

// family names the swarms that are summed together: one scenario's seeds, or all that were drawn alike.
func (r Run) family() string { return drawNumber.ReplaceAllString(r.Scenario, "") + r.conditions() }

var drawNumber = regexp.MustCompile(`-\d+$`)

// conditions names the run's system and links, unless they are the lab's defaults.
func (r Run) conditions() (text string) {
	if r.System != "kestrel" {
		text += ", " + r.System
	}
	if r.Links != "emulated" {
		text += ", " + r.Links + " links"
	}
	return text
}

// Pair matches the runs of two sets by scenario, seed, system and links.
func Pair(oldSet, newSet Set) Pairing {
	var p Pairing
	all := slices.Concat(oldSet.Runs, newSet.Runs)
	slices.SortStableFunc(all, bySwarm)
	for _, trial := range distinct(all, Run.trial) {
		runs := pair{old: p.soundRuns(oldSet, trial), new: p.soundRuns(newSet, trial)}
		if len(runs.old.Runs) > 0 && len(runs.new.Runs) > 0 {
			p.pairs = append(p.pairs, runs)
		}
	}
	return p
}

// soundRuns returns the set's runs of one trial that count, and adds the others to the problems.
func (p *Pairing) soundRuns(s Set, trial string) Set {
	sound := Set{Label: s.Label}
	found := false
	for _, r := range s.Runs {
		if r.trial() != trial {
			continue
		}
		found = true
		if flaw := r.flaw(); flaw != "" {
			p.Problems = append(p.Problems, fmt.Sprintf("%s: %s: %s", s.Label, trial, flaw))
		} else {
			sound.Runs = append(sound.Runs, r)
		}
	}
	if !found {
		p.Problems = append(p.Problems, fmt.Sprintf("%s: %s: no run", s.Label, trial))
	}
	return sound
}

// Swarms returns a table that compares the two versions, with a row for each swarm.
func (p Pairing) Swarms() Table {
	t := Table{append([]string{"swarm", "perfect p99"}, pairedHeadings()...)}
	for _, runs := range p.pairs {
		row := []string{runs.swarm().trial(), decimal(1, runs.swarm().YardstickS())}
		t = append(t, append(row, pairedCells([]pair{runs})...))
	}
	return t
}

// Sums has a row for each family of swarms. If only some of a family have uplink to spare, a row for each kind follows.
func (p Pairing) Sums() Table {
	t := Table{append([]string{"sums", "pairs"}, pairedHeadings()...)}
	addRow := func(name string, pairs []pair) {
		t = append(t, append([]string{name, fmt.Sprint(len(pairs))}, pairedCells(pairs)...))
	}
	familyOf := func(runs pair) string { return runs.swarm().family() }
	for _, family := range distinct(p.pairs, familyOf) {
		var ample, scarce []pair
		for _, runs := range p.pairs {
			switch {
			case familyOf(runs) != family:
			case runs.ample():
				ample = append(ample, runs)
			default:
				scarce = append(scarce, runs)
			}
		}
		addRow(family, slices.Concat(ample, scarce))
		if len(ample) > 0 && len(scarce) > 0 {
			addRow(fmt.Sprintf("%s, perfect p99 under %d s", family, ampleYardstickS), ample)
			addRow(family+", the others", scarce)
		}
	}
	return t
}

func pairedHeadings() []string {
	return []string{"old p99", "new p99", "new/old", "old mean", "new mean", "new/old"}
}

// pairedCells sums each version's p99 and mean excess over the pairs, and gives their ratios.
func pairedCells(pairs []pair) (cells []string) {
	for _, figure := range []excess{p99Excess, meanExcess} {
		var oldSum, newSum float64
		for _, runs := range pairs {
			oldSum += runs.old.average(figure)
			newSum += runs.new.average(figure)
		}
		ratio := "none" // Prefetching can make an excess negative, and a ratio would then mislead.
		if oldSum > 0 {
			ratio = decimal(3, newSum/oldSum)
		}
		cells = append(cells, decimal(1, oldSum), decimal(1, newSum), ratio)
	}
	return cells
}

// distinct lists the items' names, each where it first occurs.
func distinct[T any](items []T, name func(T) string) (names []string) {
	for _, item := range items {
		if !slices.Contains(names, name(item)) {
			names = append(names, name(item))
		}
	}
	return names
}
