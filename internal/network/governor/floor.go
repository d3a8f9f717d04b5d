package governor

import "time"

// An uplink's rate has a floor, so that other traffic's queue cannot silence the node. But the link itself may be thinner than that
// floor, and the node's uploads then bury its own requests and acknowledgements. So while the node downloads, the floor gives way
// to a long queue, whoever has made it.
const (
	// burying is a queue in which requests wait for several round trips.
	burying = 100 * time.Millisecond
	// lowestFloor is enough for a connection to stay alive.
	lowestFloor = 0.024 * mbit
	// In one tick the floor falls to floorCut times its value, or rises to floorRecovery times.
	floorCut      = 0.95
	floorRecovery = 1.002
	// thinLinesDownlink is more than a thin uplink can acknowledge. A node that gets more only shares its uplink with others.
	thinLinesDownlink = 10 * mbit
	// downloadsFor is how long after its last request a node counts as downloading. A starved one asks seldom.
	downloadsFor = 30 * time.Second
)

// steerFloor sets the least rate of the uplink, given its queue.
func (g *Governor) steerFloor(now, queue time.Duration) {
	usual := uplinkPolicy(g.manner).minRate
	switch up := &g.up; {
	case now >= g.downloadsUntil:
		up.minRate = usual
	case queue > burying && up.rate <= up.minRate:
		up.minRate = max(up.minRate*floorCut, lowestFloor)
	case queue < burying/2:
		up.minRate = min(up.minRate*floorRecovery, usual)
	}
}

// uplinkIsThin reports whether the floor has had to give way by half, and the line seems to be slow both ways.
func (g *Governor) uplinkIsThin(now time.Duration) bool {
	return g.up.minRate < uplinkPolicy(g.manner).minRate/2 && g.down.rateOver(time.Second, now) < thinLinesDownlink
}
