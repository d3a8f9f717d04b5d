package donor

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// hasDrive reports whether the drive for the slices is there. Without it the donor takes no copy, since that would go into the bare
// mount point. Others would rely on the copy, and the drive would hide it when it came back. For the same reason
// the donor is no witness meanwhile.
func (d *Donor) hasDrive() bool {
	if d.cfg.CheckDrive == nil {
		return true
	}
	err := d.checkOwner()
	if err == nil {
		err = d.cfg.CheckDrive()
	}
	d.cfg.Trackers.SetDriveAway(err != nil)
	if was := d.driveAway.Swap(err != nil); err != nil && !was {
		d.cfg.Log.Warn("this donor takes no new copies, and vouches for none, because " + err.Error())
	}
	return err == nil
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
		d.hasDrive()
	}
}
