package main

import (
	"context"
	"os"
	"os/exec"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/interrupt"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// After a chat at a terminal, run may start a process that goes on uploading for a while. That process lingers: it gives the data
// folder up to any command that needs it. See journal/sharing-after-a-chat.md.

const (
	keepSharingSetting = "keep-sharing"
	// usualSharingTime is the value of that setting for a user who agrees when asked.
	usualSharingTime = "10m"
	// sharingAnswerWait ends the question, so that a terminal at which nobody sits is not held up for good.
	sharingAnswerWait = 30 * time.Second
)

func declareKeepSharing(env *environment, cmd *cobra.Command) {
	cmd.Flags().DurationVar(&env.node.keepSharing, keepSharingSetting, 0,
		"after kestrel run at a terminal, go on uploading in the background for this long, such as 10m; 0 is never (default: ask once)")
	settings.Declare(cmd.Flags(), keepSharingSetting)
}

func newLingerCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:    volunteer.LingerCommand,
		Short:  "Go on uploading after kestrel run has ended",
		Hidden: true,
		Args:   takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			ctx, cancel := context.WithTimeout(cmd.Context(), env.node.keepSharing)
			defer cancel()
			p, ctx, err := env.openVolunteer(ctx, env.quietLog())
			if err != nil {
				return err
			}
			defer closeInto(&err, p)
			chatter := node.NewLazyChatter(func() (*node.Chatter, error) { return startChatter(ctx, env, p) })
			// The socket is open for all the time that the folder is locked, so that another command can always ask for that.
			defer p.OfferControl(func() (control.Chatter, error) { return chatter.Get() }).Close()
			defer closeInto(&err, chatter)
			n, err := chatter.Get()
			if err == nil {
				awaitStop(ctx, env, n)
			}
			return err
		},
	}
	env.node.declareChatter(cmd)
	declareKeepSharing(env, cmd)
	return cmd
}

// agreesToShare reports whether to go on uploading after a chat, and asks the user if that has never been decided. Scripts are
// never asked, nor are machines that upload nothing or whose traffic is metered.
func agreesToShare(ctx context.Context, env *environment) bool {
	limits := env.node.limits
	// A chat may take hours, and the settings that count are those at its end.
	saved := env.savedSettings()
	savedSince := func(name string) bool {
		_, outranked := env.given[name]
		return !outranked && saved[name] != env.savedAtStart[name]
	}
	turnedOn := func(name string) bool {
		on, _ := strconv.ParseBool(saved[name])
		return on && savedSince(name)
	}
	atTerminal := env.canAsk() && progress.IsTerminal(env.stdout) && !interrupt.InBackground() && !interrupt.InScript()
	isPrivate := env.node.private || turnedOn("private") || node.HoldsPrivateSlices(env.dir.Node(wire.Chatter))
	uploads := !limits.Offline && !turnedOn("offline") && !limits.Paused && !isPrivate
	if !atTerminal || !uploads || limits.MonthlyCap > 0 || ctx.Err() != nil {
		return false
	}
	if flags := env.cmd.Flags(); savedSince(keepSharingSetting) && settings.Change(flags, flags.Lookup(keepSharingSetting), saved[keepSharingSetting]) != nil {
		return false
	}
	if !env.cmd.Flags().Changed(keepSharingSetting) {
		ctx, cancel := context.WithTimeout(ctx, sharingAnswerWait)
		defer cancel()
		answer, err := env.ask(ctx, "Others may be waiting for the weights that you have. Go on uploading in the background for 10 minutes after each chat? [y/n] ")
		value, answered := map[string]string{"y": usualSharingTime, "yes": usualSharingTime, "n": "0s", "no": "0s"}[answer]
		if err != nil {
			env.note("") // The question's line has not been ended.
		}
		if !answered {
			return false
		}
		_ = env.cmd.Flags().Set(keepSharingSetting, value) // Both values are durations.
		if err := settings.Save(env.configPath, map[string]string{keepSharingSetting: value}); err != nil {
			env.note("Your answer could not be saved: %v.", err)
		} else {
			env.note("Saved. `kestrel config %s` changes that.", keepSharingSetting)
		}
	}
	return env.node.keepSharing > 0
}

// linger starts the process that goes on uploading, with this command's settings. The chat has succeeded even if that fails.
func linger(ctx context.Context, env *environment) {
	program, _ := os.Executable() // Without a path, the start fails and says so.
	cmd := exec.Command(program, volunteer.LingerCommand, "--"+keepSharingSetting, env.node.keepSharing.String(), "--defaults", env.defaultsPath)
	cmd.Env = os.Environ() // Unlike arguments, variables hide an invite from the machine's other users.
	for name, value := range env.given {
		cmd.Env = append(cmd.Env, settings.Variable(name)+"="+value)
	}
	if env.join != "" {
		cmd.Env = append(cmd.Env, joinVariable+"="+env.join)
	}
	if err := volunteer.StartLingering(ctx, env.dir, cmd); err != nil {
		env.note("Kestrel cannot go on uploading in the background: %v.", err)
		return
	}
	env.note("Kestrel goes on uploading for %s. `kestrel stop` ends that.", progress.Roughly(env.node.keepSharing.Seconds()))
}
