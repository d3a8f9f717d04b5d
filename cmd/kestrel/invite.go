package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
)

func (a *app) inviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "invite",
		Short:   "Print the invite to your swarm",
		Long:    "An invite carries the operator's public key and the trackers' addresses. It is no secret.",
		Example: "  kestrel invite",
		Args:    takes(0, 0),
		RunE: func(*cobra.Command, []string) error {
			folder, err := a.operatorFolder()
			if err != nil {
				return err
			}
			return a.reportInvite(folder)
		},
	}
	a.jsonFlag(cmd)
	return cmd
}

func (a *app) reportInvite(folder *publish.Folder) error {
	invite, err := folder.Invite()
	if err != nil {
		return err
	}
	return a.report(map[string]string{"invite": invite.String()}, func(w io.Writer) { fmt.Fprintln(w, invite) })
}
