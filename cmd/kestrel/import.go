package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
)

func newImportCommand(env *environment) *cobra.Command {
	var copies, scan bool
	cmd := &cobra.Command{
		Use:   "import (MODEL FILE | --scan [FOLDER...])",
		Short: "Use a GGUF file that you already have",
		Long: `Import lets Kestrel use a model's weights from FILE, instead of downloading them. It reads them from the file
each time, so leave the file in place, or add --copy. Every read is checked, and any part that is damaged or
missing is downloaded instead. The file's header may differ from the published one. For a model in several
parts, name any one of them, or the FILE that you gave to kestrel export. FILE may also be a replaced or
withdrawn version that this machine has used.

With --scan, it imports each of the swarm's models that it finds in the folders of Ollama, LM Studio, llama.cpp
and Hugging Face, or in the folders that you name. It recognises a model by its weights, and not by its name.

While kestrel serve runs, other volunteers can download the model from this machine. While kestrel donate runs,
the file also counts as one of the swarm's copies, until it changes.`,
		Example: "  kestrel import synth ~/Downloads/synth.gguf\n  kestrel import --scan",
		Args: func(cmd *cobra.Command, args []string) error {
			if scan {
				return nil
			}
			return takes(2, 2)(cmd, args)
		},
		ValidArgsFunction: completeModel(env),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx := cmd.Context()
			return withChatter(ctx, env, func(c control.Chatter) error {
				take := c.Import
				if copies {
					take = c.Copy
				}
				if scan {
					return scanner{env, c, take}.run(ctx, args)
				}
				model, err := withoutPreset(ctx, env, c, args[0])
				if err != nil {
					return err
				}
				stop := progress.NewLine(env.stderr).Work(ctx, "importing", c.Progress)
				m, err := take(ctx, model, args[1])
				stop()
				if err != nil {
					return err
				}
				if m.Retired != "" {
					env.note("This is version %s, which the operator has %s.", m.Ref(), m.Retired)
				}
				if m.LocalSlices < m.Slices {
					env.note("The file lacks some of the model. `kestrel pull --all %s` downloads the rest.", m.Ref())
				}
				if projector := m.Facts.Projector; projector != "" {
					env.note("To see pictures offline, the model also needs `kestrel pull --all %s`.", projector)
				}
				if !copies {
					env.note("Kestrel now reads from %s, so leave it in place.", args[1])
				}
				return reportHolding(env, m)
			})
		},
	}
	cmd.Flags().BoolVar(&copies, "copy", false, "copy the weights, and keep them until kestrel rm, so that the file is not needed afterwards")
	cmd.Flags().BoolVar(&scan, "scan", false, "look for the swarm's models among those that other programs have downloaded")
	env.node.declareChatter(cmd)
	env.declareJSON(cmd)
	return cmd
}
