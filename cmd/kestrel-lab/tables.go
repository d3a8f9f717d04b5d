//go:build linux

package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/lab/results"
)

func newTables() *cobra.Command {
	var runsDir string
	cmd := &cobra.Command{
		Use:   "tables PAGE.md",
		Short: "Rewrite the tables and plots of a Markdown page from the reports of runs",
		Long: `Rewrite the tables and plots of a Markdown page from the reports of runs.
Each lies between two comments, and the rest of the page is left alone:

  <!-- lab versus: before = old/home-links-*; now = new/home-links-* -->
  <!-- end -->

After the colon come sets of runs, each a label and a pattern of folders within --runs. Before it:

  runs             a row for each run
  ratios           the p99 ratio and mean ratio of each set
  versus           p99 excess seed by seed, with a column for each set, and the ratios of their sums
  figures          the mean and range of every figure, with a column for each set
  excess FILE.svg  a plot of the excess of all turns, with a line for each set
  swarms FILE.svg  a plot of each run's p99 excess against its ideal's`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return results.UpdatePage(args[0], runsDir) },
	}
	cmd.Flags().StringVar(&runsDir, "runs", "out", "the `folder` that holds the runs")
	return cmd
}
