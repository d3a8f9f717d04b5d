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
	slots := [lanes]int{repairLane: repairs, extraLane: extras, newLane: repairs, originLane: extras}
	for lane, few := range slots {
		if p.Unpaced {
			few = unpaced
		}
		slots[lane] = min(few+pace, limit)
	}
	return slots
}

// Copies beyond Policy.Headroom are made only while all copying together uses
// less than uplinkShare of the donors' upload speed.
const (
	uplinkShare = 0.07
	// A donor that has not measured its uplink is assumed to upload a slice in
	// unmeasuredSliceTime, and no donor is believed to need less than minSliceTime.
	unmeasuredSliceTime = 20 * time.Second
	minSliceTime        = time.Second
	// The token bucket that limits copying may save up at most budgetSavings' worth of its rate, and may
	// go into debt by at most budgetDebts' worth.
	budgetSavings = 10 * time.Second
	budgetDebts   = 5 * time.Minute
)

// A budget is a token bucket of the bytes that may be copied. A burst of repairs can make it negative.
type budget struct {
	bytes float64
	at    time.Time
}

func (b *budget) refill(x *index.Index, pool *index.Pool, now time.Time) {
	sliceBytes := float64(sizeOf(x).sliceBytes())
	var bytesPerS float64
	for _, p := range x.Donors() {
		switch {
		case !pool.Has(p):
		case p.UpBytesPerS == 0:
			bytesPerS += uplinkShare * sliceBytes / unmeasuredSliceTime.Seconds()
		default:
			bytesPerS += uplinkShare * min(float64(p.UpBytesPerS), sliceBytes/minSliceTime.Seconds())
		}
	}
	b.bytes = max(b.bytes, -bytesPerS*budgetDebts.Seconds())
	b.bytes = min(b.bytes+bytesPerS*now.Sub(b.at).Seconds(), bytesPerS*budgetSavings.Seconds())
	b.at = now
}
