package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/httpd/web"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A donation starts and stops donating in a process that serves the volunteer's page. A chatter that has a donor beside it
// shares that donor's links from its start, so to begin donating the process closes its nodes and runs as kestrel donate does.
type donation struct {
	env *environment
	// replies are the page's, which outlast a restart of the nodes.
	replies *web.Replies
	// earlierBytes returns the size of the copies that an earlier run has donated. It is for a run without a donor.
	earlierBytes func() units.Bytes
	// betweenReplies calls a function once closeNodes would end no chat. It is set before the page is served.
	betweenReplies func(context.Context, func() error) error

	mu sync.Mutex
	// donor is the donor that is running, if any, and leaving means that it has been told to give its copies up.
	donor   *node.Donor
	leaving bool
	// closeNodes ends the present run. It is nil until the page is served.
	closeNodes context.CancelFunc
	// restarts means that the process is to run as a donor next. That one has nextSize, or if that is empty, only leaves.
	restarts bool
	nextSize string
	// saved has the settings that were saved when restarts was set.
	saved map[string]string
}

// runVolunteer calls run, and then runs a donor for as often as the owner asks for one.
func runVolunteer(ctx context.Context, env *environment, run func(context.Context, *environment) error) error {
	replies := new(web.Replies)
	for restarted := false; ; restarted = true {
		d := &donation{env: env, replies: replies, earlierBytes: sync.OnceValue(env.dir.DonatedBytes)}
		env.donation = d
		err := run(ctx, env)
		d.mu.Lock()
		restarts := d.restarts
		size, saved, served := d.nextSize, d.saved, d.closeNodes != nil
		d.mu.Unlock()
		switch {
		case ctx.Err() != nil:
			return err
		case err != nil && restarted && !served && env.runsAs == "donate":
			env.daemonLog().Error("cannot start donating, so this kestrel only serves chats", "error", err)
			env.runsAs, run = "serve", runServe
			continue
		case err != nil || !restarts:
			return err
		}
		if env.cmd.Flags().Lookup("disk") == nil {
			if err := takeDonorSettings(env); err != nil {
				return err
			}
		}
		if size != "" {
			if err := env.cmd.Flags().Set("disk", size); err != nil {
				return err
			}
			if _, err := node.CancelLeaving(env.dir.Node(wire.Donor)); err != nil {
				return err
			}
		}
		// These were applied as they were saved. Reading them again would undo what kestrel donate has asked for since.
		for _, name := range volunteer.LiveSettings() {
			env.savedAtStart[name] = saved[name]
		}
		env.diskIsDefault = false
		env.runsAs, run = "donate", runDonate
	}
}

// takeDonorSettings gives a kestrel serve that begins to donate the settings that only a donor has, with their saved values.
func takeDonorSettings(env *environment) error {
	declareDisk(env, env.cmd)
	declareMirror(env, env.cmd)
	declareChoice(env, env.cmd)
	next, _, err := env.nextSettings()
	for _, name := range []string{"mirror", "only", "except"} {
		if value := next[name]; value != "" && err == nil {
			err = env.cmd.Flags().Set(name, value)
		}
	}
	return err
}

// serving notes that the page is served. The context that it returns ends when the nodes are to restart.
func (d *donation) serving(ctx context.Context, _ string) (context.Context, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ctx, d.closeNodes = context.WithCancel(ctx)
	return ctx, nil
}

// start makes the process restart its nodes as a donor of the given size. With save, later commands get that size too.
func (d *donation) start(size string, save bool) error {
	var parsed units.Bytes
	if err := parsed.Set(size); err != nil {
		return err
	}
	if err := checkDisk(d.env, parsed); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.closeNodes == nil:
		return errors.New("this kestrel is still starting; try again in a moment")
	case d.donor != nil && !d.leaving:
		return errors.New("this machine is donating already")
	}
	if save {
		if err := settings.Save(d.env.configPath, map[string]string{"disk": size}); err != nil {
			return err
		}
	}
	d.restart(size)
	return nil
}

// restart ends the present run, which must be serving its page. The caller must hold d.mu.
func (d *donation) restart(size string) {
	d.restarts = true
	d.nextSize = size
	d.saved = d.env.savedSettings()
	d.closeNodes()
}

// Start implements web.Donation.
func (d *donation) Start(ctx context.Context, size string) error {
	return d.betweenReplies(ctx, func() error { return d.start(size, true) })
}

