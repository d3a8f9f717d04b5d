//go:build linux

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/lab/results"
)

func newRatios() *cobra.Command {
	return &cobra.Command{
		Use:   "ratios FOLDER...",
		Short: "Print the p99 ratio and the mean ratio of all the runs in or below some folders",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, folders []string) error {
			set, err := results.Load("", folders...)
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s\nmean ratio: %.3f\np99 ratio: %.3f\n",
				results.Runs([]results.Set{set}).Markdown(), set.MeanRatio(), set.P99Ratio())
			if set.Flawed() > 0 {
				return fmt.Errorf("the ratios do not count: %d of %d runs were void, or had a wrong or failed turn", set.Flawed(), len(set.Runs))
			}
			return nil
		},
	}
}
