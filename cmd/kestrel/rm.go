package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/units"
)

func newRmCommand(env *environment) *cobra.Command {
	var withdrawn bool
	cmd := &cobra.Command{
		Use:   "rm MODEL | --withdrawn",
		Short: "Delete the weights that your chats with a model have fetched",
		Long: `Rm deletes a model's weights from your cache, with its projector unless another version needs that. Copies
that you keep as a donor stay, and so does a file that you imported, although neither your chats nor your
donor will use that file any more. MODEL@VERSION also reaches a kept model of a swarm that you have left.

Removing a replaced version keeps the weights that the current version shares with it. If that is
most of them, rm also downloads the current version's header. If nothing else differs, you can still chat
offline. Otherwise chat once online, or run kestrel pull --all, first. The old version stays in kestrel list
while any of its weights are here.`,
		Example: "  kestrel rm synth\n  kestrel rm --withdrawn",
		Args: func(cmd *cobra.Command, args []string) error {
			if withdrawn {
				return takes(0, 0)(cmd, args)
			}
			return takes(1, 1)(cmd, args)
		},
		ValidArgsFunction: completeModel(env),
		RunE: func(cmd *cobra.Command, args []string) error {
			return withChatter(cmd.Context(), env, func(c control.Chatter) error {
				remove := c.Prune
				if !withdrawn {
					if err := refusePreset(cmd.Context(), env, c, args[0]); err != nil {
						return err
					}
					remove = func(ctx context.Context) (int64, error) { return c.Remove(ctx, args[0]) }
				}
				lent := len(env.dir.Lent())
				freed, err := remove(cmd.Context())
				if err != nil {
					return err
				}
				if len(env.dir.Lent()) < lent {
					env.note("Your donor no longer serves the file that you had imported. Before you delete that file, " +
						"see in `kestrel status` that the swarm has other copies. `kestrel import` serves it again.")
				}
				if env.dir.HasImports() {
					models, _ := c.List(cmd.Context()) // The removal has worked, whether or not the rest can be listed.
					for _, m := range models {
						if m.Retired == "" || !withdrawn {
							tellOfFiles(env, m)
						}
					}
				}
				return env.report(map[string]int64{"freed_bytes": freed}, func(w io.Writer) {
					fmt.Fprintf(w, "Freed %s.\n", units.Bytes(freed))
					if freed == 0 {
						fmt.Fprintln(w, "Files that you imported, and copies that you keep as a donor, are never deleted by rm.")
						fmt.Fprintln(w, "Weights that another model has too, in this swarm or another, stay until you remove that one as well.")
					}
				})
			})
		},
	}
	cmd.Flags().BoolVar(&withdrawn, "withdrawn", false, "delete the weights of all models that the operator has replaced, withdrawn or cancelled")
	env.node.declareChatter(cmd)
	env.declareJSON(cmd)
	return cmd
}

// refusePreset returns an error if other commands take a name for a preset's model. What was exported or tried under that name
// would not be what is deleted.
func refusePreset(ctx context.Context, env *environment, c control.Chatter, asked string) error {
	model, err := withoutPreset(ctx, env, c, asked)
	nameOf := func(ref string) string { return ref[:strings.IndexAny(ref+"@", "@~")] }
	if err != nil || nameOf(model) == nameOf(asked) {
		return err
	}
	return fmt.Errorf("%s is a preset for %s, and rm takes no preset; name that model, or give any other as %[1]s@VERSION, which `kestrel list --json` shows", nameOf(asked), model)
}
