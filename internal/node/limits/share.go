package limits

import (
	"fmt"
	"os"
	"time"

	"github.com/gofrs/flock"

	"github.com/kestrel-commons/kestrel/internal/durable"
	"github.com/kestrel-commons/kestrel/internal/units"
)

// busyShare is the share of a cap from which a process counts as using it.
const busyShare = 0.1

// A sharedCap divides max-upload or max-download equally among the processes of a data folder that are using it. Each of those locks
// a file beside its ledger. Locks need no writes, and end with their process. Where a lock cannot be taken or seen, a process takes the whole cap.
type sharedCap struct {
	// direction is "up" or "down".
	direction string
	// ledgers begins with this process's own.
	ledgers []string
	// held is the lock that says that this process is using the cap, or nil.
	held *flock.Flock
	// others is how many other users the cap had at the last count.
	others int
	// movedBytes is how much the process had moved at measuredAt.
	movedBytes int64
	measuredAt time.Time
}

func newSharedCap(direction, ledgerPath string, otherLedgers []string, movedBytes int64) sharedCap {
	return sharedCap{direction: direction, ledgers: append([]string{ledgerPath}, otherLedgers...), movedBytes: movedBytes, measuredAt: time.Now()}
}

// share returns this process's part of a limit. Zero is no limit.
func (c *sharedCap) share(limit units.BytesPerS) int64 {
	if limit == 0 {
		return 0
	}
	return max(int64(limit)/int64(1+c.others), 1)
}

// update announces whether this process is using the cap, given all that it has moved, and reports whether its share has changed.
func (c *sharedCap) update(now time.Time, movedBytes int64, limit units.BytesPerS) (changed bool) {
	if elapsed := now.Sub(c.measuredAt); elapsed >= checkEvery/2 {
		bytesPerS := float64(movedBytes-c.movedBytes) / elapsed.Seconds()
		c.movedBytes = movedBytes
		c.measuredAt = now
		c.announce(limit > 0 && bytesPerS > busyShare*float64(limit))
	}
	before := c.others
	c.countOthers(limit)
	return c.others != before
}

// lockPath names one of a ledger's lock files. They are numbered from zero with no gaps, since several commands can use one ledger.
func (c *sharedCap) lockPath(ledger string, number int) string {
	return fmt.Sprintf("%s.%s%d.lock", ledger, c.direction, number)
}

func (c *sharedCap) countOthers(limit units.BytesPerS) {
	c.others = 0
	if limit == 0 {
		return
	}
	for _, ledger := range c.ledgers {
		for number := 0; ; number++ {
			lock := flock.New(c.lockPath(ledger, number), flock.SetFlag(os.O_RDONLY))
			if c.held != nil && c.held.Path() == lock.Path() {
				continue
			}
			free, err := lock.TryRLock()
			_ = lock.Close()
			if err != nil {
				break
			}
			if !free {
				c.others++
			}
		}
	}
}

func (c *sharedCap) announce(using bool) {
	if !using && c.held != nil {
		_ = c.held.Close()
		c.held = nil
	}
	for number := 0; using && c.held == nil; number++ {
		lock := flock.New(c.lockPath(c.ledgers[0], number), flock.SetFlag(os.O_RDWR))
		durable.CreateEmpty(lock.Path())
		locked, err := lock.TryLock()
		if err != nil {
			return
		}
		if locked {
			c.held = lock
		}
	}
}
