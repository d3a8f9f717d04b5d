//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/lab/member"
	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/report"
	"github.com/kestrel-commons/kestrel/lab/run"
	"github.com/kestrel-commons/kestrel/lab/slowclock"
	"github.com/kestrel-commons/kestrel/lab/virtual/clock"
)

const mainPackage = "github.com/kestrel-commons/kestrel/cmd/kestrel-lab"

const noProfileHelp = "publish the models without a usage profile (a list of the most used experts), as the headline benchmark does"

func newRun() *cobra.Command {
	var (
		opts      run.Options
		draw      planFlags
		noProfile bool
		birthday  bool
		slow      int
	)
	cmd := &cobra.Command{
		Use:   "run FILE --out DIR",
		Short: "Run a scenario, and write turns.jsonl, report.json and report.html",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			p, err := draw.plan(cmd, args[0])
			if err != nil {
				return err
			}
			if err := slowDown(cmd, slow, opts.Links); err != nil {
				return err
			}
			if birthday && opts.Links != member.KernelLinks {
				return errors.New("--birthday needs --links kernel")
			}
			if runsPackages := opts.Links != member.KernelLinks || opts.System == "packages"; opts.Drafts && !runsPackages {
				return errors.New("on kernel links, --drafts needs --system packages")
			}
			p.Birthday = birthday
			opts.UsageProfile = !noProfile && opts.System != "libtorrent" // libtorrent cannot use a profile.
			return runPlan(cmd, p, opts)
		},
	}
	draw.addTo(cmd)
	flags := cmd.Flags()
	flags.StringVar(&opts.Out, "out", "", "the `folder` for the results, the logs and the nodes' disks")
	flags.StringVar(&opts.SecondDisk, "second-disk", "", "a `folder` on another disk for half of the nodes' disks, if the first is too small")
	flags.StringVar(&opts.System, "system", "kestrel", "what to run: kestrel, seed-only, or on kernel links packages or libtorrent")
	flags.StringVar(&opts.Links, "links", "emulated", "how nodes are connected: emulated, virtual or kernel")
	flags.IntVar(&slow, "slow", 1, "make each second of the run last `N`, so that it needs N times fewer cores; only on emulated links")
	flags.IntVar(&opts.ChunkKiB, "chunk-kib", 256, "the size of a chunk in KiB, before the scenario's scale shrinks it")
	flags.BoolVar(&noProfile, "no-profile", false, noProfileHelp)
	flags.BoolVar(&birthday, "birthday", false, "let cone and symmetric NATs meet by birthday punches, which the scenarios' rules forbid; only on kernel links")
	flags.BoolVar(&opts.Drafts, "drafts", false, "have engines guess ahead while they wait, as llama.cpp does; the scenarios' rules leave that out")
	flags.BoolVar(&opts.Keep, "keep", false, "keep the nodes' data folders in DIR/nodes after the run")
	flags.BoolVar(&opts.Debug, "debug", false, "have the nodes log in detail")
	flags.IntVar(&opts.Profile, "profile", 0, "write CPU and heap profiles of `N` nodes of each group to DIR/profiles")
	cobra.CheckErr(cmd.MarkFlagRequired("out"))
	return cmd
}

// slowDown starts this program again, unless its clock is already slowed by the factor.
func slowDown(cmd *cobra.Command, factor int, links string) error {
	switch {
	case factor > 1 && links == member.KernelLinks:
		return errors.New("--slow cannot slow the kernel's timers; use emulated or virtual links")
	case factor > 1 && links == member.VirtualLinks:
		return errors.New("virtual links take as long as the machine needs, so leave out --slow")
	}
	return slowclock.Ensure(cmd.Context(), factor, mainPackage, cmd.ErrOrStderr())
}

// atRealSize returns the plan with scale 1. Its swarm is the same, and its times mean the same.
func atRealSize(p *plan.Plan, progress io.Writer) *plan.Plan {
	if p.Scenario.Scale == 1 {
		return p
	}
	fmt.Fprintf(progress, "packets do not show which bytes are weights, so this run has them at real size, and not at scale %v\n", p.Scenario.Scale)
	unscaled := *p.Scenario
	unscaled.Scale = 1
	return plan.New(&unscaled, p.Seed)
}

func runPlan(cmd *cobra.Command, p *plan.Plan, opts run.Options) error {
	if opts.ChunkKiB < 1 {
		return errors.New("--chunk-kib must be positive")
	}
	bench, err := benchFor(opts.System, opts.Links)
	self, selfErr := os.Executable()
	if err := cmp.Or(err, selfErr); err != nil {
		return err
	}
	if opts.Links == member.VirtualLinks {
		self, err = clock.Recipe().OfThisProgram(cmd.Context(), mainPackage, cmd.ErrOrStderr())
		if err != nil {
			return fmt.Errorf("virtual links need Go and this program's checkout, to build nodes with a virtual clock: %w", err)
		}
		p = atRealSize(p, cmd.ErrOrStderr())
	}
	opts.Connect = bench.connect
	opts.NodeCommand = []string{self, "node"}
	opts.Progress = cmd.ErrOrStderr()

	ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	record, err := run.Run(ctx, p, opts)
	if err != nil {
		return err
	}
	r := report.New(record)
	if err := r.Write(opts.Out); err != nil {
		return err
	}
	fmt.Fprint(cmd.OutOrStdout(), r.Summary())
	if r.Err() != nil {
		return errReported
	}
	return nil
}
