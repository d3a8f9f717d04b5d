package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/hosting"
)

func newTrackersCommand(env *environment) *cobra.Command {
	var add, remove string
	var root rootFlag
	cmd := &cobra.Command{
		Use:   "trackers",
		Short: "List the swarm's trackers, or add or remove one",
		Long: `A swarm keeps working as long as any one tracker does, so it is worth running a second on another machine.
Start it there with kestrel tracker --join INVITE, which prints its id, and then add it here with --add.
Volunteers learn of a change from the trackers that they already know, so add a new tracker before you remove
the last old one. Adding or removing a tracker needs the root key.

After moving the server with its keys, run --add on the new machine, even if its host name stays the same. The
old server then stops by itself.`,
		Example: "  kestrel trackers --add ID@second.example.org\n  kestrel trackers --remove ID",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			folder, swarm, err := env.openWithSwarm(cmd.Context())
			if err != nil {
				return err
			}
			if add != "" || remove != "" {
				newSeedKey, err := hosting.SignTrackers(env.dir, root.of(folder), add, remove)
				if err != nil {
					return root.explain(err)
				}
				if newSeedKey {
					env.note("This folder has moved under the same name, so its seed has a new key. Start or restart `kestrel host` here, and back up seed/identity.key again. " +
						"The old server stops by itself once the name leads here.")
				}
				if swarm.Answered() {
					announceCatalog(cmd.Context(), env, folder, swarm.Trackers()...)
				}
			}
			c, err := folder.Catalog()
			if err != nil {
				return err
			}
			for _, addr := range c.SeedAddrs {
				_, moved := folder.History.MovedFromBeside(c, addr)
				beside, _ := folder.History.TrackerBeside(c, addr)
				if (moved && add != "") || (remove != "" && len(beside.Addrs) > 0 && !c.IsOperator(beside.ID)) {
					env.note("If the seed at %s moves too, hand out the new invite once it has started at its new place. `kestrel seed --advertise` gives it any other address.", addr)
				}
			}
			trackers := c.Trackers
			return env.report(map[string]any{"trackers": trackers}, func(w io.Writer) {
				for _, t := range trackers {
					fmt.Fprintf(w, "%x\t%s\n", t.ID[:], strings.Join(t.Addrs, " "))
				}
			})
		},
	}
	cmd.Flags().StringVar(&add, "add", "", "add a tracker, or change its address; give it as `ID@HOST[:PORT]`")
	cmd.Flags().StringVar(&remove, "remove", "", "remove the tracker with this `ID`")
	root.declare(cmd)
	cmd.MarkFlagsMutuallyExclusive("add", "remove")
	env.declareJSON(cmd)
	return cmd
}
