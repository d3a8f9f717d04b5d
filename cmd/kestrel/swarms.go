package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/datadir"
)

func newSwarmsCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "swarms",
		Short: "List the swarms that this machine has joined",
		Long: `Commands use the swarm that you joined last. To use another for one command, give its id to --join. To switch
back to it, give its id to kestrel join. The models of every swarm stay on the disk, and share the one --cache
limit. A data folder can be connected to only one swarm at a time.`,
		Example: "  kestrel swarms\n  kestrel run --join 5c1e0a7b93d2f486 MODEL",
		Args:    takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			swarms := env.dir.Swarms(env.join)
			return env.report(map[string]any{"swarms": swarms}, func(w io.Writer) {
				fmt.Fprintln(w, "ID\tADDRESS\tMODELS USED HERE")
				for _, s := range swarms {
					if s.Current {
						s.ID += " (current)"
					}
					fmt.Fprintf(w, "%s\t%s\t%s\n", s.ID, s.Address, strings.Join(s.Models, ", "))
				}
			})
		},
	}
	env.declareJSON(cmd)
	return cmd
}

// suggestSwarm adds a hint to the error for an unknown model, if another joined swarm has a model of that name. Kestrel
// never uses that model without being asked, since two operators may give one name to different weights.
func suggestSwarm(swarms []datadir.Swarm, model string, err error) error {
	for _, s := range swarms {
		if !s.Current && slices.Contains(s.Models, model) {
			return fmt.Errorf("%w; another swarm that you have joined has a model of that name, which runs with --join %s", err, s.ID)
		}
	}
	return err
}
