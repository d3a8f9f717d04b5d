package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

func newInviteCommand(env *environment) *cobra.Command {
	var revoke, list, leaveOpen bool
	var publishes []string
	cmd := &cobra.Command{
		Use:   "invite [NAME]",
		Short: "Print an invite to your swarm, or revoke one",
		Long: `An invite is the string that people need to join your swarm. It holds the swarm's public key and the addresses
of its trackers and seed. Kestrel init makes an invite named "public". If you give each person or group
an invite with its own name, you can later revoke that invite alone.

An invite also has the addresses of a few donors that have set --in-invites. Newcomers can join through them while
the operator's machine is down. Anybody who joined with the public invite can print that again, with fresh
addresses. It then has the address of their own donor too, if that is running.

With --publishes, the invite's holder can publish, replace and withdraw the models with those names, from their
own machine. Your kestrel host signs for them, so it must be running. Their models stay if you revoke the invite.

For --revoke or --publishes, if this machine has lost an invite's name, give its key from --list, or the invite itself.

Revoking an invite locks out everyone who uses it, until they join with another. They keep their data. No
invite can be worked out from another. The exception is the public invite of a swarm that an earlier version
made. There, --revoke asks you to revoke the public invite first.`,
		Example: "  kestrel invite\n  kestrel invite forum\n  kestrel invite --revoke forum\n  kestrel invite --revoke public",
		Args:    takes(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case list:
				return listInvites(env)
			case revoke && len(args) == 0:
				return errors.New("say which invite to revoke; `kestrel invite --list` names them")
			case cmd.Flags().Changed("publishes") && len(args) == 0:
				return errors.New("say whose invite may publish, as in `kestrel invite alice --publishes 'qwen*'`")
			case revoke:
				return revokeInvite(cmd.Context(), env, args[0], leaveOpen)
			case len(args) == 0 && !env.dir.RunsSwarm():
				return passOnInvite(cmd.Context(), env)
			case len(args) == 0:
				return printPublicInvite(cmd.Context(), env)
			}
			if cmd.Flags().Changed("publishes") {
				return allowPublisher(cmd.Context(), env, args[0], publishes)
			}
			return makeInvite(cmd.Context(), env, args[0])
		},
	}
	cmd.Flags().BoolVar(&revoke, "revoke", false, "revoke the invite with this name")
	cmd.Flags().BoolVar(&list, "list", false, "list the invites' names")
	cmd.Flags().BoolVar(&leaveOpen, "leave-open", false, "revoke an invite although its users may still get in, by working out the public one")
	cmd.Flags().StringSliceVar(&publishes, "publishes", nil, "let this invite's holder publish under these `names`, which may end in *; '' takes that back")
	declareDropOlder(cmd)
	cmd.MarkFlagsMutuallyExclusive("revoke", "list", "publishes")
	env.declareJSON(cmd)
	return cmd
}

// mayAskDonors reports whether donors may be asked for their consent to be named in an invite, and tells the user if not.
func mayAskDonors(env *environment) bool {
	reason := env.whyStopped()
	if reason != "" {
		env.note("This invite names no other donors, because %s.", reason)
	}
	return reason == ""
}

// reportWithMembers prints an invite of the operator's, with the donors that agree to be named in it.
func reportWithMembers(ctx context.Context, env *environment, folder *publish.Folder, invite catalog.Invite) error {
	if mayAskDonors(env) {
		invite.Members = env.dir.Members(ctx, folder)
	}
	return reportInvite(env, invite)
}

func printPublicInvite(ctx context.Context, env *environment) error {
	folder, swarm, err := env.dir.OpenOperatorWithSwarm(ctx)
	if err != nil {
		return err
	}
	swarm.AskOnlyIf(func() bool { return false }) // This works offline, so it goes by what this machine's nodes have heard.
	invite, err := folder.NamedInvite(publish.PublicInvite)
	if errors.Is(err, publish.ErrRevoked) {
		return fmt.Errorf("%w; print or make another with `kestrel invite NAME`", err)
	} else if err != nil {
		return err
	}
	return reportWithMembers(ctx, env, folder, invite)
}

// passOnInvite prints the public invite in a folder that has only joined the swarm.
func passOnInvite(ctx context.Context, env *environment) error {
	joined, err := env.dir.MemberInvite(env.join)
	if errors.Is(err, datadir.ErrNotJoined) {
		return fmt.Errorf("%w; start one with `kestrel init`, or join one with `kestrel join`", publish.ErrNoSwarm)
	} else if err != nil {
		return err
	}
	invite, namesOwn, err := env.dir.Reinvite(ctx, joined, mayAskDonors(env))
	if err != nil {
		return err
	}
	if namesOwn {
		env.note("This invite has your donor's address, %s, so that it works while the operator's machine is down.", invite.Members[0].Addrs[0])
	}
	return reportInvite(env, invite)
}

func makeInvite(ctx context.Context, env *environment, name string) error {
	folder, err := env.openToSign(ctx)
	if err != nil {
		return err
	}
	invite, err := folder.NamedInvite(name)
	if err != nil {
		return err
	}
	announceCatalog(ctx, env, folder)
	return reportWithMembers(ctx, env, folder, invite)
}

