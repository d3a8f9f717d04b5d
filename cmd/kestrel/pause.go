package main

import (
	"github.com/spf13/cobra"
)

func newPauseCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "pause",
		Short: "Stop all traffic until you run kestrel resume",
		Long: `Pause disconnects this machine from the swarm at once. It stays disconnected, even after a restart, until you
run kestrel resume. Chats still work if the weights that they need are on this machine. To pause at the same
time every day, set quiet-hours.`,
		Example: "  kestrel pause\n  kestrel config quiet-hours 18:00-23:00",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := changeSetting(cmd.Context(), env, "paused", "true", false); err != nil {
				return err
			}
			if err := env.checkNoServiceMissed("pause"); err != nil {
				return err
			}
			env.note("Paused. Nothing is sent or fetched until `kestrel resume`.")
			return nil
		},
	}
}

func newResumeCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "resume",
		Short:   "Start traffic again after kestrel pause",
		Example: "  kestrel resume",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := changeSetting(cmd.Context(), env, "paused", "", false); err != nil {
				return err
			}
			if err := env.checkNoServiceMissed("resume"); err != nil {
				return err
			}
			status, err := volunteerStatus(cmd.Context(), env)
			switch {
			case err != nil:
				return err
			case status.Traffic.Paused != "":
				env.note("The pause is over, but %s.", status.Traffic.Paused)
			default:
				env.note("Resumed.")
			}
			return nil
		},
	}
}
