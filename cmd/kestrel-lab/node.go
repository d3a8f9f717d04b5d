//go:build linux

package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/lab/member"
)

// newNode returns the hidden command by which a run starts each of its nodes.
func newNode() *cobra.Command {
	return &cobra.Command{
		Use:    "node",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return member.Main(cmd.ErrOrStderr(), func(spec member.Spec) (member.System, error) {
				b, err := benchFor(spec.System, spec.Links)
				return b.system, err
			})
		},
	}
}
