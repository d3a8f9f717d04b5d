package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (a *app) donateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "donate",
		Short: "Keep copies of the swarm's models on your disk",
		Long: `Donate stores the slices that the swarm has fewest copies of, and sends them to chatters.
It works behind a home router, and may be stopped at any time.

It also does all that serve does. Your own chats have their own cap, --cache. A slice that both they and the donor hold is stored once.
While it runs, kestrel config changes its limits, kestrel pause stops its traffic, and kestrel leave ends it for good.`,
		Example: "  kestrel donate --disk 20GB\n  kestrel donate --disk 200GB --max-upload 10Mbit --monthly-cap 500GB",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.donate(cmd.Context()) },
	}
	a.donorFlags(cmd)
	return cmd
}

// donorFlags are all that a volunteer can set.
func (a *app) donorFlags(cmd *cobra.Command) {
	cmd.Flags().Var(&a.limits.Disk, "disk", "how much disk to give, such as 20GB")
	settings.Declare(cmd.Flags(), "disk")
	hideZeroDefaults(cmd, "disk")
	a.chatterFlags(cmd)
	a.volunteerHTTPFlags(cmd)
}

func (a *app) donate(ctx context.Context) (err error) {
	if err := a.checkDisk(a.limits.Disk); err != nil {
		return err
	}
	p, ctx, err := a.newProcess(ctx, a.daemonLog())
	if err != nil {
		return err
	}
	defer closeInto(&err, p)
	donor, err := p.start(ctx, wire.Donor)
	if err != nil {
		return err
	}
	defer closeInto(&err, donor)
	chatter := node.NewLazy(func() (*node.Node, error) {
		n, err := p.start(ctx, wire.Chatter)
		if err == nil {
			n.ResumeIdle()
		}
		return n, err
	})
	defer closeInto(&err, chatter)
	if node.HasIdleGoals(a.nodeDir(wire.Chatter), p.invite.Root) {
		if _, err := chatter.Get(); err != nil {
			p.log.Warn("cannot go on fetching in the background", "error", err)
		}
	}
	return p.volunteer(ctx, donor, chatter.Get, func() []*node.Node {
		if started := chatter.Started(); started != nil {
			return []*node.Node{donor, started}
		}
		return []*node.Node{donor}
	})
}

// checkDisk refuses a size to donate that cannot be meant, and warns of one that there is no room for just now.
func (a *app) checkDisk(size units.Bytes) error {
	const least = 50 * units.KB // below which a number has surely lost its unit
	switch {
	case size == 0:
		return errors.New("say how much disk to give, such as --disk 20GB")
	case size < least:
		return fmt.Errorf("--disk is only %d bytes; give it a unit, such as 20GB or 500MB", size)
	}
	if err := os.MkdirAll(a.dataDir, 0o700); err != nil {
		return fmt.Errorf("making the data folder: %w", err)
	}
	freeBytes, totalBytes, err := store.DiskBytes(a.dataDir)
	if err != nil || totalBytes == 0 {
		return nil // some network disks do not say, and the store copes with a full one
	}
	room := max(units.Bytes(freeBytes)+a.donatedBytes()-a.limits.Headroom, 0)
	switch {
	case int64(size) > totalBytes:
		return fmt.Errorf("--disk %s is more than the whole disk under %s, which is %s and has room for %s; give less, or choose another disk with --data",
			size, a.dataDir, units.Bytes(totalBytes), room)
	case size > room:
		a.note("The disk has room for only %s of the %s that you offer, so Kestrel will keep no more than that.", room, size)
	}
	return nil
}

// donatedBytes returns the size of the slices that this data folder keeps as a donor.
func (a *app) donatedBytes() (total units.Bytes) {
	files, _ := store.Survey(a.slicesDir(wire.Donor)) // it may never have been one
	for _, f := range files {
		total += units.Bytes(f.Slice.Bytes)
	}
	return total
}

// sharedBytes returns the size of the donated slices whose files the owner's chats have too.
func (a *app) sharedBytes() (total units.Bytes) {
	files, _ := store.Survey(a.slicesDir(wire.Donor)) // it may never have been one
	for _, f := range files {
		if f.SharedWith(a.slicesDir(wire.Chatter)) {
			total += units.Bytes(f.Slice.Bytes)
		}
	}
	return total
}

func (a *app) slicesDir(role wire.Role) string { return filepath.Join(a.nodeDir(role), node.SlicesDir) }
