package placement

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/tracker/index"
)

// Where donors come and go, every copy has to be made again and again, and over a month that costs donors far more than new models do.
// So replacing lost copies has an allowance of its own. It starts with savings that no launch or outage uses up. Once lasting churn
// has, cold slices make do with the headroom, and a live seed counts as one copy of that. See journal/upkeep.md.

// upkeep is the account of the copies that replace lost ones.
type upkeep struct {
	// excessBytes is how much more has been copied than Policy.UpkeepShare allows.
	excessBytes float64
	// savingsBytes is how much of that is tolerated.
	savingsBytes float64
}

// refill credits an allowance of bytesPerS for the time d. The savings are half a day's allowance, and enough to make all copies anew.
func (u *upkeep) refill(bytesPerS float64, d time.Duration, allCopiesBytes int64) {
	const saved = 12 * time.Hour
	u.savingsBytes = bytesPerS*saved.Seconds() + float64(allCopiesBytes)
	u.excessBytes = min(max(u.excessBytes-bytesPerS*d.Seconds(), 0), u.savingsBytes+bytesPerS*budgetDebts.Seconds())
}

func (u *upkeep) isSpent() bool { return u.excessBytes > u.savingsBytes }

// isShort reports whether the savings are nearly gone. Unlike isSpent, it does not change with each copy that the allowance pays for.
func (u *upkeep) isShort() bool { return u.excessBytes > 0.9*u.savingsBytes }

// replaces reports whether the next copy of s takes the place of one that it once had.
func (r *round) replaces(s *index.Slice) bool {
	return r.pool.Copies(s)+r.pool.Incoming(s) < r.pool.PeakCopies(s)
}

// makesDo reports whether s, which is at a level, must go without another copy because the upkeep is spent.
func (r *round) makesDo(s *index.Slice, level int) bool {
	if !r.budget.upkeep.isSpent() || level <= r.floor || !r.replaces(s) || heat(s) >= usedHeat {
		return false
	}
	held := level >= r.Policy.Headroom || (level == r.Policy.Headroom-1 && r.x.OnSeed(s) && r.hasDialable(s))
	r.waiting = r.waiting || held
	return held
}

// needsSpareNow reports whether a slice with some copies gets another without a grace. Where most slices have only one to spare, some
// would otherwise be short of the promise for much of the time. After an outage, it would cost too much.
func (r *round) needsSpareNow(copies int) bool {
	return copies == r.floor && r.budget.upkeep.isShort() && !r.inOutage
}
