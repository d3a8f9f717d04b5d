package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/cli/volunteer"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// leaveOptions say which last copies the owner has chosen to delete.
type leaveOptions struct {
	force          bool
	deleteReplaced bool
}

func newLeaveCommand(env *environment) *cobra.Command {
	var o leaveOptions
	cmd := &cobra.Command{
		Use:   "leave",
		Short: "Stop donating: pass your copies to other donors, and free the disk",
		Long: `Leave stops the donor, lets other donors download the slices that would otherwise have too few copies, and
then deletes each donated slice once the swarm's seed, the model's web server or a donor that the operator trusts
has proved its own copy. It does that in every swarm that this machine has donated to. It keeps a slice that
none of those proves, or that it cannot read, unless you add --force. That also goes for a version that the
operator has withdrawn or replaced, and not discarded. If the donor is then started again without --disk, it
finishes by itself once that is safe. The weights that your own chats have downloaded are not deleted.`,
		Example: "  kestrel leave",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return runLeave(cmd.Context(), env, o) },
	}
	cmd.Flags().BoolVar(&o.force, "force", false, "delete the donated copies now, without passing them to other donors first")
	cmd.Flags().BoolVar(&o.deleteReplaced, "delete-replaced", false, "delete even the last copies of versions that the operator has replaced, and pass on the rest as usual")
	env.node.declareChatter(cmd)
	return cmd
}

func runLeave(ctx context.Context, env *environment, o leaveOptions) error {
	dir := env.dir.Node(wire.Donor)
	if _, err := os.Stat(dir); err != nil {
		return fmt.Errorf("the data folder %s is not a donor's, so there is nothing to leave", env.dir)
	}
	if err := node.CheckFormat(dir); err != nil {
		return err
	}
	if err := node.CheckDrive(dir); err != nil && !o.force {
		return fmt.Errorf("%w. Its copies cannot be passed on without it, but `kestrel leave --force` gives them up", err)
	}
	running, err := findDonor(ctx, env, o.force)
	if err != nil {
		return err
	}
	var restartService func() error
	if service, found := installedService(env, "donate"); found {
		if running == nil {
			if err := inheritLimits(env, serviceSettings(env, service.Args)); err != nil {
				return err
			}
		}
		restartService, _ = service.Stop() // It is nil if the service has gone meanwhile.
	}
	if running != nil {
		err = volunteer.StopOther(ctx, env.dir, running)
	}
	freedBytes := env.dir.DonatedBytes() - env.dir.SharedBytes()
	if err == nil {
		err = vacate(ctx, env, o)
	}
	if errors.Is(err, donor.ErrUnanchored) || errors.Is(err, donor.ErrLastImport) {
		node.MarkLeaving(dir)
		env.note("A donor that runs on this data folder will take no new copies, and will delete the rest once that is safe. " +
			"To stay a donor after all, give it a size again, as in `kestrel donate --disk 20GB`.")
	}
	// The copies that are kept may be the swarm's last, so somebody must go on serving them.
	switch {
	case err != nil && restartService != nil:
		return errors.Join(err, restartService())
	case err != nil && running != nil:
		return fmt.Errorf("%w. The donor has been stopped, so run `kestrel donate` meanwhile", err)
	case err != nil:
		return err
	}

	if err := stopDonatingAtBoot(env); err != nil {
		return err
	}
	if err := settings.Save(env.configPath, map[string]string{"disk": "", "mirror": ""}); err != nil {
		return err
	}
	env.note("This machine is no longer a donor, and %s of disk is free again. Thank you.", freedBytes)
	return nil
}

// findDonor returns the donor that is running on the data folder, or nil. It returns an error if some other command is running
// there, or if the donor could not hand its copies on.
func findDonor(ctx context.Context, env *environment, force bool) (*control.Client, error) {
	_, err := volunteer.EndLingering(ctx, env.dir)
	running, found := env.findRunning(ctx)
	if !found {
		return nil, err
	}
	status, err := running.Status(ctx)
	hasCopies := status.DonatedBytes > 0 || len(env.dir.Lent()) > 0
	switch {
	case err != nil:
		return nil, err
	case status.Command != "donate":
		return nil, fmt.Errorf("the data folder %s is %w; stop `kestrel %s` first", env.dir, node.ErrInUse, status.Command)
	case status.Traffic.Paused != "" && hasCopies && !force:
		return nil, errPausedDonor(status.Traffic.Paused)
	}
	return running, inheritLimits(env, status.Settings)
}

// inheritLimits makes the hand-over keep to the settings by which the donor has used the network, except those that this command
// has been given itself.
func inheritLimits(env *environment, donors map[string]string) error {
	own := settings.Given(env.cmd.Flags())
	for _, name := range []string{
		"listen", "max-upload", "max-download", "max-connections", "monthly-cap", "quiet-hours", "paused", "offline", "no-lan", "no-relay", "trust-proxy",
	} {
		if _, given := env.given[name]; given || donors[name] == "" || donors[name] == own[name] {
			continue
		}
		if err := env.cmd.Flags().Set(name, donors[name]); err != nil {
			return fmt.Errorf("taking over the donor's settings: %w", err)
		}
		env.given[name] = donors[name]
	}
	return nil
}

