package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
)

func (a *app) pullCommand() *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "pull MODEL",
		Short: "Fetch a model's popular parts ahead of time, or all of it",
		Long: `Pull fetches the weights that every chat needs, and the experts that the swarm's chats use most.
With --all it fetches everything, so that any chat works offline. An interrupted pull resumes.`,
		Example:           "  kestrel pull synth\n  kestrel pull --all synth",
		Args:              takes(1, 1),
		ValidArgsFunction: a.completeModel,
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx := cmd.Context()
			return a.withChatter(ctx, func(c control.Chatter) error {
				stop := progress.NewLine(a.stderr).Follow(ctx, c.Progress)
				m, err := c.Pull(ctx, args[0], all)
				stop()
				if err != nil {
					return err
				}
				a.tellOfUploads()
				return a.reportHolding(m)
			})
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "fetch the whole model")
	a.chatterFlags(cmd)
	a.jsonFlag(cmd)
	return cmd
}

func (a *app) reportHolding(m node.Model) error {
	return a.report(m, func(w io.Writer) {
		fmt.Fprintf(w, "This machine has %s of %s: %d of its %d slices.\n", localShare(m), m.Name, m.LocalSlices, m.Slices)
	})
}
