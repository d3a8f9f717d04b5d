//go:build linux

package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/sweep"
)

type sweepFlags struct {
	simFlags
	seeds        int
	worst        int
	out, against string
	variants     []string
}

func newSweep() *cobra.Command {
	var f sweepFlags
	cmd := &cobra.Command{
		Use:   "sweep FILE-or-FOLDER...",
		Short: "Simulate many scenarios on all cores, and sum up or compare the results",
		Args:  cobra.MinimumNArgs(1),
		RunE:  f.profiled(f.run),
	}
	f.addTo(cmd)
	flags := cmd.Flags()
	flags.IntVar(&f.seeds, "seeds", 1, "run each scenario with this many seeds, counting up from its own")
	flags.BoolVar(&f.Explain, "explain", false, "also show what the turns waited for, and why uplinks idled")
	flags.IntVar(&f.worst, "worst", 10, "how many of the swarms that did worst to list one by one")
	flags.StringVar(&f.out, "out", "", "write the results to this file")
	flags.StringVar(&f.against, "against", "", "compare the results with those in this file")
	flags.StringArrayVar(&f.variants, "vs", nil, "run again with these settings as well, and compare; may be repeated")
	return cmd
}

func (f *sweepFlags) run(cmd *cobra.Command, args []string) error {
	plans, err := f.plans(cmd, args)
	if err != nil {
		return err
	}
	swarms, err := sweep.PrepareAll(cmd.Context(), plans, f.cacheDir)
	if err != nil {
		return err
	}
	simulate := func(settings ...string) ([]sweep.Outcome, error) {
		opts, err := f.options(settings...)
		if err != nil {
			return nil, err
		}
		return sweep.Run(cmd.Context(), swarms, opts)
	}
	outcomes, err := simulate()
	if err != nil {
		return err
	}
	w := cmd.OutOrStdout()
	if err := f.report(w, outcomes); err != nil {
		return err
	}
	for _, variant := range f.variants {
		varied, err := simulate(strings.Split(variant, ",")...)
		if err != nil {
			return err
		}
		fmt.Fprintf(w, "\nWith %s:\n", variant)
		if err := printComparison(w, outcomes, varied, f.worst/2); err != nil {
			return err
		}
	}
	return nil
}

func (f *sweepFlags) report(w io.Writer, outcomes []sweep.Outcome) error {
	sweep.Summarise(w, outcomes, f.worst)
	if f.out != "" {
		if err := sweep.Save(f.out, outcomes); err != nil {
			return err
		}
	}
	if f.against == "" {
		return nil
	}
	before, err := sweep.Load(f.against)
	if err != nil {
		return err
	}
	fmt.Fprintf(w, "\nAgainst %s:\n", f.against)
	return printComparison(w, before, outcomes, f.worst/2)
}

// plans draws the plans of the scenarios that the arguments name.
func (f *sweepFlags) plans(cmd *cobra.Command, args []string) (plans []*plan.Plan, _ error) {
	for _, arg := range args {
		paths, _ := filepath.Glob(filepath.Join(arg, "*.yaml"))
		if len(paths) == 0 {
			paths = []string{arg}
		}
		for _, path := range paths {
			p, err := f.plan(cmd, path)
			if err != nil {
				return nil, err
			}
			for i := range int64(f.seeds) {
				plans = append(plans, plan.New(p.Scenario, p.Seed+i))
			}
		}
	}
	return plans, nil
}
