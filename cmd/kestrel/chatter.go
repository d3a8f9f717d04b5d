package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// toldFile records that this data folder's user has been told that chatters upload.
const toldFile = "told-of-uploads"

// withChatter calls use with the chatter that is running on the data folder, or else with one of its own.
func (a *app) withChatter(ctx context.Context, use func(control.Chatter) error) (err error) {
	if running, ok := control.Find(ctx, a.dataDir); ok {
		if err := a.checkRunning(ctx, running); err != nil {
			return err
		}
		return use(running)
	}
	p, _, err := a.newProcess(ctx, a.quietLog())
	if err != nil {
		return err
	}
	defer closeInto(&err, p)
	n, err := p.start(ctx, wire.Chatter)
	if err != nil {
		return err
	}
	defer closeInto(&err, n)
	var shared func() (control.Chatter, error)
	if a.staysOpen {
		shared = func() (control.Chatter, error) { return n, nil }
	}
	offer := p.offer(shared)
	defer offer.Close()
	defer offer.Drain(ctx, func() { a.note("Waiting for another command that is using this chatter. Ctrl-C ends it.") })
	return use(n)
}

// historyPath returns the file for what is typed in conversations, or "" if none is to be kept.
func (a *app) historyPath() string {
	if a.private || os.MkdirAll(a.dataDir, 0o700) != nil {
		return ""
	}
	return filepath.Join(a.dataDir, historyFile)
}

// checkRunning returns an error if the chatter of another process would not do for this command.
func (a *app) checkRunning(ctx context.Context, running *control.Client) error {
	if a.join != "" {
		invite, err := a.invite()
		if err != nil {
			return err
		}
		if !bytes.Equal(running.Swarm(), invite.Root[:]) {
			return fmt.Errorf("the data folder %s is %w, which has another invite", a.dataDir, node.ErrInUse)
		}
	}
	status, err := running.Status(ctx)
	if err != nil {
		return err
	}
	for name, wanted := range map[string]bool{"private": a.private, "offline": a.limits.Offline} {
		if given, _ := strconv.ParseBool(status.Settings[name]); wanted && !given {
			return fmt.Errorf("the kestrel that is running on this data folder is not %s; stop it, or restart it with --%[1]s", name)
		}
	}
	mine := settings.Given(a.cmd.Flags())
	ignored := slices.DeleteFunc(slices.Clone(a.typedSettings), func(name string) bool { return mine[name] == status.Settings[name] })
	if len(ignored) > 0 {
		a.note("Ignoring --%s: the kestrel that is running on this data folder has its own settings. `kestrel config` changes them.",
			strings.Join(ignored, ", --"))
	}
	return nil
}

// tellOfUploads says, once for each data folder, that chatting also gives. If an earlier private chat
// keeps it from giving, it says that instead, every time.
func (a *app) tellOfUploads() {
	if a.private || a.limits.Offline {
		return
	}
	if dir := a.nodeDir(wire.Chatter); node.HoldsPrivateSlices(dir) {
		a.note("Your chats stay private, and upload nothing, because weights that a private chat fetched are still here.\n"+
			"To upload again, delete them with `kestrel rm MODEL`, or give up that secret by deleting %s.", filepath.Join(dir, node.PrivateFile))
		return
	}
	path := filepath.Join(a.dataDir, toldFile)
	if _, err := os.Stat(path); err == nil {
		return
	}
	_ = os.WriteFile(path, nil, 0o600) // at worst it is said again
	a.note("While Kestrel runs, it also uploads the weights that it has to other volunteers.\n" +
		"Limit that with --max-upload 2Mbit, or for good with `kestrel config max-upload 2Mbit`.")
}

// completeModel offers the catalogue's models for a command's first argument, and files for the rest.
func (a *app) completeModel(cmd *cobra.Command, args []string, _ string) (names []string, _ cobra.ShellCompDirective) {
	if len(args) > 0 {
		return nil, cobra.ShellCompDirectiveDefault
	}
	if a.configure(cmd) == nil {
		_ = a.withChatter(cmd.Context(), func(c control.Chatter) error { // no list is no completions
			models, err := c.List(cmd.Context())
			for _, model := range models {
				names = append(names, model.Ref())
			}
			return err
		})
	}
	slices.Sort(names)
	return names, cobra.ShellCompDirectiveNoFileComp
}

// localShare says how much of a model is on this machine.
func localShare(m node.Model) string {
	return fmt.Sprintf("%s (%.1f%%)", units.Bytes(m.LocalBytes), 100*float64(m.LocalBytes)/float64(m.Bytes))
}
