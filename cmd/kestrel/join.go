package main

import (
	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/joined"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
)

func (a *app) joinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "join INVITE",
		Short: "Remember a swarm, and list its models",
		Long: `Join saves the invite, and any limits that are given with it, for every later command.
The swarms that you joined before keep their models: kestrel swarms lists them.`,
		Example: "  kestrel join kestrel2…\n  kestrel join kestrel2… --cache 50GB --max-upload 2Mbit",
		Args:    takes(1, 1),
		RunE: func(cmd *cobra.Command, args []string) error {
			a.join = args[0]
			invite, err := a.invite()
			if err != nil {
				return err
			}
			// The limits come first, so that a kestrel that is running here takes them.
			if err := a.saveTypedSettings(cmd.Context()); err != nil {
				return err
			}
			return a.withChatter(cmd.Context(), func(c control.Chatter) error {
				// An invite is saved only once it has worked, so that a stale one cannot displace a good one.
				models, err := c.List(cmd.Context())
				if err != nil {
					return err
				}
				if err := joined.Join(a.dataDir, invite); err != nil {
					return err
				}
				a.tellOfUploads()
				a.note("Joined. Chat with `kestrel run MODEL`.\n")
				return a.reportModels(models)
			})
		},
	}
	a.chatterFlags(cmd)
	a.jsonFlag(cmd)
	return cmd
}
