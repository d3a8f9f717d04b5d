package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/node/limits"
)

// A node stops its own traffic when its owner's limits say so. This file does that for what commands send without a node.

// stopReason says why some limits allow this machine no traffic now, or returns "" if they allow it.
func (env *environment) stopReason(l limits.Limits) string {
	// If the count of traffic cannot be read, the limits that do not depend on it still hold.
	traffic, _ := limits.ReadStatus(env.dir.TrafficFile(), l, env.dir.OtherTrafficFiles(env.dir.TrafficFile())...)
	return traffic.Paused
}

// meterDownload returns what keeps the reading of a web model to max-download, and counts it. Once that count reaches the
// monthly cap, whileUnpaused ends the command.
func (env *environment) meterDownload() *limits.Download {
	_, atStart, _ := env.nextSettings() // Another setting that is wrong is no concern of this command.
	given := atStart
	if runsNodes(env.cmd) {
		given = env.node.limits
	}
	ledger := env.dir.PublishingTrafficFile()
	// A flag holds until the same setting is changed.
	return limits.NewDownload(ledger, func() limits.Limits {
		_, l, _ := env.nextSettings()
		if l.MaxDownload == atStart.MaxDownload {
			l.MaxDownload = given.MaxDownload
		}
		if l.MonthlyCap == atStart.MonthlyCap {
			l.MonthlyCap = given.MonthlyCap
		}
		return l
	}, env.dir.OtherTrafficFiles(ledger)...)
}

// checkOnline refuses an operator's command while offline is set. Such a command does not go on without the network,
// because it asks the trackers whether this folder has missed a change.
func (env *environment) checkOnline() error {
	// A limit that cannot be read must not count as none. Another setting that is wrong is no concern of this command.
	flags, _ := blankSettings()
	for _, name := range []string{"offline", "paused", "quiet-hours", "monthly-cap", "max-download"} {
		value := cmp.Or(os.Getenv(settings.Variable(name)), settings.Saved(env.configPath, name), settings.Saved(env.defaultsPath, name))
		if value == "" || slices.Contains(env.typedSettings, name) {
			continue
		}
		if err := flags.Lookup(name).Value.Set(value); err != nil {
			return fmt.Errorf("the limit %s, in the settings or in %s, cannot be read: %w", name, settings.Variable(name), err)
		}
	}
	if _, l, _ := env.nextSettings(); l.Offline {
		return fmt.Errorf("this machine is set to be offline, and `%s` needs the network; run `kestrel config --unset offline`, "+
			"or set KESTREL_OFFLINE=false for this command", env.cmd.CommandPath())
	}
	return nil
}

// runsNodes reports whether a command is one of the operator's that run a tracker or a seed. Those start during a pause.
func runsNodes(cmd *cobra.Command) bool {
	return slices.Contains([]string{"host", "share", "seed", "tracker"}, cmd.Name())
}

func (env *environment) declareDespitePause(cmd *cobra.Command) {
	cmd.Flags().BoolVar(&env.despitePause, "despite-pause", false,
		"let this command use the network during a pause, in quiet hours or at the monthly cap; the nodes stay paused")
}

// whyStopped says why the command may not use the network now, or returns "" if it may.
func (env *environment) whyStopped() string {
	switch {
	case env.despitePause:
		return ""
	case env.limiter != nil:
		return env.limiter.Paused()
	case env.cmd.Flags().Lookup("paused") != nil:
		return env.stopReason(env.node.limits)
	}
	_, saved, _ := env.nextSettings() // Another setting that is wrong is no concern of this command.
	return env.stopReason(saved)
}

// checkUnpaused returns an error if the command may not use the network now.
func (env *environment) checkUnpaused() error {
	if reason := env.whyStopped(); reason != "" {
		return fmt.Errorf("`%s` needs the network, but %s; to let only this command use it, add --despite-pause", env.cmd.CommandPath(), reason)
	}
	return nil
}

// whileUnpaused runs a task that uses the network. It returns the error of checkUnpaused if the task may not begin, or if a
// pause has ended it.
func (env *environment) whileUnpaused(ctx context.Context, task func(context.Context) error) error {
	const checkEvery = 250 * time.Millisecond
	if err := env.checkUnpaused(); err != nil {
		return err
	}
	watched, stop := ctxtime.Watch(ctx, checkEvery, func(context.Context) error { return env.checkUnpaused() })
	defer stop()
	err := task(watched)
	if paused := watched.Err() != nil && ctx.Err() == nil; err != nil && paused {
		return context.Cause(watched)
	}
	return err
}

// obeyPauses makes a command that needs the network run only while traffic is allowed, unless it is given --despite-pause.
func (env *environment) obeyPauses(cmd *cobra.Command) *cobra.Command {
	env.declareDespitePause(cmd)
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		return env.whileUnpaused(cmd.Context(), func(ctx context.Context) error {
			cmd.SetContext(ctx)
			return run(cmd, args)
		})
	}
	return cmd
}

// obeyPausesUnlessListing is like obeyPauses, for a command that only reads the operator's folder if it is given nothing to change.
func (env *environment) obeyPausesUnlessListing(cmd *cobra.Command) *cobra.Command {
	list := cmd.RunE
	change := env.obeyPauses(cmd).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 || cmd.Flags().Changed("add") || cmd.Flags().Changed("remove") {
			return change(cmd, args)
		}
		return list(cmd, args)
	}
	return cmd
}
