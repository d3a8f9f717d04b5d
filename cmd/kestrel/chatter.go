package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// withChatter calls use with a chatter. That is the chatter of another kestrel that is running on the data folder, if there
// is one. Otherwise withChatter starts a chatter, and closes it afterwards.
func withChatter(ctx context.Context, env *environment, use func(control.Chatter) error) error {
	return useChatter(ctx, env, false, use)
}

// lookAtChatter is like withChatter, for a command that only asks questions. It need not end the uploads that go on after a chat.
func lookAtChatter(ctx context.Context, env *environment, use func(control.Chatter) error) error {
	if running, _, found := volunteer.FindLingering(ctx, env.dir); found && checkRunning(ctx, env, running) == nil {
		return use(running)
	}
	return withChatter(ctx, env, use)
}

// useChatter is like withChatter. If shareable is true, other commands may use the chatter that this one starts.
// That suits a command that stays open, such as a conversation.
func useChatter(ctx context.Context, env *environment, shareable bool, use func(control.Chatter) error) (err error) {
	if _, err := volunteer.EndLingering(ctx, env.dir); err != nil {
		return err
	}
	slow := func() { env.note("Waiting for the kestrel that is running on this data folder to answer.") }
	useRunning := func(running *control.Client) error {
		if err := checkRunning(ctx, env, running); err != nil {
			return err
		}
		return use(running)
	}
	// An uploader that was slow to answer has not been ended yet. Opening the folder ends it.
	if running, ok := control.FindPatiently(ctx, string(env.dir), slow); ok && !volunteer.IsLingering(ctx, running) {
		return useRunning(running)
	}
	p, _, err := env.openVolunteer(ctx, env.quietLog())
	if errors.Is(err, node.ErrInUse) {
		// A kestrel that is starting has the folder's lock before it answers.
		_, _ = env.reachRunning(ctx)
		if running, ok := control.Find(ctx, string(env.dir)); ok && !volunteer.IsLingering(ctx, running) {
			return useRunning(running)
		}
	}
	if err != nil {
		return err
	}
	defer closeInto(&err, p)
	n, err := startChatter(ctx, env, p)
	if err != nil {
		return err
	}
	defer closeInto(&err, n)
	var shared func() (control.Chatter, error)
	if shareable {
		shared = func() (control.Chatter, error) { return n, nil }
	}
	offer := p.OfferControl(shared)
	defer offer.Close()
	defer offer.Drain(ctx, func() {
		env.note("Waiting to exit until another kestrel command, which uses this one's connection to the swarm, has finished. Ctrl-C stops both.")
	})
	return use(n)
}

// startChatter starts the chatter of a command that is no daemon. If the saved address cannot be used, it takes another port, or else
// loopback. It never takes all addresses in place of one, which may have been chosen to keep Kestrel within a tunnel.
func startChatter(ctx context.Context, env *environment, p *volunteer.Process) (*node.Chatter, error) {
	host, _, _ := net.SplitHostPort(env.node.listen)
	isSaved := env.node.listen != "" && env.given["listen"] == ""
	n, err := p.StartChatter(ctx)
	for _, other := range []string{net.JoinHostPort(host, "0"), "127.0.0.1:0"} {
		if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "listen" && isSaved {
			env.note("Kestrel %v. This command tries %s instead; `kestrel config listen` changes the address.", err, other)
			env.node.listen = other
			n, err = p.StartChatter(ctx)
		}
	}
	return n, err
}

// historyPath returns the file that keeps what the user types in conversations, or "" if nothing should be kept.
func historyPath(ctx context.Context, env *environment) string {
	if isPrivate(ctx, env) || env.dir.Create() != nil {
		return ""
	}
	durable.CreateEmpty(env.dir.HistoryFile()) // Under sudo, that gives the file to the folder's owner.
	return env.dir.HistoryFile()
}

