//go:build linux

package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/lab/sweep"
)

func newCompare() *cobra.Command {
	var extremes int
	cmd := &cobra.Command{
		Use:   "compare BEFORE AFTER",
		Short: "Compare the results of two sweeps, with paired confidence intervals",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			before, err := sweep.Load(args[0])
			if err != nil {
				return err
			}
			after, err := sweep.Load(args[1])
			if err != nil {
				return err
			}
			return printComparison(cmd.OutOrStdout(), before, after, extremes)
		},
	}
	cmd.Flags().IntVar(&extremes, "extremes", 5, "how many swarms to list at each end: those whose p99 excess rose most, and those whose fell most")
	return cmd
}

func printComparison(w io.Writer, before, after []sweep.Outcome, extremes int) error {
	c, err := sweep.Compare(before, after)
	if err == nil {
		c.Print(w, extremes)
	}
	return err
}
