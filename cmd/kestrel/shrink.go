package main

import (
	"context"
	"errors"

	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
)

// lastCopiesFlag is the flag of config by which an owner gives up even the swarm's last copies.
const lastCopiesFlag = "delete-last-copies"

// forceDisk has the donor that is running shrink to a size, and waits for that.
func forceDisk(ctx context.Context, env *environment, running *control.Client, size string) error {
	if lastCopies, _ := env.cmd.Flags().GetBool(lastCopiesFlag); !lastCopies {
		applied, err := running.Change(ctx, volunteer.ShrinkSetting, size, false)
		if err == nil && !applied {
			return errors.New("the kestrel that is running on this data folder is an older release, whose --force may delete last copies; restart it, and try again")
		}
		return err
	}
	if _, err := running.Change(ctx, "disk", size, true); err != nil {
		return err
	}
	if status, _ := running.Status(ctx); status.SacrificedSlices > 0 { // The disk has been freed, whether or not this is known.
		env.note("Deleted %d slices of which no other copy was proved, so the swarm may have lost them.", status.SacrificedSlices)
	}
	return nil
}
