package limits

import (
	"os"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/units"
)

const (
	// busyShare is the share of max-upload from which a process counts as uploading.
	busyShare = 0.1
	// uploadingSuffix is added to the name of a process's ledger, to name the file that it locks while it is uploading.
	uploadingSuffix = ".lock"
)

// An uplink tells a process how many others on its data folder are uploading, so that they can divide max-upload equally. Locks
// need no writes, and end with their process. Where a lock cannot be taken or seen, a process takes the whole cap.
type uplink struct {
	own          *flock.Flock
	otherLedgers []string
	// sentBytes is how much the process had sent at measuredAt.
	sentBytes  int64
	measuredAt time.Time
}

// update announces whether this process is uploading, given all that it has sent, and returns how many others are.
func (u *uplink) update(now time.Time, sentBytes int64, limit units.BytesPerS) (others int) {
	if elapsed := now.Sub(u.measuredAt); elapsed >= checkEvery/2 {
		bytesPerS := float64(sentBytes-u.sentBytes) / elapsed.Seconds()
		u.sentBytes = sentBytes
		u.measuredAt = now
		u.announce(limit > 0 && bytesPerS > busyShare*float64(limit))
	}
	if limit == 0 {
		return 0
	}
	for _, path := range u.otherLedgers {
		lock := flock.New(path+uploadingSuffix, flock.SetFlag(os.O_RDONLY))
		if free, err := lock.TryRLock(); err == nil && !free {
			others++
		}
		_ = lock.Close()
	}
	return others
}

func (u *uplink) announce(uploading bool) {
	if !uploading {
		_ = u.own.Close()
	} else if !u.own.Locked() {
		durable.CreateEmpty(u.own.Path())
		_, _ = u.own.TryLock() // If another process is just looking, the next update tries again.
	}
}

func newUplink(ledgerPath string, otherLedgers []string, sentBytes int64) uplink {
	own := flock.New(ledgerPath+uploadingSuffix, flock.SetFlag(os.O_RDWR))
	return uplink{own: own, otherLedgers: otherLedgers, sentBytes: sentBytes, measuredAt: time.Now()}
}
