package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/doctor"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
)

func (a *app) doctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "doctor",
		Short:   "Check the trackers, your router, the disk and the engines",
		Example: "  kestrel doctor\n  kestrel doctor --listen :4200",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			findings := doctor.Examine(cmd.Context(), doctor.Config{
				Build: buildVersion(), Running: a.runningStatus(cmd.Context()),
				Invite: a.updatedInvite, Offline: a.limits.Offline, Listen: a.listen,
				DataDir: a.dataDir, HeadroomBytes: int64(a.limits.Headroom), Llama: a.llamaConfig(a.quietLog()),
			})
			err := a.report(map[string]any{"findings": findings}, func(w io.Writer) {
				for _, f := range findings {
					fmt.Fprintf(w, "%s\t%s\t%s\n", f.Verdict, f.Subject, f.Found)
					if f.Advice != "" {
						fmt.Fprintf(w, "\t\t%s\n", f.Advice)
					}
				}
			})
			if slices.ContainsFunc(findings, func(f doctor.Finding) bool { return f.Verdict == doctor.Failed }) {
				return errors.Join(err, errors.New("chats will not work until the failures above are mended"))
			}
			return err
		},
	}
	a.chatterFlags(cmd)
	a.jsonFlag(cmd)
	return cmd
}

// runningStatus describes the kestrel that is running on the data folder, or is nil if none answers.
func (a *app) runningStatus(ctx context.Context) *control.Status {
	running, found := control.FindProcess(ctx, a.dataDir)
	if !found {
		return nil
	}
	status, err := running.Status(ctx)
	if err != nil {
		return nil
	}
	return &status
}
