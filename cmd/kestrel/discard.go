package main

import (
	"github.com/spf13/cobra"
)

func newDiscardCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "discard",
		Short: "Give up the last copies of withdrawn and replaced models, to make room",
		Long: `After you withdraw or replace a model, donors delete a copy of it only if your seed, its web server or a trusted
donor still has one, however old it is, and even if the listed models lack room. Discard lets them delete the
last copies too, of every such model, wherever they need the room. Publish and status say when that is needed.

It holds until you next withdraw or replace a model, replace a stolen key, or have catch-up join two catalogues.
So run it after such a change.`,
		Example: "  kestrel discard",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			folder, err := env.openToSign(cmd.Context())
			if err != nil {
				return err
			}
			if err := folder.DiscardRetired(); err != nil {
				return err
			}
			announceCatalog(cmd.Context(), env, folder)
			return nil
		},
	}
}
