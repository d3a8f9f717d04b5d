// Package governor decides how fast a node sends and receives, so that its link is full
// and the queue in its router is short. It is pure: events and time go in, and rates
// and probes to send come out.
//
// Lost packets say little on a home link, so the governor steers by delay. It probes a
// few of its peers, the reflectors, and splits each round trip into the wait on the way
// out and the wait on the way back (delay.go). What nearly all reflectors have in common
// is the node's own link (reflectors.go). One controller for each direction turns that
// queue into a rate (controller.go), and three limits then apply to whatever is sent:
//
//	the uplink's rate       shared by all of the sender's connections        pace.go
//	the peer's allowance    the receiver's share-out of its downlink's rate  allowance.go
//	the path's limit        for congestion that is at neither end            path.go
//
// A peer can lie in its replies, so every connection is also limited by the loss (path.go) and
// the round trips (hidden.go) that the transport measures by itself.
//
// All three limits outlast any pause in a connection, and the first two are known before
// it has carried anything. So no connection has a slow start of its own.
//
// Times are durations since any fixed moment. Peers' clocks need not agree.
package governor

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	// Beat is the step in which a busy node works. If it sends and reads at the multiples of Beat, it wakes once for both.
	Beat = 5 * time.Millisecond
	// TickEvery is how often Tick is to be called.
	TickEvery = 5 * Beat
)

// NextTick returns when Tick is due after one at now. Ticks fall between the beats, because a
// probe that left on a beat would always be just ahead of a burst, and would see too short a queue.
func NextTick(now time.Duration) time.Duration { return (now + TickEvery).Truncate(Beat) + Beat/2 }

const (
	// After restAfter without weights in either direction, a governor sends no more probes.
	restAfter = 2 * time.Second

	// A tick that comes stallTime after the last shows that this process was not running.
	stallTime = 3 * TickEvery

	// A peer that weights go to or come from is probed at least every refreshEvery.
	refreshEvery = 200 * time.Millisecond
)

// Manner says how a node treats others who use its link.
type Manner uint8

const (
	// Polite keeps queues too short to disturb a call, and leaves the uplink to anybody who wants it.
	Polite Manner = iota
	// Greedy is for a server. It keeps longer queues, and holds its own against other traffic.
	Greedy
)

// A Governor governs one node. It is not safe for concurrent use.
type Governor struct {
	manner     Manner
	up, down   controller
	upLoss     lossMeter
	downLoss   lossMeter
	peers      []*Peer
	reflectors reflectors
	dips       dips
	hidden     hiddenQueue
	subnets    map[netip.Prefix]*subnetState

	nextSend  time.Duration // when the uplink is free
	allowance float64       // bytes a second that any one peer may send us
	lastTick  time.Duration
	lastBusy  time.Duration
}

// A Peer is the other end of one connection.
type Peer struct {
	// Owner is for the caller's own use.
	Owner any

	subnet       netip.Prefix
	shared       *subnetState
	server       *server // nil for a peer with a governor
	delay        delayMeter
	hiddenLimit  hiddenLimit
	acks         ackMeter
	path         pathLimit
	nextSend     time.Duration
	repliesUntil time.Duration // when our replies to its probes will have been paid for
	probedAt     time.Duration
	// unansweredSince is when the first probe since its last reply was sent, or zero.
	unansweredSince time.Duration

	allowed         float64 // bytes a second that it lets us send
	shallowDownlink bool    // it has said that its buffer has room only for short bursts
	told            float64 // bytes a second that we last let it send

	out, in         traffic
	packets, theirs Packets // that we have sent it, and that it says it has sent us
	outLoss, inLoss Packets // of those, the ones that no lossMeter has seen
}

// A subnetState is what the peers of one subnet share, so that more connections win no more of it.
type subnetState struct {
	peers        int
	controlUntil time.Duration // when the control messages to them will have been paid for
}

// New returns a Governor that knows nothing of its link yet.
func New(manner Manner, random *rand.Rand) *Governor {
	g := &Governor{
		manner:     manner,
		up:         newController(uplinkPolicy(manner)),
		down:       newController(downlinkPolicy(manner)),
		reflectors: reflectors{random: random},
		subnets:    make(map[netip.Prefix]*subnetState),
		lastBusy:   -restAfter,
	}
	g.allowance = g.down.rate
	return g
}

// Add starts to govern a connection. The caller should send the peer a Probe at once.
func (g *Governor) Add(owner any, subnet netip.Prefix) *Peer {
	p := &Peer{Owner: owner, subnet: subnet, allowed: firstDownRate * idleShare, path: newPathLimit()}
	g.peers = append(g.peers, p)
	if g.subnets[subnet] == nil {
		g.subnets[subnet] = new(subnetState)
	}
	p.shared = g.subnets[subnet]
	p.shared.peers++
	return p
}

// Remove forgets a peer.
func (g *Governor) Remove(p *Peer) {
	g.peers = without(g.peers, p)
	g.reflectors.remove(p)
	p.shared.peers--
	if p.shared.peers == 0 {
		delete(g.subnets, p.subnet)
	}
}

func without(peers []*Peer, p *Peer) []*Peer {
	return slices.DeleteFunc(peers, func(other *Peer) bool { return other == p })
}

// Received notes bytes that have come from a peer.
func (g *Governor) Received(p *Peer, bytes int) { p.in.pending += bytes }

