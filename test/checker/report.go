//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

// report prints the verdict, and fails unless every promise was kept.
func (v *verdict) report(w io.Writer) error {
	for _, name := range slices.Sorted(maps.Keys(v.counts)) {
		fmt.Fprintf(w, "%7d %s\n", v.counts[name], name)
	}
	for _, note := range v.notes {
		fmt.Fprintln(w, note)
	}
	if len(v.took) == 0 {
		v.broken[exact] = append(v.broken[exact], "no turn succeeded")
	} else {
		slices.Sort(v.took)
		fmt.Fprintf(w, "a turn took: p50 %.2f s, p99 %.2f s, max %.2f s\n",
			percentile(v.took, 50).Seconds(), percentile(v.took, 99).Seconds(), percentile(v.took, 100).Seconds())
	}
	reportExcess(w, v.excessS, v.labExcessS)
	for _, gap := range v.gaps {
		fmt.Fprintln(w, "NOT SHOWN:", gap)
	}

	const shown = 8
	last := survives
	if v.counts["rates measured"] > 0 {
		last = caps
	}
	for p := verified; p <= last; p++ {
		broken := v.broken[p]
		if len(broken) == 0 {
			fmt.Fprintf(w, "%v: kept\n", p)
			continue
		}
		fmt.Fprintf(w, "%v: BROKEN %d times\n", p, len(broken))
		for _, how := range broken[:min(shown, len(broken))] {
			fmt.Fprintln(w, "   ", how)
		}
	}
	if len(v.broken) > 0 {
		return errors.New("a promise was broken")
	}
	if len(v.gaps) > 0 {
		return errors.New("the record does not show all that it must")
	}
	return nil
}

// percentile returns the p'th percentile of a sorted list, by nearest rank.
func percentile[T any](sorted []T, p int) T { return sorted[(len(sorted)*p+99)/100-1] }
