package results

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/lab/report"
)

// runOf is a sound run whose mean excess is a tenth of its p99.
func runOf(scenario string, perfectP99, p99 report.Seconds, changes ...func(*report.Report)) Run {
	r := &report.Report{Scenario: scenario, Seed: 1, System: "kestrel", Links: "emulated"}
	r.ExcessS.P99 = p99
	r.MeanExcessS = p99 / 10
	r.IdealExcessS.P99 = 2 * perfectP99
	r.BestExcessS.P99 = perfectP99
	for _, change := range changes {
		change(r)
	}
	return Run{Report: r}
}

func TestPairedSums(t *testing.T) {
	void := func(r *report.Report) { r.Void = true }
	failed := func(r *report.Report) { r.Failed = 2 }
	calibrated := func(r *report.Report) { r.Links = "calibrated" }
	p := Pair(
		Set{"old", []Run{
			runOf("large-1", 5, 60), runOf("large-2", 29, 40), runOf("large-3", 30, 100),
			runOf("large-4", 5, 500, void), runOf("large-5", 5, 500), runOf("large-6", 5, 500),
			runOf("large-1", 5, 80, calibrated),
		}},
		Set{"new", []Run{
			runOf("large-1", 5, 10), runOf("large-1", 5, 30), runOf("large-2", 29, 30), runOf("large-3", 30, 90),
			runOf("large-4", 5, 1), runOf("large-5", 5, 1, failed),
			runOf("large-1", 5, 20, calibrated),
		}},
	)

	var sums []string
	for _, row := range p.Sums()[1:] {
		sums = append(sums, strings.Join(row, "|"))
	}
	wantSums := []string{
		"large|3|200.0|140.0|0.700|20.0|14.0|0.700",
		"large, perfect p99 under 30 s|2|100.0|50.0|0.500|10.0|5.0|0.500",
		"large, the others|1|100.0|90.0|0.900|10.0|9.0|0.900",
		"large, calibrated links|1|80.0|20.0|0.250|8.0|2.0|0.250",
	}
	if !slices.Equal(sums, wantSums) {
		t.Errorf("got the sums\n%s", strings.Join(sums, "\n"))
	}
	wantProblems := []string{"old: large-4, seed 1: void", "new: large-5, seed 1: 2 failed", "new: large-6, seed 1: no run"}
	if !slices.Equal(p.Problems, wantProblems) {
		t.Errorf("got the problems %q", p.Problems)
	}
}
