package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/control"
	"github.com/kestrel-commons/kestrel/internal/units"
)

func (a *app) rmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:               "rm MODEL",
		Short:             "Delete the weights that your chats with a model have fetched",
		Long:              "Rm deletes a model's weights from your cache. Copies that you keep as a donor stay.",
		Example:           "  kestrel rm synth",
		Args:              takes(1, 1),
		ValidArgsFunction: a.completeModel,
		RunE: func(cmd *cobra.Command, args []string) error {
			return a.withChatter(cmd.Context(), func(c control.Chatter) error {
				freed, err := c.Remove(cmd.Context(), args[0])
				if err != nil {
					return err
				}
				return a.report(map[string]int64{"freed_bytes": freed}, func(w io.Writer) {
					fmt.Fprintf(w, "Freed %s.\n", units.Bytes(freed))
				})
			})
		},
	}
	a.chatterFlags(cmd)
	a.jsonFlag(cmd)
	return cmd
}
