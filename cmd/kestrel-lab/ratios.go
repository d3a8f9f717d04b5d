//go:build linux

package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/lab/results"
)

func newRatios() *cobra.Command {
	var against []string
	cmd := &cobra.Command{
		Use:   "ratios FOLDER...",
		Short: "Print the p99 ratio and the mean ratio of all the runs in or below some folders",
		Long: `Print the p99 ratio and the mean ratio of all the runs in or below some folders.

The ratios are over the ideal swarms' excess. With --against they are over the excess of
an older version instead, whose runs are paired with these by scenario, seed, system and links.`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, folders []string) error {
			set, err := results.Load("new", folders...)
			if err != nil {
				return err
			}
			if len(against) == 0 {
				return printRatiosOverIdeal(cmd.OutOrStdout(), set)
			}
			old, err := results.Load("old", against...)
			if err != nil {
				return err
			}
			return printPairing(cmd.OutOrStdout(), results.Pair(old, set))
		},
	}
	cmd.Flags().StringArrayVar(&against, "against", nil, "a `folder` with an older version's runs of the same swarms; may be repeated")
	return cmd
}

func printRatiosOverIdeal(w io.Writer, set results.Set) error {
	fmt.Fprintf(w, "%s\nmean ratio: %.3f\np99 ratio: %.3f\n", results.Runs([]results.Set{set}).Markdown(), set.MeanRatio(), set.P99Ratio())
	if set.Flawed() > 0 {
		return fmt.Errorf("the ratios do not count: %d of %d runs were void, or had a wrong or failed turn", set.Flawed(), len(set.Runs))
	}
	return nil
}

func printPairing(w io.Writer, p results.Pairing) error {
	fmt.Fprintf(w, "%s\n%s", p.Swarms().Markdown(), p.Sums().Markdown())
	if len(p.Problems) > 0 {
		return fmt.Errorf("the ratios do not count, since they leave these out:\n  %s", strings.Join(p.Problems, "\n  "))
	}
	return nil
}
