package main

import (
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/presets"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/units"
)

func newListCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Aliases: []string{"ls"},
		Short:   "List the swarm's models, and how much of each is on this machine",
		Long: `List shows the swarm's models, and how much of each is on this machine. A model is marked as kept if you have
saved it with kestrel pull --all, pull --background or import --copy. Only kestrel rm deletes such a model.
The weights of the others make way when room is needed. Of a model's quantisations, NAME:TAG, the one that suits
this machine's memory is marked as the best fit. A machine that donates also shows what it holds and has sent.`,
		Example: "  kestrel list --json",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return lookAtChatter(cmd.Context(), env, func(c control.Chatter) error {
				models, err := c.List(cmd.Context())
				if err != nil {
					return err
				}
				return reportModels(env, models)
			})
		},
	}
	env.node.declareChatter(cmd)
	env.declareJSON(cmd)
	return cmd
}

func reportModels(env *environment, models []inventory.Model) error {
	listed := slices.DeleteFunc(slices.Clone(models), func(m inventory.Model) bool { return m.Retired != "" })
	invite, _ := env.dir.Invite(env.join) // The models have just been listed by it.
	donated := env.dir.DonatedModels(invite.Root)
	suggested := append([]string{}, presets.BestFits(models)...)
	return env.report(map[string]any{"models": listed, "retired": models[len(listed):], "donated": donated, "best_fits": suggested}, func(w io.Writer) {
		fmt.Fprintln(w, "NAME\tENGINE\tSIZE\tON THIS MACHINE")
		for _, m := range models {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s", m.Ref(), m.Engine, units.Bytes(m.Bytes), localShare(m))
			if m.Retired == "" && slices.Contains(suggested, m.Name) {
				fmt.Fprint(w, ", best fit")
			}
			if m.Kept {
				fmt.Fprint(w, ", kept")
			}
			if m.Retired != "" {
				fmt.Fprintf(w, ", %s by the operator", m.Retired)
			}
			if m.IdleGoal != inventory.GoalNone {
				fmt.Fprint(w, "; ", idleWords(m))
			}
			fmt.Fprintln(w)
		}
		writeDonated(w, donated, listed)
	})
}

// writeDonated shows what the machine keeps for the swarm. A version that is not listed is named in full.
func writeDonated(w io.Writer, donated []inventory.Donated, listed []inventory.Model) {
	if len(donated) > 0 {
		fmt.Fprintln(w, "\nDONATED COPIES OF\tSLICES\tSIZE\tSENT")
	}
	for _, d := range donated {
		name := d.Name
		if !slices.ContainsFunc(listed, func(m inventory.Model) bool { return m.Version == d.Version }) {
			name += "@" + d.Version
		}
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\n", name, d.Slices, units.Bytes(d.Bytes), units.Bytes(d.SentBytes))
	}
}
