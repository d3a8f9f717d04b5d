package main

import (
	"context"
	"math"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func newDonateCommand(env *environment) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "donate [--mirror [MODEL...]]",
		Short: "Keep copies of the swarm's models on your disk",
		Long: `Donate stores the parts of the swarm's models that have the fewest copies, and uploads them to people who
chat. It works behind a home router, and you can stop it at any time.

With --mirror it keeps all of the swarm's models, or all of those that you name, and follows their new
versions. It also serves any file that you have imported, without storing it again or ever deleting it.

With --only or --except it takes copies of just some models, and of their later versions. Copies of others that it
already has stay, until kestrel leave passes them on.

It also offers the chat page and the APIs, as kestrel serve does. Weights for your own chats are limited by
--cache, and not by --disk. Weights that are both donated and used by your chats are stored only once.

While it runs, kestrel config changes its limits, kestrel pause stops its traffic, and kestrel leave ends the
donation and frees the disk.

If kestrel serve is running on the data folder, donate asks that to donate too, and exits. To start a
mirror, or to choose models, stop kestrel serve first.`,
		Example: "  kestrel donate --disk 20GB\n  kestrel donate --disk 200GB --max-upload 10Mbit --monthly-cap 500GB\n  kestrel donate --disk 1TB --mirror qwen3",
		Args:    takesMirrored(env),
		RunE:    func(cmd *cobra.Command, _ []string) error { return runVolunteer(cmd.Context(), env, runDonate) },
	}
	declareDonorFlags(env, cmd)
	return cmd
}

// declareDonorFlags declares every setting that a volunteer has.
func declareDonorFlags(env *environment, cmd *cobra.Command) {
	declareDisk(env, cmd)
	declareMirror(env, cmd)
	cmd.Flags().BoolVar(&env.node.inInvites, "in-invites", false, "let other members put this donor's address into the invites that they print, so that newcomers can join while the operator's machine is down")
	settings.Declare(cmd.Flags(), "in-invites")
	declareChoice(env, cmd)
	env.node.declareChatter(cmd)
	declareAPIFlags(env, cmd)
}

func declareDisk(env *environment, cmd *cobra.Command) {
	cmd.Flags().Var(&env.node.limits.Disk, "disk", "how much disk to donate to the swarm, such as 20GB")
	settings.Declare(cmd.Flags(), "disk")
	hideZeroDefaults(cmd, "disk")
}

func runDonate(ctx context.Context, env *environment) (err error) {
	if _, err := os.Stat(env.dir.LeftFile()); err == nil && env.diskIsDefault {
		// The command succeeds, so that the service manager does not start it again and again.
		env.note("This machine has left the swarm with `kestrel leave`. To donate again, run `kestrel config disk SIZE` on this data folder, and start the service.")
		return nil
	}
	if err := checkChoice(env); err != nil {
		return err
	}
	_ = os.Remove(env.dir.LeftFile()) // The mark counts only while no size has been given or saved.
	dir := env.dir.Node(wire.Donor)
	leaving := node.IsLeaving(dir) && !slices.Contains(env.typedSettings, "disk")
	if leaving { // It takes no new copies, so it needs no size, and may never have saved one.
		env.node.limits.Disk = math.MaxInt64
	} else if !uncapMirror(env) {
		if err := checkDisk(env, env.node.limits.Disk); err != nil {
			return err
		}
		if asked, err := donateThroughServe(ctx, env); asked || err != nil {
			return err
		}
	}
	if err := refuseBesideServe(ctx, env); err != nil {
		return err
	}
	p, ctx, err := env.openVolunteer(ctx, env.daemonLog())
	if err != nil {
		return err
	}
	defer closeInto(&err, p)
	donor, err := p.StartDonor(ctx)
	if err != nil {
		return err
	}
	defer closeInto(&err, donor)
	env.donation.donor, env.donation.leaving = donor, leaving
	if leaving {
		donor.FinishLeaving()
	} else if _, err := node.CancelLeaving(dir); err != nil {
		return err
	}
	chatter := p.LazyChatter(ctx)
	defer closeInto(&err, chatter)
	return serveVolunteer(ctx, env, p, donor, chatter.Get, func() []node.Member {
		if started := chatter.Started(); started != nil {
			return []node.Member{donor, started}
		}
		return []node.Member{donor}
	})
}

// checkDisk refuses a size to donate that must be a mistake, and warns of one that the disk has no room for just now.
func checkDisk(env *environment, size units.Bytes) error {
	available, err := env.dir.CheckDonation(size, env.node.limits.Headroom)
	if err == nil && available < size {
		env.note("The disk has room for only %s of the %s that you offer, so Kestrel will keep no more than that.", available, size)
	}
	return err
}
