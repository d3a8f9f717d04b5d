package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/autostart"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newLeaveCommand(env *environment) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "leave",
		Short: "Stop donating: pass your copies to other donors, and free the disk",
		Long: `Leave stops the donor, lets other donors download the slices that would otherwise have too few copies, and
then deletes each donated slice once another holder has verified its own copy. It does that in every swarm
that this machine has donated to. It keeps a slice of which no other copy is found, or that it cannot read,
unless you add --force. The weights that your own chats have downloaded are not deleted.`,
		Example: "  kestrel leave",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return runLeave(cmd.Context(), env, force) },
	}
	cmd.Flags().BoolVar(&force, "force", false, "delete the donated copies now, without passing them to other donors first")
	env.node.declareChatter(cmd)
	return cmd
}

func runLeave(ctx context.Context, env *environment, force bool) error {
	dir := env.dir.Node(wire.Donor)
	if _, err := os.Stat(dir); err != nil {
		return fmt.Errorf("the data folder %s is not a donor's, so there is nothing to leave", env.dir)
	}
	if err := stopDonor(ctx, env); err != nil {
		return err
	}
	freedBytes := env.dir.DonatedBytes() - env.dir.SharedBytes()
	if !force {
		if err := handOverAll(ctx, env); err != nil {
			return err
		}
	}

	lock, err := env.dir.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := env.dir.RemoveDonor(force); err != nil {
		return err
	}
	if err := settings.Save(env.configPath, map[string]string{"disk": ""}); err != nil {
		return err
	}
	env.note("This machine is no longer a donor, and %s of disk is free again. Thank you.", freedBytes)
	return nil
}

// handOverAll hands over in each swarm whose slices the donor has, whichever swarm was joined last.
func handOverAll(ctx context.Context, env *environment) error {
	for _, invite := range env.dir.DonatedSwarms(env.join) {
		if err := handOver(ctx, env, invite); err != nil {
			return err
		}
	}
	return nil
}

// stopDonor stops the donor that is running on the data folder, and uninstalls the service that would start it again.
func stopDonor(ctx context.Context, env *environment) error {
	running, found := env.findRunning(ctx)
	if found {
		status, err := running.Status(ctx)
		if err != nil {
			return err
		}
		if status.Command != "donate" {
			return fmt.Errorf("the data folder %s is %w; stop `kestrel %s` first", env.dir, node.ErrInUse, status.Command)
		}
	}
	if err := serviceFor(env, "donate").Uninstall(); err != nil && !errors.Is(err, autostart.ErrNotInstalled) {
		return err
	}
	if !found {
		return nil
	}
	return volunteer.StopOther(ctx, env.dir, running)
}

// handOver runs the donor in one swarm, so that others can copy its slices. It returns when the donor has deleted them all, or can safely
// delete no more.
func handOver(ctx context.Context, env *environment, invite catalog.Invite) (err error) {
	// The limits on the disk are lifted while the donor hands over, so that it deletes nothing merely to make room.
	env.node.limits.Disk = math.MaxInt64
	env.node.limits.Headroom = 0
	p, ctx, err := env.openVolunteerIn(ctx, invite, env.quietLog())
	if err != nil {
		return err
	}
	defer closeInto(&err, p)
	if paused := p.Traffic().Paused; paused != "" {
		return fmt.Errorf("the copies cannot be passed to other donors while %s; `kestrel leave --force` deletes them anyway", paused)
	}
	donor, err := p.StartDonor(ctx)
	if err != nil {
		return err
	}
	defer closeInto(&err, donor)
	defer p.OfferControl(nil).Close()

	stop := progress.NewLine(env.stderr).Keep(ctx, func(context.Context) string {
		sentBytes, _ := donor.Traffic()
		usedBytes, _ := donor.Store().Usage()
		return fmt.Sprintf("Passing copies to other donors: %s sent, %s still here", units.Bytes(sentBytes), units.Bytes(usedBytes))
	})
	defer stop()
	return donor.Leave(ctx, env.node.patience)
}
