package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/httpd/control"
)

func newStopCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "stop MODEL",
		Short: "Free the memory that a model takes",
		Long: `Stop unloads a model from the kestrel that is running, as soon as its replies in progress have ended. Its
weights stay on the disk, uploads go on, and the next chat loads it again. A model also unloads by itself
after --keep-alive.`,
		Example:           "  kestrel stop qwen3",
		Args:              takes(1, 1),
		ValidArgsFunction: completeModel(env),
		RunE: func(cmd *cobra.Command, args []string) error {
			var loaded bool
			err := withRunningChatter(cmd, env, func(c control.Chatter) error {
				model, err := completeTag(cmd.Context(), c, args[0])
				if err == nil {
					loaded, err = c.KeepAlive(cmd.Context(), model, 0)
				}
				return err
			})
			if err == nil && !loaded {
				env.note("No model named %.100q is in memory. `kestrel ps` lists those that are.", args[0])
			}
			return err
		},
	}
}
