//go:build linux

package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/lab/fluid"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/sim"
	"github.com/kestrel-commons/kestrel/lab/workload"
)

func newSim() *cobra.Command {
	var (
		draw     planFlags
		chunkKiB uint16
	)
	cmd := &cobra.Command{
		Use:   "sim FILE",
		Short: "Sketch a scenario in virtual time, on one core: the real policy, but no sockets, disks or faults",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := draw.plan(cmd, args[0])
			if err != nil {
				return err
			}
			dir, err := os.MkdirTemp("", "kestrel-sim")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			needs, err := workload.Needs(cmd.Context(), p, dir)
			if err != nil {
				return err
			}
			result, err := sim.Run(p, needs, int(chunkKiB))
			if err != nil {
				return err
			}
			printSketch(cmd.OutOrStdout(), p, needs, result)
			return nil
		},
	}
	draw.addTo(cmd)
	cmd.Flags().Uint16Var(&chunkKiB, "chunk-kib", 256, "the size of a chunk, at real size")
	return cmd
}

func printSketch(w io.Writer, p *plan.Plan, needs [][]plan.Need, r sim.Result) {
	var excess, ideal, lone []report.Seconds
	var neededMB float64
	for id, idealStalls := range fluid.Ideal(p, needs) {
		for turn, stallS := range r.StallsS[id] {
			need := needs[id][turn]
			m := p.Scenario.Model(p.Nodes[id].Chat.Model)
			floorS := need.FloorS(m, p.Nodes[id].Link)
			excess = append(excess, report.Seconds(stallS-floorS))
			ideal = append(ideal, report.Seconds(idealStalls[turn]-floorS))
			neededMB += need.MB(m)
		}
	}
	for _, s := range r.LoneMissesS {
		lone = append(lone, report.Seconds(s))
	}
	row := func(name string, sample []report.Seconds) {
		s := report.SpreadOf(sample)
		fmt.Fprintf(w, "%-12s p50 %7.2f   p99 %7.2f   max %7.2f\n", name, float64(s.P50), float64(s.P99), float64(s.Max))
	}
	row("excess", excess)
	row("ideal excess", ideal)
	row("lone miss", lone)
	fmt.Fprintf(w, "overfetch %.3f, seed share %.4f, %.2f writes a megabyte, %d dials\n", float64(r.ReceivedBytes)/1e6/neededMB,
		float64(r.SeedBytes)/float64(r.ReceivedBytes), float64(r.Writes)/neededMB, r.Dials)
}
