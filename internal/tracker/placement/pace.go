package placement

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// A few tasks may be in hand, plus as many as were finished in the last second.
// That is a few on a home link and hundreds on a LAN, with nothing to configure.

// slots returns how many tasks a donor may have in each lane.
func (p Policy) slots(pace int) [lanes]int {
	const repairs, extras, unpaced, most = 4, 2, 8, 128
	if p.Unpaced {
		return [lanes]int{min(unpaced+pace, most), min(unpaced+pace, most)}
	}
	return [lanes]int{min(repairs+pace, most), min(extras+pace, most)}
}

// seedWindow returns how many slices that only the seed has may be on order.
// Few, so that each is soon whole and can be passed on.
func (p Policy) seedWindow(pace int) int {
	const few, unpaced, most = 8, 512, 2048
	if p.Unpaced {
		return min(unpaced+pace, most)
	}
	return min(few+pace, most)
}

// Copies beyond the headroom are made only while all copying together stays
// within a share of the donors' uplinks.
const (
	uplinkShare = 0.07
	// A donor that has not measured its uplink is taken to send a slice in
	// unmeasuredSliceTime, and none is believed to need less than leastSliceTime.
	unmeasuredSliceTime = 20 * time.Second
	leastSliceTime      = time.Second
	// Neither savings nor debts are carried for longer than this.
	budgetSavings = 10 * time.Second
	budgetDebts   = 5 * time.Minute
)

// budget is the bytes that may be copied; negative after a burst of repairs.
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
			bytesPerS += uplinkShare * min(float64(p.UpBytesPerS), sliceBytes/leastSliceTime.Seconds())
		}
	}
	b.bytes = max(b.bytes, -bytesPerS*budgetDebts.Seconds())
	b.bytes = min(b.bytes+bytesPerS*now.Sub(b.at).Seconds(), bytesPerS*budgetSavings.Seconds())
	b.at = now
}
