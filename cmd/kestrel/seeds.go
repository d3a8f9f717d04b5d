package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newSeedsCommand(env *environment) *cobra.Command {
	var remove string
	cmd := &cobra.Command{
		Use:   "seeds",
		Short: "List the swarm's seeds, or remove one",
		Long: `A seed adds itself to the catalogue when it first starts. Every node trusts the seeds on that list, and no
ban applies to them. So remove a seed that you no longer run, or whose key someone else may have. That also
bans its id, so if you start it again, it makes a new key.

The first seed on the list, or one on the first tracker's host, is taken for the one whose folder you use, so its
word confirms the catalogue.`,
		Example: "  kestrel seeds\n  kestrel seeds --remove ID",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			folder, err := env.openToSign(cmd.Context())
			if err != nil {
				return err
			}
			if remove != "" {
				var id wire.PeerID
				if err := id.UnmarshalText([]byte(remove)); err != nil {
					return err
				}
				if err := folder.RemoveSeed(id); err != nil {
					return err
				}
				announceCatalog(cmd.Context(), env, folder)
			}
			c, err := folder.Catalog()
			if err != nil {
				return err
			}
			type seed struct {
				ID      wire.PeerID `json:"id"`
				Address string      `json:"address"`
			}
			seeds := []seed{}
			for _, id := range c.Seeds {
				seeds = append(seeds, seed{id, c.SeedAddrs[id]})
			}
			return env.report(map[string]any{"seeds": seeds}, func(w io.Writer) {
				for _, s := range seeds {
					fmt.Fprintf(w, "%x\t%s\n", s.ID[:], s.Address)
				}
			})
		},
	}
	cmd.Flags().StringVar(&remove, "remove", "", "remove the seed with this `ID`")
	env.declareJSON(cmd)
	return cmd
}
