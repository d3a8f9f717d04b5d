//go:build linux

package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// planFlags say how a verb draws a plan from a scenario.
type planFlags struct {
	seed     int64
	fraction float64
	stagedS  float64
}

func (f *planFlags) addTo(cmd *cobra.Command) {
	cmd.Flags().Int64Var(&f.seed, "seed", 0, "use this random seed in place of the scenario's own")
	cmd.Flags().Float64Var(&f.fraction, "fraction", 1, "run only this share of each group of donors and chatters, so that a large scenario fits a small machine")
	cmd.Flags().Float64Var(&f.stagedS, "staged", 0, "stage each new model for this many `seconds` before its release, and put off the rest of the scenario as long")
}

func (f *planFlags) plan(cmd *cobra.Command, path string) (*plan.Plan, error) {
	s, err := scenario.Load(path)
	if err != nil {
		return nil, err
	}
	if err := s.Reduce(f.fraction); err != nil {
		return nil, err
	}
	if err := s.Stage(f.stagedS); err != nil {
		return nil, err
	}
	if cmd.Flags().Changed("seed") {
		return plan.New(s, f.seed), nil
	}
	return plan.New(s, s.Seed), nil
}
