package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newRotateKeyCommand(env *environment) *cobra.Command {
	var stolen bool
	var root rootFlag
	cmd := &cobra.Command{
		Use:   "rotate-key",
		Short: "Replace the signing key, and print the new invite",
		Long: `Rotate-key uses the root key to authorise a new signing key, and deletes the old one. Use it when the signing
key is old, lost or stolen. Existing invites keep working.

With --stolen, the swarm goes back to the catalogue in this data folder, which undoes whatever the thief has
signed. Any other version of a model that the old key signed then runs only for a user who asks for it as
MODEL@VERSION.`,
		Example: "  kestrel rotate-key --root /media/usb/root.pem\n  kestrel rotate-key --stolen --root /media/usb/root.pem",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			open := env.dir.OpenOperatorToSign
			rotate := (*publish.Folder).RotateKey
			if stolen {
				open = env.dir.OpenOperator
				rotate = (*publish.Folder).RotateStolenKey
			}
			folder, err := open()
			if err != nil {
				return err
			}
			copies := [][]byte{env.dir.CatalogCopy(wire.Tracker), env.dir.CatalogCopy(wire.Seed)}
			if err := root.explain(rotate(root.of(folder), copies...)); err != nil {
				return err
			}
			announceCatalog(cmd.Context(), env, folder)
			if stolen {
				env.note("The thief's changes are undone. If the thief could also write to this machine, check `kestrel list`, `kestrel ban` and `kestrel invite --list`.")
			}
			return reportOwnInvite(env, folder)
		},
	}
	cmd.Flags().BoolVar(&stolen, "stolen", false, "also undo everything that a thief has signed with the old key")
	root.declare(cmd)
	env.declareJSON(cmd)
	return cmd
}

// rootFlag is the --root flag, which says where the swarm's root key is.
type rootFlag struct{ path string }

func (r *rootFlag) declare(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.path, "root", "", "the `file` with the root key (default operator/root.pem in the data folder)")
}

// of returns the operator's folder, set to read the root key from the flag's file if one was given.
func (r *rootFlag) of(folder *publish.Folder) *publish.Folder {
	if r.path == "" {
		return folder
	}
	return folder.WithRoot(r.path)
}

// explain adds advice to an error that says that the root key is missing.
func (r *rootFlag) explain(err error) error {
	if errors.Is(err, publish.ErrNoRoot) && r.path == "" {
		return fmt.Errorf("%w; say where it is with --root FILE", err)
	}
	return err
}
