// Package results sums up finished runs: as the ratios that docs/contributing/scenarios.md
// defines for a set of swarms, and as the tables and plots of a Markdown page.
package results

import (
	"cmp"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/lab/report"
)

// Run is what one run of the lab wrote.
type Run struct {
	*report.Report
	EachTurn []report.Turn
}

// flaw says why the run's figures do not count, or is empty.
func (r Run) flaw() string {
	switch {
	case r.Wrong > 0:
		return fmt.Sprintf("%d wrong", r.Wrong)
	case r.Failed > 0:
		return fmt.Sprintf("%d failed", r.Failed)
	case r.Void:
		return "void"
	}
	return ""
}

// swarm names the scenario and seed. Runs with the same name had the same nodes and turns.
func (r Run) swarm() string { return fmt.Sprintf("%s, seed %d", r.Scenario, r.Seed) }

func bySwarm(a, b Run) int {
	// Shorter names first, so that drawn-9 comes before drawn-10.
	return cmp.Or(len(a.Scenario)-len(b.Scenario), cmp.Compare(a.Scenario, b.Scenario), cmp.Compare(a.Seed, b.Seed))
}

// Set is some runs that belong together, such as those of one version of the program.
type Set struct {
	Label string
	Runs  []Run
}

// Load reads every run that lies in or below the folders. It is an error if one has none.
func Load(label string, folders ...string) (Set, error) {
	set := Set{Label: label}
	for _, folder := range folders {
		before := len(set.Runs)
		err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.Name() != "report.json" {
				return err
			}
			r, turns, err := report.Read(filepath.Dir(path))
			set.Runs = append(set.Runs, Run{r, turns})
			return err
		})
		if err != nil {
			return Set{}, err
		}
		if len(set.Runs) == before {
			return Set{}, fmt.Errorf("%s holds no report.json; name the --out folders of finished runs", folder)
		}
	}
	slices.SortStableFunc(set.Runs, bySwarm)
	return set, nil
}

// excess picks one of a run's figures of excess.
type excess func(Run) report.Seconds

func (s Set) sum(figure excess) (sum float64) {
	for _, r := range s.Runs {
		sum += float64(figure(r))
	}
	return sum
}

func (s Set) average(figure excess) float64 { return s.sum(figure) / float64(len(s.Runs)) }

func p99Excess(r Run) report.Seconds  { return r.ExcessS.P99 }
func meanExcess(r Run) report.Seconds { return r.MeanExcessS }

// P99Ratio is the sum of the runs' p99 excesses over the sum of the lower of their two ideals' p99s.
func (s Set) P99Ratio() float64 { return s.sum(p99Excess) / s.sum(Run.YardstickS) }

// MeanRatio is the sum of the runs' mean excesses over the sum of the ideal's.
func (s Set) MeanRatio() float64 {
	return s.sum(meanExcess) / s.sum(func(r Run) report.Seconds { return r.IdealMeanExcessS })
}

// Flawed counts the runs that were void, or had a wrong or failed turn. With any, the ratios do not count.
func (s Set) Flawed() (n int) {
	for _, r := range s.Runs {
		if r.flaw() != "" {
			n++
		}
	}
	return n
}
