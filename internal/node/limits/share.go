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
	// bytesPerS is the rate of the last measurement.
	bytesPerS float64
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
		c.bytesPerS = float64(movedBytes-c.movedBytes) / elapsed.Seconds()
		c.movedBytes = movedBytes
		c.measuredAt = now
		c.announce(limit > 0 && c.bytesPerS > busyShare*float64(limit))
	}
	before := c.others
	c.countOthers(limit)
	return c.others != before
}

// An overheadShare is the part of max-upload that weights may not use. Only weights and proofs wait for a node's limiter. Headers,
// probes, acknowledgements and other messages follow its peers and downloads, and on a low cap are a third of it. They cannot wait,
// so weights make room for them, but always keep half.
type overheadShare float64

// follow moves the share halfway to what would have held the last measured rate on the wire to a cap.
func (o *overheadShare) follow(bytesPerS float64, capBytesPerS int64) (changed bool) {
	before := *o
	*o = 0
	if capBytesPerS > 0 {
		excess := overheadShare(bytesPerS/float64(capBytesPerS) - 1)
		*o = min(max(before+excess/2, 0), 0.5)
	}
	return *o != before
}

// leftOf returns what weights may use of a cap.
func (o overheadShare) leftOf(capBytesPerS int64) int64 {
	return capBytesPerS - int64(float64(o)*float64(capBytesPerS))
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
