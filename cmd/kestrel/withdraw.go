package main

import (
	"github.com/spf13/cobra"
)

func newWithdrawCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "withdraw MODEL",
		Short: "Take a model off the catalogue",
		Long: `Withdraw tells the swarm to stop serving a model. Its GGUF file is left alone, and chatters keep what they have.
Donors keep their copies for a week unless they need the room, so publishing the file again undoes a mistake.`,
		Example: "  kestrel withdraw qwen3",
		Args:    takes(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			folder, err := env.dir.OpenOperatorToSign()
			if err != nil {
				return err
			}
			return folder.Withdraw(args[0])
		},
	}
}