// SetPackets gives the transport's count of the packets that it has sent to a peer.
// The lost ones are sent again without asking, so they are charged here.
func (g *Governor) SetPackets(now time.Duration, p *Peer, total Packets) {
	change := total.since(p.packets)
	p.packets = total
	if change.Lost > 0 {
		g.Wake(now)
		g.charge(now, p, int(min(change.Lost, mostBurstBytes/packetBytes))*packetBytes)
	}
	p.outLoss.add(change)
	p.path.packets.add(change)
}

// Wake notes that weights are on the move.
func (g *Governor) Wake(now time.Duration) {
	if g.Resting(now) {
		g.dips.nextAt = now + firstDip
	}
	g.lastBusy = now
}

// Resting reports whether Tick need not be called until Wake has been.
func (g *Governor) Resting(now time.Duration) bool { return now-g.lastBusy >= restAfter }

// Tick brings the rates up to date, and returns the peers that are due a Probe.
func (g *Governor) Tick(now time.Duration) (due []*Peer) {
	elapsed := max(now-g.lastTick, time.Millisecond)
	g.lastTick = now
	var sent, received int
	for _, p := range g.peers {
		sent += p.out.tick(elapsed)
		received += p.in.tick(elapsed)
		p.acks.delivered.tick(elapsed)
	}
	g.up.carried(now, sent)
	g.down.carried(now, received)

	if elapsed > stallTime {
		g.reflectors.distrustUpTo(now)
	}
	if g.upLoss.overflowed(now, g.peers, func(p *Peer) *Packets { return &p.outLoss }) {
		g.up.overflow(now)
	}
	if g.downLoss.overflowed(now, g.peers, func(p *Peer) *Packets { return &p.inLoss }) {
		g.down.overflow(now)
	}
	ups, downs := g.reflectors.readings(now)
	upQueue := g.steerUplink(now, ups)
	g.hidden.tick(now, elapsed, g.peers, ups, upQueue)
	for _, p := range g.peers {
		p.hiddenLimit.steer(now, min(p.acks.queue(now), g.hidden.ours()), p.acks.delivered.rate, g.hidden.rivalFoundAt)
		g.steerMutePath(now, p, upQueue)
	}
	if len(downs) > 0 {
		g.down.target = g.downTarget()
		g.down.steer(now, g.down.consensus.common(downs), g.down.rateUpTo(now))
	}
	g.allowance = shareOut(g.down.rate*g.dips.share(now), g.peers)

	due = g.reflectors.next(now, g.peers)
	for _, p := range g.peers {
		if p.server == nil && g.needsProbe(now, p) && !slices.Contains(due, p) {
			due = append(due, p)
		}
	}
	return due
}

// steerUplink returns the queue that it has steered by, which is zero if there are no readings.
func (g *Governor) steerUplink(now time.Duration, ups []reading) time.Duration {
	if len(ups) == 0 {
		return 0
	}
	up := g.up.consensus.common(ups)
	drain := g.up.drainBefore(up)
	if g.uplinkMayBeShallow(now) { // then what is lost may never have entered the queue
		drain *= 1 - min(g.upLoss.share, 0.5)
	}
	g.up.steer(now, up, drain)
	return up.queue
}

// uplinkMayBeShallow does not wait for a queue to be seen, since long bursts can overflow a buffer and leave it empty between them.
func (g *Governor) uplinkMayBeShallow(now time.Duration) bool {
	return g.up.shallow.known(now) || g.upLoss.heavy(now)
}

func (g *Governor) needsProbe(now time.Duration, p *Peer) bool {
	if g.allowanceIsUrgent(p) {
		return true
	}
	return now-p.probedAt >= refreshEvery && (p.out.busy() || p.in.busy() || p.told > staleRatio*g.allowanceFor(p))
}

// State is what a governor believes of its link.
type State struct {
	UpBytesPerS, DownBytesPerS float64 // that it allows
	UpQueue, DownQueue         time.Duration
	// The capacities are the rates at which each direction has been seen to be full, or zero if it has not been.
	UpCapacityBytesPerS, DownCapacityBytesPerS float64
}

// State returns the present figures.
func (g *Governor) State() State {
	return State{
		UpBytesPerS: g.up.rate, DownBytesPerS: g.down.rate, UpQueue: g.up.queue, DownQueue: g.down.queue,
		UpCapacityBytesPerS: g.up.measuredCapacity(), DownCapacityBytesPerS: g.down.measuredCapacity(),
	}
}

// traffic is the rate of one direction of one connection.
type traffic struct {
	pending int           // bytes since the last tick
	latest  float64       // bytes a second, in the last tick
	rate    float64       // the same, smoothed
	peak    float64       // the highest of late; it fades only while weights flow
	age     time.Duration // of the present burst
	bytes   int64         // ever
}

const (
	trafficMemory = 75 * time.Millisecond
	peakMemory    = 2 * time.Second
	burstRatio    = 3    // a rate that leaps by this much is a new burst
	busyRate      = 16e3 // bytes a second; more than control messages come to
)

// tick returns the bytes since the last.
func (t *traffic) tick(elapsed time.Duration) int {
	bytes := t.pending
	t.pending = 0
	t.latest = float64(bytes) / elapsed.Seconds()
	t.age += elapsed
	if t.latest > burstRatio*t.rate {
		t.age = 0
	}
	t.rate += (t.latest - t.rate) * min(1, elapsed.Seconds()/trafficMemory.Seconds())
	if t.latest > busyRate {
		t.peak = max(t.latest, t.peak*(1-elapsed.Seconds()/peakMemory.Seconds()))
	}
	t.bytes += int64(bytes)
	return bytes
}

func (t *traffic) busy() bool { return t.rate > busyRate }

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }

func clamp[T ~int | ~int64 | ~float64](v, least, most T) T { return max(least, min(v, most)) }
