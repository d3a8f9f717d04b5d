package main

import "github.com/spf13/cobra"

func (a *app) withdrawCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "withdraw MODEL",
		Short:   "Take a model off the catalogue",
		Long:    "Withdraw tells the swarm to stop serving a model, and lets donors reuse the room. Its GGUF file is left alone.",
		Example: "  kestrel withdraw qwen3",
		Args:    takes(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			folder, err := a.currentOperatorFolder()
			if err != nil {
				return err
			}
			return folder.Withdraw(args[0])
		},
	}
}
