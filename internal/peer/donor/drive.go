package donor

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// hasDrive reports whether the drive for the slices is there. Without it the donor takes no copy, since that would go into the bare
// mount point. Others would rely on the copy, and the drive would hide it when it came back. For the same reason
// the donor is no witness meanwhile. Only watchDrive finds that it is back.
func (d *Donor) hasDrive() bool {
	if d.cfg.CheckDrive == nil {
		return true
	}
	if err := checkDrive(d); err != nil {
		d.cfg.Trackers.SetDriveAway(true)
		if !d.driveAway.Swap(true) {
			d.cfg.Log.Warn("this donor takes no new copies, and vouches for none, because " + err.Error())
		}
	}
	return !d.driveAway.Load()
}

func checkDrive(d *Donor) error {
	if err := d.checkOwner(); err != nil {
		return err
	}
	return d.cfg.CheckDrive()
}

func (d *Donor) checkOwner() error {
	if d.cfg.CheckOwner == nil {
		return nil
	}
	return d.cfg.CheckOwner()
}

// watchDrive keeps the room that the donor offers in step with its drive, until ctx ends.
func (d *Donor) watchDrive(ctx context.Context) {
	for range ctxtime.Tick(ctx, time.Second) {
		if d.hasDrive() || checkDrive(d) != nil {
			continue
		}
		// The drive's files are counted first, or the donor would seem empty, and be filled beyond its cap with slices that it has.
		d.cfg.Store.Quarantine.TakeInStrays(ctx)
		d.cfg.Trackers.SetDriveAway(false)
		d.driveAway.Store(false)
	}
}