// isPrivate reports whether this machine is private: by this command's setting, by that of the kestrel that is running on
// the data folder, or because it still has weights from a private chat.
func isPrivate(ctx context.Context, env *environment) bool {
	if env.node.private || node.HoldsPrivateSlices(env.dir.Node(wire.Chatter)) {
		return true
	}
	running, found := env.findRunning(ctx)
	if !found {
		// A kestrel that is suspended does not answer. If its chatter is private, it has recorded that.
		return node.InUse(string(env.dir)) && node.MayBePrivate(env.dir.Node(wire.Chatter))
	}
	status, err := running.Status(ctx)
	private, _ := strconv.ParseBool(status.Settings["private"])
	return private || err != nil
}

// checkRunning returns an error if another process's chatter does not suit this command: it is in another swarm, or it lacks
// the --private or --offline that this command was given. The command takes those two settings over from that process, so that a
// conversation keeps them if the process is restarted.
func checkRunning(ctx context.Context, env *environment, running *control.Client) error {
	// A machine that has joined no swarm has only the one that the running kestrel was given.
	switch invite, err := env.invite(); {
	case err != nil && !errors.Is(err, datadir.ErrNotJoined):
		return err
	case err == nil && !bytes.Equal(running.Swarm(), invite.Root[:]):
		return fmt.Errorf("the data folder %s is %w, which is in a different swarm; stop it, use its swarm with --join, or use another folder with --data",
			env.dir, node.ErrInUse)
	}
	status, err := running.Status(ctx)
	if err != nil {
		return err
	}
	for name, wanted := range map[string]*bool{"private": &env.node.private, "offline": &env.node.limits.Offline} {
		given, _ := strconv.ParseBool(status.Settings[name])
		if *wanted && !given {
			return fmt.Errorf("the kestrel that is running on this data folder was started without --%s; stop it, or restart it with --%[1]s", name)
		}
		*wanted = given
	}
	mine := settings.Given(env.cmd.Flags())
	ignored := slices.DeleteFunc(slices.Clone(env.typedSettings), func(name string) bool { return mine[name] == status.Settings[name] })
	for _, name := range []string{"context", "threads", "gpu-layers", "gpu-experts", "cache-type-k", "cache-type-v"} {
		if mine[name] != "" && mine[name] != cmp.Or(status.Settings[name], env.cmd.Flags().Lookup(name).DefValue) {
			env.overruled = name
		}
	}
	if len(ignored) > 0 {
		env.note("Ignoring --%s: the kestrel that is running on this data folder has its own settings. `kestrel config` changes them.",
			strings.Join(ignored, ", --"))
	}
	return nil
}

// tellOfUploads tells the user, once for each data folder, that a chatter also uploads. If weights from a private chat
// prevent uploading, it says that instead, every time.
func tellOfUploads(env *environment) {
	if env.node.private || env.node.limits.Offline {
		return
	}
	if dir := env.dir.Node(wire.Chatter); node.HoldsPrivateSlices(dir) {
		env.note("Kestrel will upload nothing from your chats, because weights that a private or offline chat added may still be here, and could reveal its topic.\n"+
			"To upload again, delete them with `kestrel rm MODEL`, or accept that risk and delete %s.", filepath.Join(dir, node.PrivateFile))
		return
	}
	path := env.dir.UploadNoticeFile()
	if _, err := os.Stat(path); err == nil {
		return
	}
	durable.CreateEmpty(path) // If that fails, the user is merely told about uploads again next time.
	env.note("While Kestrel runs, it also uploads the weights that it has to other volunteers.\n" +
		"Limit that with --max-upload 2Mbit, or permanently with `kestrel config max-upload 2Mbit`.")
}

// completeModel returns a shell completion that offers model names for a command's first argument, and files for the rest.
func completeModel(env *environment) cobra.CompletionFunc {
	return func(cmd *cobra.Command, args []string, _ string) (names []string, _ cobra.ShellCompDirective) {
		if len(args) > 0 {
			return nil, cobra.ShellCompDirectiveDefault
		}
		if env.configure(cmd) == nil {
			// If the models cannot be listed, shell completion offers no names.
			_ = lookAtChatter(cmd.Context(), env, func(c control.Chatter) error {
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
}

// localShare says how much of a model is on this machine.
func localShare(m inventory.Model) string {
	return fmt.Sprintf("%s (%.1f%%)", units.Bytes(m.LocalBytes), 100*float64(m.LocalBytes)/float64(m.Bytes))
}
