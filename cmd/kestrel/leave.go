package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-commons/kestrel/internal/cli/autostart"
	"github.com/kestrel-commons/kestrel/internal/cli/progress"
	"github.com/kestrel-commons/kestrel/internal/cli/settings"
	"github.com/kestrel-commons/kestrel/internal/httpd/control"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/units"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func (a *app) leaveCommand() *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "leave",
		Short: "Stop donating: hand the copies on, and give the disk back",
		Long: `Leave stops the donor, lets other donors fetch what would be short of copies without it, and deletes its slices.
A slice of which no other copy can be found is kept, unless you add --force. Your own chats' weights stay.`,
		Example: "  kestrel leave",
		Args:    takes(0, 0),
		RunE:    func(cmd *cobra.Command, _ []string) error { return a.leave(cmd.Context(), force) },
	}
	cmd.Flags().BoolVar(&force, "force", false, "delete everything now, without handing anything on")
	a.chatterFlags(cmd)
	return cmd
}

func (a *app) leave(ctx context.Context, force bool) error {
	dir := a.nodeDir(wire.Donor)
	if _, err := os.Stat(dir); err != nil {
		return fmt.Errorf("the data folder %s is not a donor's", a.dataDir)
	}
	if err := a.stopDonor(ctx); err != nil {
		return err
	}
	heldBytes := a.donatedBytes()
	freedBytes := heldBytes - a.sharedBytes()
	if !force && heldBytes > 0 {
		if err := a.handOn(ctx); err != nil {
			return err
		}
	}
	lock, err := node.Lock(a.dataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := errors.Join(os.RemoveAll(dir), settings.Save(a.configPath, map[string]string{"disk": ""})); err != nil {
		return err
	}
	a.note("This machine is no longer a donor, and has %s back. Thank you.", freedBytes)
	return nil
}

// stopDonor returns once no donor is running on the data folder, and none will start by itself.
func (a *app) stopDonor(ctx context.Context) error {
	running, found := control.FindProcess(ctx, a.dataDir)
	if found {
		status, err := running.Status(ctx)
		if err != nil {
			return err
		}
		if status.Command != "donate" {
			return fmt.Errorf("the data folder %s is %w; stop `kestrel %s` first", a.dataDir, node.ErrInUse, status.Command)
		}
	}
	if err := a.service("donate").Uninstall(); err != nil && !errors.Is(err, autostart.ErrNotInstalled) {
		return err
	}
	if !found {
		return nil
	}
	_ = running.Stop(ctx) // it may exit before it answers; the lock tells
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		lock, err := node.Lock(a.dataDir)
		if err == nil {
			return lock.Close()
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return errors.Join(ctx.Err(), err)
		}
	}
}

// handOn runs the donor until it has deleted all its slices, or can delete no more.
func (a *app) handOn(ctx context.Context) (err error) {
	a.limits.Disk = math.MaxInt64 // nothing is deleted until the hand-over is done
	p, ctx, err := a.newProcess(ctx, a.quietLog())
	if err != nil {
		return err
	}
	defer closeInto(&err, p)
	if paused := p.enforcer.Status().Paused; paused != "" {
		return fmt.Errorf("nothing can be handed on while %s; `kestrel leave --force` deletes the copies anyway", paused)
	}
	donor, err := p.start(ctx, wire.Donor)
	if err != nil {
		return err
	}
	defer closeInto(&err, donor)
	defer p.offer(nil).Close()

	stop := progress.NewLine(a.stderr).Keep(ctx, func(context.Context) string {
		sentBytes, _ := donor.Traffic()
		usedBytes, _ := donor.Store().Usage()
		return fmt.Sprintf("Handing copies on: %s sent, %s still here", units.Bytes(sentBytes), units.Bytes(usedBytes))
	})
	leftBytes, err := donor.Leave(ctx, a.patience)
	stop()
	if err == nil && leftBytes > 0 {
		err = fmt.Errorf("kept %s, because no other copy of it could be found; try again later, or delete it with `kestrel leave --force`",
			units.Bytes(leftBytes))
	}
	return err
}
