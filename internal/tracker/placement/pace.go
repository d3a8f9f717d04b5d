package placement

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// A donor may have a few tasks at once, plus as many as it finished in the last second. That comes to a
// few on a home connection and hundreds on a LAN, with nothing to configure.

// slots returns how many tasks a donor may have at once in each lane.
func (p Policy) slots(pace int) [lanes]int {
	const repairs = 4
	const extras = 2
	const unpaced = 8
	const limit = 128
	slots := [lanes]int{repairLane: repairs, extraLane: extras, newLane: repairs, originLane: extras, webLane: extras, webRepairLane: repairs}
	for lane, few := range slots {
		if p.Unpaced {
			few = unpaced
		}
		slots[lane] = min(few+pace, limit)
	}
	return slots
}

// Copies beyond Policy.Headroom are made only while all copying together uses
// less than Policy.UplinkShare of the donors' upload speed.
const (
	// A donor that has not measured its uplink is assumed to upload a slice in
	// unmeasuredSliceTime, and no donor is believed to need less than minSliceTime.
	unmeasuredSliceTime = 20 * time.Second
	minSliceTime        = time.Second
	// The token bucket that limits copying may save up at most budgetSavings' worth of its rate, and may
	// go into debt by at most budgetDebts' worth.
	budgetSavings = 10 * time.Second
	budgetDebts   = 5 * time.Minute
)

// A budget says how many bytes may be copied before cold slices get no further copies, and before used ones get none. All
// copying is charged to both.
type budget struct {
	cold, used bucket
	upkeep     upkeep
	at         time.Time
}

// A bucket is a token bucket of bytes. A burst of repairs can make it negative.
type bucket float64

func (b *bucket) refill(bytesPerS float64, d time.Duration) {
	bytes := max(float64(*b), -bytesPerS*budgetDebts.Seconds())
	*b = bucket(min(bytes+bytesPerS*d.Seconds(), bytesPerS*budgetSavings.Seconds()))
}

func (b *budget) spend(bytes int64, replaces bool) {
	if replaces {
		b.upkeep.excessBytes += float64(bytes)
	}
	b.cold -= bucket(bytes)
	b.used -= bucket(bytes)
}

func (b *budget) refill(x *index.Index, pool *index.Pool, policy Policy, now time.Time) {
	sliceBytes := float64(sizeOf(x).sliceBytes())
	var upBytesPerS float64
	for _, p := range x.Donors() {
		switch {
		case !pool.Has(p):
		case p.UpBytesPerS == 0:
			upBytesPerS += sliceBytes / unmeasuredSliceTime.Seconds()
		default:
			upBytesPerS += min(float64(p.UpBytesPerS), sliceBytes/minSliceTime.Seconds())
		}
	}
	b.cold.refill(policy.ColdUplinkShare*upBytesPerS, now.Sub(b.at))
	b.used.refill(policy.UplinkShare*upBytesPerS, now.Sub(b.at))
	b.upkeep.refill(policy.UpkeepShare*upBytesPerS, now.Sub(b.at), int64(policy.Ample)*sizeOf(x).bytes)
	b.at = now
}
