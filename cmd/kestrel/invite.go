package main

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

func (a *app) inviteCommand() *cobra.Command {
	var revoke, list bool
	cmd := &cobra.Command{
		Use:   "invite [NAME]",
		Short: "Print an invite to your swarm, or revoke one",
		Long: `An invite carries the swarm's public key and the addresses of its trackers and seed. Every swarm starts with one named "public".
Give each person or group an invite with a name of its own, and you can revoke that one alone.

Revoking an invite shuts out everyone who uses it, until they join with another; they keep their data.
Any invite reveals the public one, so revoke that too if the swarm is to be for invited people only.`,
		Example: "  kestrel invite\n  kestrel invite forum\n  kestrel invite --revoke forum\n  kestrel invite --revoke public",
		Args:    takes(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case list:
				return a.listInvites()
			case revoke && len(args) == 0:
				return errors.New("say which invite to revoke; `kestrel invite --list` names them")
			case revoke:
				return a.revokeInvite(cmd.Context(), args[0])
			case len(args) == 0:
				return a.printPublicInvite()
			}
			return a.makeInvite(cmd.Context(), args[0])
		},
	}
	cmd.Flags().BoolVar(&revoke, "revoke", false, "revoke the invite with this name")
	cmd.Flags().BoolVar(&list, "list", false, "list the invites' names")
	cmd.MarkFlagsMutuallyExclusive("revoke", "list")
	a.jsonFlag(cmd)
	return cmd
}

func (a *app) printPublicInvite() error {
	folder, err := a.operatorFolder()
	if err != nil {
		return err
	}
	invite, err := folder.NamedInvite(publish.PublicInvite)
	if errors.Is(err, publish.ErrRevoked) {
		return fmt.Errorf("%w; print or make another with `kestrel invite NAME`", err)
	} else if err != nil {
		return err
	}
	return a.reportInvite(invite)
}

func (a *app) makeInvite(ctx context.Context, name string) error {
	folder, err := a.currentOperatorFolder()
	if err != nil {
		return err
	}
	invite, err := folder.NamedInvite(name)
	if err != nil {
		return err
	}
	a.announce(ctx, folder)
	return a.reportInvite(invite)
}

func (a *app) revokeInvite(ctx context.Context, name string) error {
	folder, err := a.currentOperatorFolder()
	if err != nil {
		return err
	}
	if err := folder.Revoke(name); err != nil {
		return err
	}
	a.announce(ctx, folder)
	c, err := folder.Catalog()
	if err == nil && !c.Closed {
		a.note("Revoked. Its holders can still get in by the public invite, unless you run `kestrel invite --revoke public`.")
	}
	return err
}

func (a *app) listInvites() error {
	folder, err := a.operatorFolder()
	if err != nil {
		return err
	}
	invites, err := folder.Invites()
	if err != nil {
		return err
	}
	return a.report(map[string]any{"invites": invites}, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tSTATE")
		for _, in := range invites {
			state := "good"
			if in.Revoked {
				state = "revoked"
			}
			if in.Enrolled {
				state += ", enrolled"
			}
			fmt.Fprintf(w, "%s\t%s\n", in.Name, state)
		}
	})
}

// reportOwnInvite prints the invite that the operator's own machines use.
func (a *app) reportOwnInvite(folder *publish.Folder) error {
	invite, err := folder.Invite()
	if err != nil {
		return err
	}
	return a.reportInvite(invite)
}

func (a *app) reportInvite(invite catalog.Invite) error {
	return a.report(map[string]string{"invite": invite.String()}, func(w io.Writer) { fmt.Fprintln(w, invite) })
}
