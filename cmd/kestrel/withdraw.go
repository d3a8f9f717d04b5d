package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

func newWithdrawCommand(env *environment) *cobra.Command {
	var staged bool
	cmd := &cobra.Command{
		Use:   "withdraw MODEL",
		Short: "Remove a model from your swarm",
		Long: `Withdraw tells the swarm to stop serving a model. Its GGUF file is not deleted, and people who have chatted
with it keep what they downloaded. Donors keep it too, so you can undo a mistake by publishing the file
again. Donors that you trust keep three copies of it among themselves, where they have room, until you run
"kestrel discard".

If the model has both a released and a staged version, the released one is withdrawn, unless you give --staged.`,
		Example: "  kestrel withdraw qwen3",
		Args:    takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if !env.dir.RunsSwarm() {
				action := publish.Withdraw
				if staged {
					action = publish.Unstage
				}
				_, err := submitChange(cmd.Context(), env, action, args[0])
				return err
			}
			folder, err := env.openToSign(cmd.Context())
			if err != nil {
				return err
			}
			withdraw := folder.Withdraw
			if staged {
				withdraw = folder.Unstage
			}
			if err := withdraw(args[0]); err != nil {
				return err
			}
			noteStaged(env, folder, args[0])
			announceCatalog(cmd.Context(), env, folder)
			return nil
		},
	}
	cmd.Flags().BoolVar(&staged, "staged", false, "cancel the model's staged version, and keep the released one")
	return cmd
}
