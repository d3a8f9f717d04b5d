package donor

import (
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	scrubPeriod = 7 * 24 * time.Hour
	checkRetry  = 10 * time.Second
	// No tracker can make a donor read its whole disk more often than this.
	recheckGap = 10 * time.Minute
)

// tend looks after the disk until ctx ends. The node's copies count only once
// it has read them all: it may have been away for a year, or be a restored backup.
func (d *Donor) tend(ctx context.Context) {
	d.check(ctx)
	d.mu.Lock()
	if !d.leaving && ctx.Err() == nil {
		d.cfg.Directory.SetStanding(wire.Keeping)
	}
	d.mu.Unlock()

	var rechecked time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.recheck:
			if time.Since(rechecked) >= recheckGap {
				d.cfg.Log.Warn("checking the disk, because a tracker's audit failed")
				d.check(ctx)
				rechecked = time.Now()
			}
		}
	}
}

// check returns when every slice has been verified or dropped, or ctx ends.
func (d *Donor) check(ctx context.Context) {
	for {
		err := d.cfg.Store.Check(ctx)
		if err == nil || ctx.Err() != nil {
			return
		}
		d.cfg.Log.Warn("the disk could not be checked; trying again", "error", err)
		select {
		case <-ctx.Done():
		case <-time.After(checkRetry):
		}
	}
}
