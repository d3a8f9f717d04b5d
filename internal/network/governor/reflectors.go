package governor

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	maxReflectors = 6
	probesPerTick = 2

	// One reflector makes way every rotateEvery, so that none is trusted for long.
	rotateEvery = 10 * time.Second

	// A reflector's last reading counts for readingLife. After silenceLimit without one it is replaced.
	readingLife  = 200 * time.Millisecond
	silenceLimit = 2 * time.Second

	nearMargin = 50 * time.Millisecond

	// From quorum reflectors on, the lowest reading is left out, since it may be a lie.
	quorum = 4
)

// A reading is what one probe showed of one direction.
type reading struct {
	queue     time.Duration // how long it waited
	at        time.Duration // when it passed our own link
	roundTrip time.Duration // without the waits
}

// reflectors are the peers by which a node measures its own link. A probe waits in that
// link's queue and perhaps in others, so the lowest readings are the link's own.
type reflectors struct {
	random         *rand.Rand
	all            []*reflector
	turn           int
	rotatedAt      time.Duration
	distrustedUpTo time.Duration
	fresh          int // how many had a reading at the last look
}

type reflector struct {
	peer       *Peer
	up, down   [2]reading // the latest first
	heardAt    time.Duration
	unanswered int // probes since then
}

func (rs *reflectors) remove(p *Peer) {
	rs.all = slices.DeleteFunc(rs.all, func(r *reflector) bool { return r.peer == p })
}

func (rs *reflectors) find(p *Peer) *reflector {
	if i := slices.IndexFunc(rs.all, func(r *reflector) bool { return r.peer == p }); i >= 0 {
		return rs.all[i]
	}
	return nil
}

// next returns the peers whose turn it is to be probed.
func (rs *reflectors) next(now time.Duration, peers []*Peer) (due []*Peer) {
	rs.renew(now, peers)
	for range min(probesPerTick, len(rs.all)) {
		rs.turn = (rs.turn + 1) % len(rs.all)
		r := rs.all[rs.turn]
		r.unanswered++
		due = append(due, r.peer)
	}
	return due
}

// renew replaces a reflector that is silent or has served long, if another peer can take over.
func (rs *reflectors) renew(now time.Duration, peers []*Peer) {
	const silentProbes = int(silenceLimit/TickEvery) * probesPerTick / maxReflectors
	leaving := slices.IndexFunc(rs.all, func(r *reflector) bool { return r.unanswered > silentProbes })
	if leaving < 0 && len(rs.all) == maxReflectors && now-rs.rotatedAt > rotateEvery {
		leaving, rs.rotatedAt = 0, now
	}
	if leaving >= 0 && len(peers) > len(rs.all) {
		rs.all = slices.Delete(rs.all, leaving, leaving+1)
	}
	for len(rs.all) < maxReflectors {
		p := rs.draw(peers)
		if p == nil {
			return
		}
		rs.all = append(rs.all, &reflector{peer: p, heardAt: -readingLife})
	}
}

// draw returns a peer from a subnet that has no reflector yet, so that one liar cannot be several. It may be nil.
func (rs *reflectors) draw(peers []*Peer) (drawn *Peer) {
	candidates := 0
	for _, p := range peers {
		if !slices.ContainsFunc(rs.all, func(r *reflector) bool { return r.peer.subnet == p.subnet }) {
			candidates++
			if rs.random.IntN(candidates) == 0 {
				drawn = p
			}
		}
	}
	return drawn
}

func (rs *reflectors) heard(p *Peer, up, down reading) {
	r := rs.find(p)
	if r == nil || up.at < rs.distrustedUpTo {
		return
	}
	r.up, r.down = [2]reading{up, r.up[0]}, [2]reading{down, r.down[0]}
	// The one before may be too old to help against jitter. A server's come less often, and need it more.
	if age := down.at - r.heardAt; age > readingLife || (age > 2*TickEvery && p.server == nil) {
		r.up[1], r.down[1] = up, down
	}
	r.heardAt, r.unanswered = down.at, 0
}

// distrustUpTo drops the readings of all probes sent so far, which may have waited in this process.
func (rs *reflectors) distrustUpTo(now time.Duration) {
	rs.distrustedUpTo = now
	for _, r := range rs.all {
		r.heardAt = now - readingLife
	}
}

// readings returns those of the reflectors that have been heard from lately.
func (rs *reflectors) readings(now time.Duration) (ups, downs []reading) {
	for _, r := range rs.all {
		if now-r.heardAt >= readingLife {
			continue
		}
		downs = append(downs, slices.MinFunc(r.down[:], byQueue))
		if r.peer.server == nil {
			ups = append(ups, slices.MinFunc(r.up[:], byQueue))
		}
	}
	rs.fresh = len(ups)
	return ups, downs
}

// enough reports whether there are so many reflectors that what they have in common must be our link.
func (rs *reflectors) enough() bool { return rs.fresh >= quorum-1 }

// A consensus finds the queue that one direction's readings share.
//
// A distant reflector's news is old, and would hide a queue that is growing, so the near ones are preferred. But anybody can
// rent a machine nearby. True news differs from old news only while a queue changes, so near ones that go on showing more are overruled.
type consensus struct {
	nearExcess time.Duration // how much longer a queue the near reflectors have lately shown than the rest
}

const (
	maxNearExcess    = 5 * time.Millisecond
	nearExcessMemory = 2 * time.Second
)

// common is called at each tick, with at least one reading.
func (c *consensus) common(readings []reading) reading {
	near := lowestOfNearest(readings, 2)
	wide := lowestOfNearest(readings, maxLiars+1)
	excess := max(0, near.queue-wide.queue)
	c.nearExcess += (excess - c.nearExcess) / (nearExcessMemory / TickEvery)
	if c.nearExcess > maxNearExcess {
		return wide
	}
	return near
}

// lowestOfNearest returns the shortest credible queue among the nearest few readings, and those that are about as near.
func lowestOfNearest(readings []reading, few int) reading {
	readings = slices.SortedFunc(slices.Values(readings), byRoundTrip)
	limit := 2*readings[min(few, len(readings))-1].roundTrip + nearMargin
	readings = slices.DeleteFunc(readings, func(r reading) bool { return r.roundTrip > limit })

	slices.SortFunc(readings, byQueue)
	if len(readings) >= quorum {
		return readings[1]
	}
	return readings[0]
}

func byRoundTrip(a, b reading) int { return cmp.Compare(a.roundTrip, b.roundTrip) }

func byQueue(a, b reading) int { return cmp.Or(cmp.Compare(a.queue, b.queue), cmp.Compare(b.at, a.at)) }
