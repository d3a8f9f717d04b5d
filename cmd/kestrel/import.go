package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
)

func (a *app) importCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import MODEL FILE",
		Short: "Take a model's weights from a GGUF file that you already have",
		Long: `Import copies the slices of FILE that match the published model, so that they need no download.
The file is left as it is, and is not needed afterwards.`,
		Example:           "  kestrel import synth ~/Downloads/synth.gguf",
		Args:              takes(2, 2),
		ValidArgsFunction: a.completeModel,
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withChatter(cmd.Context(), func(c control.Chatter) error {
				stop := progress.NewLine(a.stderr).Keep(cmd.Context(), func(ctx context.Context) string {
					m, err := c.Show(ctx, args[0])
					if err != nil {
						return "" // the import will report the same
					}
					return "importing · " + localShare(m)
				})
				m, err := c.Import(cmd.Context(), args[0], args[1])
				stop()
				if err != nil {
					return err
				}
				return a.reportHolding(m)
			})
		},
	}
	a.chatterFlags(cmd)
	a.jsonFlag(cmd)
	return cmd
}
