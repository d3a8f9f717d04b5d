package governor

import "time"

const (
	dipEvery = 10 * time.Second
	// firstDip is how soon after an idle period the first dip comes.
	firstDip = 2 * time.Second
	dipSoon  = time.Second
	dipTime  = 150 * time.Millisecond
	dipShare = 0.7
)

// dips lowers both rates briefly now and then to empty the link's queues, like BBR's ProbeRTT. Otherwise a peer that was
// first probed under load would never show its true shortest round trip, and part of the queue would go unnoticed.
type dips struct{ nextAt time.Duration }

// share returns how much of its rates the node may use now.
func (d *dips) share(now time.Duration) float64 {
	if now > d.nextAt+dipTime {
		d.nextAt = now + dipEvery
	}
	if now > d.nextAt {
		return dipShare
	}
	return 1
}

// hasten brings the next dip forward. It is called when a shorter round trip shows
// that part of the queue went unnoticed, since more may have.
func (d *dips) hasten(now time.Duration) {
	d.share(now)
	if now > d.nextAt {
		// A dip is under way, so extend it for as long as round trips keep falling.
		d.nextAt = now
	}
	d.nextAt = min(d.nextAt, now+dipSoon)
}
