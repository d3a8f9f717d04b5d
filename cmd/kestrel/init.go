package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
)

func newInitCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "init HOST[:PORT]",
		Short: "Start a swarm: make its keys, and print its invite",
		Long: `Init creates a swarm, with this machine as its first tracker and seed. HOST is the name or address at which
volunteers will reach this machine. In your firewall, open PORT (4100 by default) and PORT+1, for TCP and UDP.

Init makes two keys, in the folder operator/ in the data folder. The signing key signs models and bans. The
root key, root.pem, can replace the signing key if that is lost or stolen, but nothing can replace the root
key. Only rotate-key, trackers --add or --remove, catch-up and share need the root key. So unless you use
share, back it up and then delete it from the server.`,
		Example: "  kestrel init swarm.example.org",
		Args:    takes(1, 1),
		RunE: func(_ *cobra.Command, args []string) error {
			addr, err := hosting.WithPort(args[0])
			if err != nil {
				return err
			}
			folder, err := hosting.InitSwarm(env.dir, []string{addr}, hosting.SeedBeside(addr), false)
			if err != nil {
				return err
			}
			env.note("Back up the root key, %s, and then delete it from this machine.\n"+
				"With it you can recover from a lost or stolen signing key. Whoever has it owns the swarm.\n", folder.RootPath())
			env.note("Next, add a model with `kestrel publish FILE`, and start the swarm with `kestrel host`. Volunteers join with this invite:")
			return reportOwnInvite(env, folder)
		},
	}
	env.declareJSON(cmd)
	return cmd
}
