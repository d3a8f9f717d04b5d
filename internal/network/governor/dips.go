package governor

import "time"

const (
	dipEvery = 10 * time.Second
	// firstDip is how soon after an idle period the governor first lowers its rates briefly, to empty the link's queues.
	firstDip = 2 * time.Second
	dipSoon  = time.Second
	dipTime  = 150 * time.Millisecond
	dipShare = 0.7
	// dipPackets is the least length of a dip, as the time that the link needs for so many packets.
	dipPackets = 40
)

// dips lowers both rates briefly now and then to empty the link's queues, like BBR's ProbeRTT. Otherwise a peer that was
// first probed under load would never show its true shortest round trip, and part of the queue would go unnoticed.
type dips struct {
	nextAt time.Duration
	// lastAt is when the rates were last low, or zero.
	lastAt time.Duration
}

// share returns the fraction of its rates that the node may use now. It is below 1 during a dip, in which the link's
// queues are left to empty.
func (d *dips) share(now time.Duration) float64 {
	if now > d.nextAt+dipTime {
		d.nextAt = now + dipEvery
	}
	if now > d.nextAt {
		d.lastAt = now
		return dipShare
	}
	return 1
}

// upShare is like share, for an uplink of some bytes a second. A thin one stays low until it has had time for dipPackets.
func (d *dips) upShare(now time.Duration, lineRate float64) float64 {
	share := d.share(now)
	if d.lastAt > 0 && now-d.lastAt < min(seconds(dipPackets*packetBytes/lineRate), dipEvery/4)-dipTime {
		return dipShare
	}
	return share
}

// hasten brings forward the next dip, in which the rates are lowered briefly to empty the queues. It is called when a
// shorter round trip shows that part of the queue went unnoticed, since more may have.
func (d *dips) hasten(now time.Duration) {
	d.share(now)
	if now > d.nextAt {
		// The rates are already lowered to empty the queues, so keep them low for as long as round trips keep falling.
		d.nextAt = now
	}
	d.nextAt = min(d.nextAt, now+dipSoon)
}
