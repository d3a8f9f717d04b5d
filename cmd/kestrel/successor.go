package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

func newSuccessorCommand(env *environment) *cobra.Command {
	var remove, force bool
	var takeOver string
	var root rootFlag
	cmd := &cobra.Command{
		Use:   "successor [KEY]",
		Short: "Name who may take the swarm over, or take it over",
		Long: `A successor can run the swarm when its operator no longer does. Members keep their invites and their weights.

The successor runs this command on a machine that has joined the swarm. It prints a key, which is no secret.
The operator gives that key to the same command, with the root key at hand.

The successor can take over at any time, with --take-over and the address of a server. That begins from the
newest catalogue that any tracker, seed or remembered donor has, and is refused if none answers. Where donors
are enrolled, most of them must answer, or a tracker that is sure of its catalogue.

The successor then has all of an operator's powers, except that of naming a successor. The first root key can
end that with --remove, or by naming another. After a takeover, members must then join again with a new
invite, which undoes whatever the successor has signed and the operator's folder lacks.`,
		Example: "  kestrel successor\n  kestrel successor KEY\n  kestrel successor --take-over swarm.example.org",
		Args:    takes(0, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 1 && (remove || takeOver != "") {
				return errors.New("give either a successor's key, or --remove, or --take-over")
			}
			if len(args) == 0 && !remove {
				return actAsSuccessor(cmd.Context(), env, takeOver, force)
			}
			var key catalog.Key
			if !remove {
				if err := key.UnmarshalText([]byte(strings.TrimSpace(args[0]))); err != nil {
					return fmt.Errorf("give the key that `kestrel successor` prints on the successor's machine: %w", err)
				}
			}
			folder, err := env.openToSign(cmd.Context())
			if err != nil {
				return err
			}
			was, _ := folder.Catalog() // The change fails by itself if that cannot be read.
			if err := publish.NameSuccessor(root.of(folder), key); err != nil {
				return root.explain(err)
			}
			announceCatalog(cmd.Context(), env, folder)
			if remove || (was.Successor != catalog.Key{} && was.Successor != key) {
				env.note("If the former successor has taken over, members talk only to that one's tracker, and each must run `kestrel join` with a new invite to come back. " +
					"Check `kestrel trackers` and `kestrel seeds` first. This is the invite as it stands:")
			}
			return reportOwnInvite(env, folder)
		},
	}
	cmd.Flags().BoolVar(&remove, "remove", false, "end the successor's appointment")
	cmd.Flags().StringVar(&takeOver, "take-over", "", "as the successor, run the swarm from this machine, at this `address`")
	cmd.Flags().BoolVar(&force, "force", false, "take over although too few members answer, from the newest catalogue that is in reach")
	cmd.MarkFlagsMutuallyExclusive("remove", "take-over")
	root.declare(cmd)
	env.declareJSON(cmd)
	return cmd
}

// successorKeyPath returns where a successor's key is kept until the takeover, which makes it the root key.
func successorKeyPath(env *environment, swarm catalog.Key) string {
	return filepath.Join(string(env.dir), "successor-"+swarm.String()+".pem")
}

// actAsSuccessor prints this machine's key, or takes the swarm over if it is given an address.
func actAsSuccessor(ctx context.Context, env *environment, address string, force bool) error {
	if _, c, err := datadir.OperatorsCatalog(env.dir); err == nil && address == "" {
		return env.report(map[string]catalog.Key{"successor": c.Successor}, func(w io.Writer) {
			if c.Successor == (catalog.Key{}) {
				env.note("This swarm has no successor. To name one, give the key that this command prints on the successor's machine.")
			} else {
				fmt.Fprintf(w, "%x\n", c.Successor[:])
			}
		})
	}
	joined, err := env.dir.MemberInvite(env.join)
	if err != nil {
		return err
	}
	path := successorKeyPath(env, joined.Root)
	if _, c, err := datadir.OperatorsCatalog(env.dir); err == nil && c.Root == joined.Root && c.Appointment != nil {
		return errors.New("this machine has taken the swarm over already; start `kestrel host`")
	}
	if err := os.MkdirAll(string(env.dir), 0o700); err != nil {
		return err
	}
	key, err := publish.SuccessorKey(path)
	if err != nil {
		return err
	}
	if public := key.Key(); address == "" {
		env.note("Back up %s, and keep a donor running here, so that this machine knows the swarm. Give the operator this key:", path)
		return env.report(map[string]catalog.Key{"successor": public}, func(w io.Writer) { fmt.Fprintf(w, "%x\n", public[:]) })
	}
	if address, err = hosting.WithPort(address); err != nil {
		return err
	}
	if err := env.checkOnline(); err != nil {
		return err
	}
	env.note("Asking the swarm for its newest catalogue.")
	survey, err := hosting.SurveySwarm(ctx, env.dir, joined)
	if err != nil {
		return err
	}
	if survey.Doubt != nil && !force {
		return fmt.Errorf("%w, so this machine may lack the swarm's latest bans and withdrawals, and a takeover would undo them; "+
			"`kestrel join` with a new invite from any donor, and try again. If the others are gone or out of reach, add --force", survey.Doubt)
	}
	folder, err := hosting.TakeOver(ctx, env.dir, joined, survey.Envelope, key, address)
	if err != nil {
		return err
	}
	if err := errors.Join(os.Remove(path), durable.SyncDir(string(env.dir))); err != nil {
		env.note("Delete %s, which is a second copy of your root key: %v.", path, err)
	}
	env.note("You run this swarm now, and your key is now %s, the root key: back it up, and move it off this server. Start `kestrel host`, which names the models to publish again; `kestrel export` saves their files. "+
		"Then run `kestrel join` here with this invite, so that your own donor follows too:", folder.RootPath())
	return reportOwnInvite(env, folder)
}