// UnservedBytes implements web.Donation.
func (d *donation) UnservedBytes() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.donor != nil {
		return 0
	}
	return int64(d.earlierBytes())
}

// Stop implements web.Donation. The donor leaves as one does that kestrel leave could not finish with, and so goes on
// leaving after a restart.
func (d *donation) Stop(ctx context.Context) error {
	if d.UnservedBytes() > 0 {
		return d.betweenReplies(ctx, func() error { return d.stop(true) })
	}
	return d.stop(false)
}

func (d *donation) stop(needsDonor bool) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case needsDonor && d.closeNodes != nil:
		node.MarkLeaving(d.env.dir.Node(wire.Donor))
		d.restart("")
	case d.donor == nil:
		return errors.New("this machine is not donating")
	case !d.leaving:
		d.leaving = true
		node.MarkLeaving(d.env.dir.Node(wire.Donor))
		d.donor.FinishLeaving()
	}
	return nil
}

// Leaving implements web.Donation.
func (d *donation) Leaving() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.leaving
}

// donateThroughServe asks a kestrel serve that has the data folder to donate. It reports false if there is none, or if that
// could not do what this command was told to.
func donateThroughServe(ctx context.Context, env *environment) (asked bool, _ error) {
	running, found := env.findRunning(ctx)
	if !found {
		return false, nil
	}
	status, err := running.Status(ctx)
	if err != nil {
		return false, err
	}
	// A service must fail, so that it is started again once the folder is free.
	_, hasService := installedService(env, "donate")
	if status.Command != "serve" || hasService || !canTakeTerms(env, status.Settings) {
		return false, nil
	}
	given := settings.Given(env.cmd.Flags())
	for _, name := range env.typedSettings {
		if _, err := running.Change(ctx, name, given[name], false); err != nil {
			return false, err
		}
	}
	explain := time.AfterFunc(time.Second, func() {
		env.note("Waiting up to %.0f minutes for the chats in progress to end.", volunteer.RepliesPatience.Minutes())
	})
	asked, err = running.Change(ctx, volunteer.DonateSetting, given["disk"], false)
	explain.Stop()
	if !asked {
		return false, err
	}
	if err := awaitDonor(ctx, env); err != nil {
		return true, err
	}
	env.note("The `kestrel serve` that is running on this data folder now donates %s too, for as long as it runs. Next time, run this command in its place.", env.node.limits.Disk)
	return true, nil
}

// refuseBesideServe returns an error that says how to go on, if a kestrel serve has the data folder. It is for a donation that
// donateThroughServe could not pass on.
func refuseBesideServe(ctx context.Context, env *environment) error {
	var status control.Status
	if running, found := env.findRunning(ctx); found {
		status, _ = running.Status(ctx) // If it does not answer, the folder's lock still refuses the command.
	}
	if status.Command != "serve" {
		return nil
	}
	step := "stop it, and run this command again"
	if _, isService := installedService(env, "serve"); isService {
		step = "run `kestrel service install` with these flags"
	}
	return fmt.Errorf("the data folder %s is %w, a `kestrel serve` that cannot take on these settings while it runs; %s, "+
		"and you will still have the chat page and the APIs", env.dir, node.ErrInUse, step)
}

// canTakeTerms reports whether a process with the settings theirs can donate as this command was told to, by flags, variables
// and files. Of those, it is passed only the size, and flags that apply at once.
func canTakeTerms(env *environment, theirs map[string]string) bool {
	mine := settings.Given(env.cmd.Flags())
	for name := range env.given {
		switch {
		case slices.Contains(env.typedSettings, name):
			if !slices.Contains(volunteer.LiveSettings(), name) {
				return false
			}
		case name != "data" && name != "verbose" && name != "disk" && mine[name] != theirs[name]:
			return false
		}
	}
	return mine["join"] == theirs["join"] && mine["config"] == theirs["config"] && env.defaultsPath == ""
}

// awaitDonor waits up to a minute for the process that has the data folder to answer as a donor.
func awaitDonor(ctx context.Context, env *environment) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ctxtime.Sleep(ctx, 100*time.Millisecond) {
		var status control.Status
		if running, found := env.findRunning(ctx); found {
			status, _ = running.Status(ctx) // The process does not answer while its nodes restart.
		}
		if status.Command == "donate" {
			return nil
		}
	}
	return fmt.Errorf("the `kestrel serve` on this data folder has not begun to donate, and its log says why: %w", ctx.Err())
}
