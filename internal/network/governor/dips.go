package governor

import "time"

const (
	dipEvery = 10 * time.Second
	firstDip = 2 * time.Second // after a rest
	dipSoon  = time.Second
	dipTime  = 150 * time.Millisecond
	dipShare = 0.7
)

// dips lowers both rates for a moment now and then, which empties the link's queues.
// Otherwise a reflector that was first probed under load would never show the true
// least round trip, and part of the queue would stay hidden.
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

// hasten is called when part of the queue turns out to have been hidden, as more may be.
func (d *dips) hasten(now time.Duration) {
	d.share(now)
	if now > d.nextAt {
		d.nextAt = now // go on for as long as it finds more
	}
	d.nextAt = min(d.nextAt, now+dipSoon)
}
