package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
)

func newStopCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "stop [MODEL]",
		Short: "Free the memory that a model takes, or end the uploading after a chat",
		Long: `Stop unloads a model from the kestrel that is running, as soon as its replies in progress have ended. Its
weights stay on the disk, uploads go on, and the next chat loads it again. A model also unloads by itself
after --keep-alive.

Without MODEL, stop ends the uploading that kestrel run has left in the background.`,
		Example:           "  kestrel stop qwen3\n  kestrel stop",
		Args:              takes(0, 1),
		ValidArgsFunction: completeModel(env),
		RunE: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				found, err := volunteer.EndLingering(cmd.Context(), env.dir)
				if !found {
					env.note("Nothing is uploading after a chat. To unload a model, name it; to stop all traffic, run `kestrel pause`.")
				}
				return err
			}
			var stopped bool
			notLoaded := errors.New("the model is not in memory")
			err := withRunningChatter(cmd, env, func(c control.Chatter) error {
				_, err := tryName(cmd.Context(), env, c, args[0], func(model string) error {
					if loaded, err := c.KeepAlive(cmd.Context(), model, 0); loaded || err != nil {
						stopped = loaded
						return err
					}
					return notLoaded
				})
				return err
			})
			if !stopped && (err == nil || errors.Is(err, notLoaded)) {
				env.note("No model named %.100q is in memory. `kestrel ps` lists those that are.", args[0])
				return nil
			}
			return err
		},
	}
}
