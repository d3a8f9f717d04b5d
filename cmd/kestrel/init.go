package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
)

func newInitCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init HOST[:PORT]",
		Short: "Start a swarm: make its keys, and print its invite",
		Long: `Init starts a swarm, and names this machine as its first tracker and seed.
HOST is how volunteers will reach it. Open PORT (4100) and the next one, for TCP and UDP.

It makes two keys, in operator/ in the data folder. The signing key signs models and bans. The root key, root.pem,
can replace that one if it is lost or stolen, and nothing can replace the root key. Only rotate-key and
trackers --add or --remove need it, so back it up and then take it off the server.`,
		Example: "  kestrel init swarm.example.org",
		Args:    takes(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			addr, err := hosting.WithPort(args[0])
			if err != nil {
				return err
			}
			folder, err := hosting.InitSwarm(env.dir, []string{addr}, hosting.SeedBeside(addr))
			if err != nil {
				return err
			}
			env.note("Back up the root key, %s, and then delete it from this machine.\n"+
				"With it you can recover from a lost or stolen signing key. Whoever has it owns the swarm.\n", folder.RootPath())
			env.note("Next, `kestrel publish FILE` and `kestrel host`. Volunteers join with this invite:")
			return reportOwnInvite(env, folder)
		},
	}
	env.declareJSON(cmd)
	return cmd
}
