package governor

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	maxReflectors = 6

	// rotateEvery is how often one of the probed peers is replaced, so that none is trusted for long.
	rotateEvery = 10 * time.Second

	// readingLife is how long a probed peer's last measurement is used. A peer
	// that gives none for silenceLimit is replaced.
	readingLife  = 200 * time.Millisecond
	silenceLimit = 2 * time.Second

	nearMargin = 50 * time.Millisecond
	// longQueue is how much longer one peer's shortest round trip must be than another's, to suggest that it includes a queue.
	longQueue = 100 * time.Millisecond

	// quorum is the number of delay measurements at which the lowest starts to be ignored, since it may be a lie.
	quorum = 4
)

// A reading is one probe's measurement of one direction of the link.
type reading struct {
	// queue is how long the probe waited in queues.
	queue time.Duration
	// at is when the probe crossed this node's own link.
	at time.Duration
	// roundTrip is the probe's round trip without the time spent in queues. For the uplink it includes the queues on the way
	// back, since they make the news older.
	roundTrip time.Duration
	// rough means that the reply came through a long queue in the peer's uplink.
	rough bool
}

// reflectors are the few peers that a node probes to measure its own link. A probe waits in that link's
// queue and perhaps in others, so the lowest measurements show the link's own delay.
type reflectors struct {
	random     *rand.Rand
	all        []*reflector
	lastProbed int
	rotatedAt  time.Duration
	// searchAt is when an overlooked peer may next take a place.
	searchAt       time.Duration
	distrustedUpTo time.Duration
	// fresh is how many peers had a recent measurement when readings was last called.
	fresh int
}

