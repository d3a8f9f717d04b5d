package main

import (
	"context"
	"errors"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/allowance"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (a *app) donateCommand() *cobra.Command {
	var disk, monthly units.Bytes
	cmd := &cobra.Command{
		Use:   "donate",
		Short: "Keep copies of the swarm's models on your disk",
		Long: `Donate stores the slices that the swarm has fewest copies of, and sends them to chatters.
It works behind a home router, and may be stopped at any time.

It also does all that serve does. Your own chats keep their weights apart from the donated disk, under --cache.`,
		Example: "  kestrel donate --disk 20GB\n  kestrel donate --disk 200GB --max-upload 10Mbit --monthly-cap 500GB",
		Args:    takes(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if disk <= 0 {
				return errors.New("say how much disk to give, such as --disk 20GB")
			}
			invite, err := a.invite()
			if err != nil {
				return err
			}
			return allowance.Run(cmd.Context(), allowance.Config{
				LedgerPath: filepath.Join(a.dataDir, trafficFile), CapBytes: int64(monthly), Log: a.daemonLog(),
				Work: func(ctx context.Context, meter *allowance.Meter) error { return a.donate(ctx, invite, disk, meter) },
			})
		},
	}
	cmd.Flags().Var(&disk, "disk", "how much disk to give, such as 20GB")
	cmd.Flags().Var(&monthly, "monthly-cap", "rest until next month after sending and receiving this much")
	settings.Declare(cmd.Flags(), "disk", "monthly-cap")
	hideZeroDefaults(cmd, "disk", "monthly-cap")
	a.chatterFlags(cmd)
	a.daemonFlags(cmd, volunteerHTTP)
	return cmd
}

func (a *app) donate(ctx context.Context, invite catalog.Invite, disk units.Bytes, meter *allowance.Meter) (err error) {
	lock, err := node.Lock(a.dataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	cfg := a.nodeConfig(wire.Donor, invite, a.daemonLog())
	cfg.DiskBytes = int64(disk)
	donor, err := node.Start(ctx, cfg)
	if err != nil {
		return err
	}
	defer closeInto(&err, donor)

	// A donor's copies are promised to others and a chatter's come and go, so each is a node of its own.
	cfg = a.nodeConfig(wire.Chatter, invite, a.daemonLog())
	cfg.Sibling, cfg.Listen = donor, ""
	chatter := node.NewLazy(cfg)
	defer closeInto(&err, chatter)
	meter.Watch(func() int64 { return donor.MovedBytes() + chatter.MovedBytes() })
	return a.volunteer(ctx, donor, invite, chatter.Get, func() []*node.Node {
		if started := chatter.Started(); started != nil {
			return []*node.Node{donor, started}
		}
		return []*node.Node{donor}
	})
}