// allowPublisher sets the names under which an invite may publish, and prints the invite if the folder has its ticket.
func allowPublisher(ctx context.Context, env *environment, name string, patterns []string) error {
	folder, err := env.openToSign(ctx)
	if err != nil {
		return err
	}
	was, _ := folder.Catalog() // The change fails by itself if that cannot be read.
	invite, err := publish.AllowPublisher(folder, name, patterns)
	if err != nil {
		return err
	}
	announceCatalog(ctx, env, folder)
	if len(patterns) == 0 {
		mayPublish := func(c catalog.Catalog, key catalog.Key) bool { return c.Lists(key) && c.Publishers[key] != "" }
		if err := publish.CheckNoNamesake(folder, name, true, mayPublish); err != nil {
			return err
		}
	}
	if invite.Ticket.Private() == nil {
		return env.report(map[string][]string{"publishes": patterns}, func(io.Writer) {})
	}
	if !was.Lists(invite.Ticket.Key()) {
		noteNamelessInvites(env, folder)
	}
	return reportWithMembers(ctx, env, folder, invite)
}

func revokeInvite(ctx context.Context, env *environment, name string, leaveOpen bool) error {
	folder, err := env.openToSign(ctx)
	if err != nil {
		return err
	}
	before, err := folder.Catalog()
	if err != nil {
		return err
	}
	if !before.Closed && name != publish.PublicInvite && !leaveOpen {
		return errors.New("nothing was revoked, because it would shut nobody out: an earlier version made this swarm, and anybody can work out its public invite from any other. " +
			"First give those who use the public invite a new one, from `kestrel invite everyone`, and run `kestrel invite --revoke public`. Or add --leave-open")
	}
	if err := folder.Revoke(name); err != nil {
		return err
	}
	announceCatalog(ctx, env, folder)
	if err := publish.CheckNoNamesake(folder, name, false, catalog.Catalog.Lists); err != nil {
		return err
	}
	noteNamelessInvites(env, folder)
	c, err := folder.Catalog()
	if err != nil {
		return err
	}
	if !c.Closed {
		env.note("Revoked. People who had this invite can still join with the public one, unless you run `kestrel invite --revoke public`.")
	}
	if len(c.RevokedDonors) > len(before.RevokedDonors) && c.Enrols() {
		env.note("If that key is a donor's id, its owner can come back under a new id, as a donor that does not count, until you also revoke the invite with which it joined.")
	}
	return env.report(map[string]bool{"revoked": true}, func(io.Writer) {})
}

// noteNamelessInvites points out the keys that the operator cannot revoke by a name. One that is enrolled looks the same as a donor's
// that `enrol --present` has added, and there may be thousands of those.
func noteNamelessInvites(env *environment, folder *publish.Folder) {
	invites, _ := folder.Invites() // The caller has just read the catalogue.
	enrolled := false
	for _, in := range invites {
		switch {
		case !in.Nameless || in.Revoked:
		case in.Enrolled:
			enrolled = true
		default:
			env.note("Invite %s still works, but its name is lost. Use that key in place of the name to revoke it.", in.Name)
		}
	}
	if enrolled {
		env.note("Donors that were enrolled with --present, or after a backup that you have restored, go by the keys in `kestrel invite --list`.")
	}
}

func listInvites(env *environment) error {
	folder, err := env.dir.OpenOperator()
	if err != nil {
		return err
	}
	invites, err := folder.Invites()
	if err != nil {
		return err
	}
	return env.report(map[string]any{"invites": invites}, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tSTATE")
		for _, in := range invites {
			state := "good"
			if in.Revoked {
				state = "revoked"
			}
			if in.Enrolled {
				state += ", enrolled"
			}
			if in.Publishes != "" && !in.Revoked {
				state += ", publishes " + in.Publishes
			}
			if in.Batch > 0 {
				state += fmt.Sprintf(" (the key of a batch of %d invites)", in.Batch)
			}
			if in.Nameless {
				state += " (its name is lost, or it is a donor's id)"
			}
			fmt.Fprintf(w, "%s\t%s\n", in.Name, state)
		}
	})
}

// reportOwnInvite prints the invite that the operator's own machines use.
func reportOwnInvite(env *environment, folder *publish.Folder) error {
	invite, err := folder.Invite()
	if err != nil {
		return err
	}
	switch _, err := folder.NamedInvite(publish.PublicInvite); {
	case errors.Is(err, publish.ErrRevoked):
		env.note("The public invite is revoked, so this one is for your own machines only. Print a volunteer's with `kestrel invite NAME`.")
	case err != nil:
		env.note("This invite is not for volunteers: %v.", err)
	}
	return reportInvite(env, invite)
}

func reportInvite(env *environment, invite catalog.Invite) error {
	return env.report(map[string]string{"invite": invite.String()}, func(w io.Writer) { fmt.Fprintln(w, invite) })
}
