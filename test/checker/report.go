//go:build linux

package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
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
	}
	reportSpread(w, "a turn took", v.took)
	reportSpread(w, "its excess", v.excess)

	const shown = 8
	for p := verified; p <= survives; p++ {
		broken := v.broken[p]
		if len(broken) == 0 {
			fmt.Fprintf(w, "promise %d: kept\n", p)
			continue
		}
		fmt.Fprintf(w, "promise %d: BROKEN %d times\n", p, len(broken))
		for _, how := range broken[:min(shown, len(broken))] {
			fmt.Fprintln(w, "   ", how)
		}
	}
	if len(v.broken) > 0 {
		return errors.New("a promise was broken")
	}
	return nil
}

func reportSpread(w io.Writer, what string, times []time.Duration) {
	if len(times) == 0 {
		return
	}
	slices.Sort(times)
	percentile := func(p int) float64 { return times[(len(times)*p+99)/100-1].Seconds() }
	fmt.Fprintf(w, "%s: p50 %.2f s, p99 %.2f s, max %.2f s\n", what, percentile(50), percentile(99), percentile(100))
}