// serviceSettings returns the settings that a service gets from its arguments, and from the files that those name.
func serviceSettings(env *environment, args []string) map[string]string {
	flags, _ := blankSettings()
	files := []*string{flags.String("config", env.folderConfigPath(), ""), flags.String("defaults", "", "")}
	flags.ParseErrorsAllowlist.UnknownFlags = true
	// The errors are ignored, since a service that cannot start must not keep its owner from leaving.
	_ = flags.Parse(args)
	for _, path := range files {
		_ = settings.FromFile(flags, *path, anyKey)
	}
	return settings.Given(flags)
}

func errPausedDonor(reason string) error {
	return fmt.Errorf("the copies cannot be passed to other donors while %s; `kestrel leave --force` deletes them anyway", reason)
}

// vacate hands over in each swarm whose slices the donor has, unless force is set, and then deletes the donor's files.
func vacate(ctx context.Context, env *environment, o leaveOptions) error {
	if !o.force {
		if err := handOverAll(ctx, env, o.deleteReplaced); err != nil {
			return err
		}
	}
	lock, err := env.dir.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	unprovedBytes := env.dir.DonatedBytes()
	err = env.dir.RemoveDonor(o.force)
	if err == nil && o.force && unprovedBytes > 0 {
		env.note("Deleted %s of slices without asking who else has them, so the swarm may have lost some.", unprovedBytes)
	}
	return err
}

// handOverAll hands over in one swarm after another. A slice that several list is deleted by the last, if the others have all been
// handed it. A failure in one swarm does not keep the donor from handing over in the others.
func handOverAll(ctx context.Context, env *environment, deleteReplaced bool) (firstErr error) {
	swarms := env.dir.DonatedSwarms(env.join)
	var earlier []*node.Donor
	orphans := 0
	for current, swarm := range swarms {
		done := earlier
		stillNeeded := func(slice manifest.Hash) bool {
			for i, other := range swarms {
				handedOn := i < len(done) && done[i] != nil && done[i].Donor().HandedOn(slice)
				if i != current && !handedOn && inventory.AnyContains(other.Manifests, slice) {
					return true
				}
			}
			return false
		}
		leaver, err := handOver(ctx, env, swarm.Invite, donor.Terms{StillNeeded: stillNeeded, DeleteReplaced: deleteReplaced})
		firstErr = cmp.Or(firstErr, err)
		if ctx.Err() != nil {
			break
		}
		earlier = append(earlier, leaver)
		if leaver != nil {
			orphans = leaver.Donor().OrphansKept() // The last swarm's count holds, since any swarm may turn out to know such a slice.
		}
	}
	if orphans > 0 && ctx.Err() == nil {
		env.note("Kept %d slices whose model is unknown, because this donor has lost its manifest. No holder that the operator trusts has proved that it has them, "+
			"so they may be the last copies. `kestrel leave --force` deletes them.", orphans)
	}
	return firstErr
}

// handOver runs the donor in one swarm, so that others can copy its slices. It returns when the donor has deleted them all, or can safely
// delete no more.
func handOver(ctx context.Context, env *environment, invite catalog.Invite, terms donor.Terms) (leaver *node.Donor, err error) {
	// The limits on the disk are lifted while the donor hands over, so that it deletes nothing merely to make room.
	env.node.limits.Disk = math.MaxInt64
	env.node.limits.Headroom = 0
	p, ctx, err := env.openVolunteerIn(ctx, invite, env.quietLog())
	if err != nil {
		return nil, err
	}
	defer closeInto(&err, p)
	if paused := p.Traffic().Paused; paused != "" {
		return nil, errPausedDonor(paused)
	}
	leaver, err = p.StartDonor(ctx)
	if err != nil {
		return nil, err
	}
	defer closeInto(&err, leaver)
	defer p.OfferControl(nil).Close()

	stop := progress.NewLine(env.stderr).Keep(ctx, func(context.Context) string {
		sentBytes, _ := leaver.Traffic()
		usedBytes, _ := leaver.Store().Room.Usage()
		return fmt.Sprintf("Passing copies to other donors: %s sent, %s still here", units.Bytes(sentBytes), units.Bytes(usedBytes))
	})
	err = leaver.Leave(ctx, env.node.patience, terms)
	stop()
	if refusal := leaver.ShutOut(); refusal != "" {
		env.note("No copies could be passed on, because the trackers refuse this donor: %s.", refusal)
	}
	if deleted := leaver.Donor().RetiredDeleted(); deleted > 0 {
		env.note("Deleted %d slices of old versions of models, which the operator has withdrawn or replaced.", deleted)
	}
	withdrawn, replaced := leaver.Donor().RetiredKept()
	if withdrawn > 0 {
		env.note("Kept %d slices of a model that the operator has withdrawn, which may be its last copies. They are kept until the operator runs `kestrel discard`.", withdrawn)
	}
	if replaced > 0 {
		env.note("Kept %d slices of a version that the operator has replaced, which may be its last copies. They are kept until the operator runs `kestrel discard`. "+
			"`kestrel leave --delete-replaced` deletes them, and still spares every other last copy.", replaced)
	}
	return leaver, err
}