type reflector struct {
	peer *Peer
	// up and down hold the last two measurements in each direction, the latest first.
	up, down [2]reading
	heardAt  time.Duration
	// unanswered counts the probes sent to the peer since it last replied.
	unanswered int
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

// next returns the peers to probe in this tick, in round-robin order.
func (rs *reflectors) next(now time.Duration, peers []*Peer, count int) (due []*Peer) {
	rs.renew(now, peers)
	for range min(count, len(rs.all)) {
		rs.lastProbed = (rs.lastProbed + 1) % len(rs.all)
		r := rs.all[rs.lastProbed]
		r.unanswered++
		due = append(due, r.peer)
	}
	return due
}

// renew replaces a probed peer that has gone silent or has been used for long, if there is another to take over.
func (rs *reflectors) renew(now time.Duration, peers []*Peer) {
	const silentProbes = int(silenceLimit/TickEvery) * maxProbesPerTick / maxReflectors
	leaving := slices.IndexFunc(rs.all, func(r *reflector) bool { return r.unanswered > silentProbes })
	rotationDue := len(rs.all) == maxReflectors && now-rs.rotatedAt > rotateEvery
	if leaving < 0 && rotationDue {
		leaving = 0
		rs.rotatedAt = now
	}
	if near := rs.overlooked(now, peers); near != nil {
		rs.all = append(rs.all[max(0, len(rs.all)+1-maxReflectors):], &reflector{peer: near, heardAt: -readingLife})
		return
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

// overlooked returns a peer that is much nearer than all the reflectors, or nil. It may be the only one that was
// first probed before the link's queues filled.
func (rs *reflectors) overlooked(now time.Duration, peers []*Peer) (near *Peer) {
	if len(rs.all) == 0 || now < rs.searchAt {
		return nil
	}
	limit := time.Duration(math.MaxInt64)
	for _, r := range rs.all {
		limit = min(limit, r.peer.shortestTrip()-longQueue)
	}
	for _, p := range peers {
		if trip := p.shortestTrip(); trip > 0 && trip < limit && !rs.hasSubnet(p.subnet) {
			near = p
			limit = trip
		}
	}
	if near != nil {
		rs.searchAt = now + silenceLimit
	}
	return near
}

func (p *Peer) shortestTrip() time.Duration { return cmp.Or(p.delay.base.min, p.acks.base.min) }

func (rs *reflectors) hasSubnet(subnet netip.Prefix) bool {
	return slices.ContainsFunc(rs.all, func(r *reflector) bool { return r.peer.subnet == subnet })
}

// draw picks a random peer to probe from a subnet that has none yet, so that one liar
// cannot be several of them. It returns nil if there is no such peer.
func (rs *reflectors) draw(peers []*Peer) (drawn *Peer) {
	candidates := 0
	for _, p := range peers {
		if !rs.hasSubnet(p.subnet) {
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
	r.up = [2]reading{up, r.up[0]}
	r.down = [2]reading{down, r.down[0]}
	// Drop the previous measurement if it is too old to help filter out jitter. A web server's
	// is kept longer, since its measurements are rarer and noisier.
	age := down.at - r.heardAt
	tooOld := age > readingLife || (age > 2*TickEvery && p.server == nil)
	if tooOld {
		r.up[1] = up
		r.down[1] = down
	}
	r.heardAt = down.at
	r.unanswered = 0
}

// distrustUpTo discards the measurements of all probes sent so far, because
// a stall of this process may have delayed them.
func (rs *reflectors) distrustUpTo(now time.Duration) {
	rs.distrustedUpTo = now
	for _, r := range rs.all {
		r.heardAt = now - readingLife
	}
}

// readings returns the recent delay measurements of the uplink and the downlink, one from each probed peer.
func (rs *reflectors) readings(now time.Duration) (ups, downs []reading) {
	nearest := rs.nearest(now)
	for _, r := range rs.all {
		if now-r.heardAt >= readingLife || r.mayMissQueue(now, nearest) {
			continue
		}
		downs = append(downs, slices.MinFunc(r.down[:], byQueue))
		if r.peer.server == nil {
			ups = append(ups, slices.MinFunc(r.up[:], byQueue))
		}
	}
	rs.fresh = len(ups)
	if smooth := slices.DeleteFunc(slices.Clone(downs), func(r reading) bool { return r.rough }); len(smooth) > maxLiars {
		downs = smooth
	}
	return ups, downs
}

// nearest returns the reflector with the shortest round trip, among those that have lately replied, or nil if none has.
func (rs *reflectors) nearest(now time.Duration) (nearest *reflector) {
	for _, r := range rs.all {
		isNearer := nearest == nil || r.down[0].roundTrip < nearest.down[0].roundTrip
		if isNearer && now-r.heardAt < silenceLimit/2 {
			nearest = r
		}
	}
	return nearest
}

// mayMissQueue reports whether a new peer may take the long queue that the nearest one shows for a part of its own round trip.
// That holds only for a peer's first seconds, since the nearest one could be lying.
func (r *reflector) mayMissQueue(now time.Duration, nearest *reflector) bool {
	isNew := now-r.peer.delay.since < rotateEvery
	seemsFar := r.down[0].roundTrip > nearest.down[0].roundTrip+longQueue
	return isNew && seemsFar && nearest.up[0].queue+nearest.down[0].queue > longQueue
}

// enough reports whether so many peers are being probed that any delay they share must be in this node's own link.
func (rs *reflectors) enough() bool { return rs.fresh >= quorum-1 }

// A consensus finds the queueing delay that the measurements of one direction have in common.
//
// A distant peer's measurement is older and would hide a growing queue, so nearby peers are preferred.
// But a liar can rent a machine nearby. Honest near and far measurements differ only while a queue
// changes, so near peers that keep showing more delay are overruled.
type consensus struct {
	// nearExcess is how much more delay the nearest peers have recently shown than the others.
	nearExcess time.Duration
}

const (
	maxNearExcess    = 5 * time.Millisecond
	nearExcessMemory = 2 * time.Second
)

// common returns the measurement that best shows the link's own delay. Call
// it at each tick, with at least one measurement.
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

// lowestOfNearest returns the lowest credible delay among the few nearest peers, and any others that are about as near.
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
