package main

import "github.com/spf13/cobra"

func (a *app) rotateKeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "rotate-key",
		Short:   "Replace the signing key, and print the new invite",
		Long:    "The old key signs a handover to a new one, and is deleted. Earlier invites go on working.",
		Example: "  kestrel rotate-key",
		Args:    takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			folder, err := a.currentOperatorFolder()
			if err != nil {
				return err
			}
			if err := folder.RotateKey(); err != nil {
				return err
			}
			return a.reportInvite(folder)
		},
	}
	a.jsonFlag(cmd)
	return cmd
}
