package transport

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"math"
	"net"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// The governor sets a bond's rate, as it does any connection's. Lanes are added only while TCP keeps the writer below that rate.
// See journal/bonded-tcp.md.
const (
	// maxBondLanes is how many lanes one bond can have.
	maxBondLanes = 64
	// fastCarrierBytesPerS is a rate at which it is not loss that holds a carrier back.
	fastCarrierBytesPerS = 100e6 / 8

	// bondSpan is the time over which a bond's writer is watched.
	bondSpan = 200 * time.Millisecond
	// heldShare is the share of that time for which it must have waited for TCP, to get more lanes.
	heldShare = 0.25
	// laneGrowth is the most by which one wish multiplies the lanes.
	laneGrowth = 4
	// wishPatience is how long a wish is given to come true before the next.
	wishPatience = 2 * time.Second

	// frameTime is how much of a carrier's time a frame takes.
	frameTime = 10 * time.Millisecond
)

// A laneDemand decides how many lanes a bond's writer wants. It is pure.
type laneDemand struct {
	// last holds the totals at lastAt, when the current span began.
	last   bondTotals
	lastAt time.Duration
	// awaited is how many lanes there must be for the wish that was made at wishedAt to count as granted.
	awaited  int
	wishedAt time.Duration
	// peak is the most lanes that there have been. A writer that is held again after a pause may ask for as many at once.
	peak int
}

// step ends a span. It returns how many lanes to wish for, or zero, and the rate of each carrier in that span.
func (d *laneDemand) step(now time.Duration, totals bondTotals, allowedBytesPerS float64) (wish int, carrierBytesPerS float64) {
	span := (now - d.lastAt).Seconds()
	sent := float64(totals.sentBytes - d.last.sentBytes)
	blocked := (totals.blocked - d.last.blocked).Seconds()
	isPending := d.last.lanes < d.awaited && now-d.wishedAt < wishPatience
	d.last = totals
	d.lastAt = now
	d.peak = max(d.peak, totals.lanes)

	carriers := float64(max(totals.lanes, 1))
	carrierBytesPerS = sent / span / carriers
	if isPending || blocked < heldShare*span || carrierBytesPerS > fastCarrierBytesPerS {
		return 0, carrierBytesPerS
	}
	slowdown := 1 + blocked*allowedBytesPerS/max(sent, 1)
	needed := math.Ceil(min(carriers*slowdown, max(carriers*laneGrowth, float64(d.peak))))
	wish = min(max(int(needed), laneGrowth), maxBondLanes)
	d.awaited = (totals.lanes + wish + 1) / 2
	d.wishedAt = now
	return wish, carrierBytesPerS
}

// A laneBackoff keeps a bond from dialling lanes that its peer has no room for, since each dial takes a place in both routers'
// tables. After a failure it rests, for longer each time, and then dials one lane, and one more at once for each that succeeds.
type laneBackoff struct {
	sync.Mutex
	// pending counts the dials in progress, and maxPending bounds them unless it is zero.
	pending, maxPending int
	rest                time.Duration
	restUntil           time.Time
}

// allows reports whether one more lane may be dialled now. The lock must be held.
func (b *laneBackoff) allows() bool {
	return b.pending < cmp.Or(b.maxPending, maxBondLanes) && !time.Now().Before(b.restUntil)
}

func (b *laneBackoff) ended(succeeded bool) {
	b.Lock()
	defer b.Unlock()
	b.pending--
	switch {
	case time.Now().Before(b.restUntil):
	case !succeeded:
		b.maxPending = 1
		b.rest = min(max(2*b.rest, wishPatience), redialTime)
		b.restUntil = time.Now().Add(b.rest)
	case b.maxPending > 0:
		b.maxPending++
		b.rest /= 2
	}
}

// A bondKeeper gives a flow's bond the lanes that it needs.
type bondKeeper struct {
	*bond
	stream *Stream
	token  probeToken
	// dial is nil at the end that was dialled.
	dial LaneDialer
	// ctx ends with the flow.
	ctx    context.Context
	cancel context.CancelFunc

	redial laneBackoff

	// The pacer's lock guards the fields below.
	demand laneDemand
	// packets counts the packets of all the carriers that there have been.
	packets governor.Packets
}

func newBondKeeper(p *Stream, dial LaneDialer) *bondKeeper {
	state := p.Conn.(*gatheringTLS).ConnectionState()
	k := &bondKeeper{stream: p, token: tokenOf(state.ExportKeyingMaterial)}
	k.ctx, k.cancel = context.WithCancel(context.Background())
	if p.dialled {
		k.dial = dial
	}
	return k
}

// bind makes the bond over the stream's connection, which carries the probes too.
func (k *bondKeeper) bind(framed *framedConn) net.Conn {
	p := k.stream
	k.bond = newBond(&Stream{Conn: framed, tcp: p.tcp, finish: p.finish}, p.sockets.windowBytes, k.dialUpTo)
	k.tune(k.first)
	p.bond.Store(k.bond)
	return k.bond
}

func (k *bondKeeper) reserve(limit int) bool {
	return k.stream.sockets.bondLanes.take(k.bond, limit, k.dial != nil)
}

func (k *bondKeeper) release() { k.stream.sockets.bondLanes.release(k.bond) }

// dialUpTo dials lanes until the bond has so many, if this is the end that can. It does not block.
func (k *bondKeeper) dialUpTo(lanes int) {
	k.redial.Lock()
	defer k.redial.Unlock()
	for k.dial != nil && k.redial.allows() && k.reserve(lanes) {
		k.redial.pending++
		go func() {
			lane := k.dialLane()
			k.redial.ended(lane != nil)
			if lane != nil {
				k.attach(lane, k.release)
			} else {
				k.release()
			}
		}()
	}
}

// dialLane returns a lane that the peer has accepted, or nil. A frame that was written before that could be lost.
func (k *bondKeeper) dialLane() *Stream {
	ctx, cancel := context.WithTimeout(k.ctx, HandshakeTimeout)
	defer cancel()
	lane, err := k.dial(ctx, binary.BigEndian.Uint64(k.token[:]))
	if err != nil {
		return nil
	}
	stop := context.AfterFunc(ctx, lane.Abort)
	_, err = io.ReadFull(lane, make([]byte, 1))
	if !stop() || err != nil {
		lane.Abort()
		return nil
	}
	return lane
}

// accept takes a lane that the peer has dialled, and tells it so with one byte.
func (k *bondKeeper) accept(lane *Stream) {
	if lane.remote != k.stream.remote || k.dial != nil || !k.reserve(maxBondLanes) {
		lane.Abort()
		return
	}
	// The lane now counts against a quota of its own, and must not keep callers out.
	lane.leave()
	// If the write fails, so does the first read.
	_, _ = lane.Write([]byte{0})
	k.attach(lane, k.release)
}

// abort frees the lanes, and ends the dials of more.
func (k *bondKeeper) abort() {
	k.cancel()
	k.bond.abort()
}

// steer sizes the frames, and gets more lanes if TCP holds the writer below the governor's rate. The pacer's lock must be held.
func (k *bondKeeper) steer(now time.Duration, allowedBytesPerS float64) {
	if now-k.demand.lastAt < bondSpan {
		return
	}
	wish, carrierBytesPerS := k.demand.step(now, k.state(), allowedBytesPerS)
	k.setFrameBytes(int(carrierBytesPerS * frameTime.Seconds()))
	switch {
	case wish == 0:
	case k.dial != nil:
		k.dialUpTo(wish)
	default:
		k.wish(wish)
	}
}

// takeAcks implements ackSource, for all the carriers together. It also brings packets up to date.
func (k *bondKeeper) takeAcks() (bytes int, roundTrip time.Duration) {
	k.mu.Lock()
	carriers := k.carriers()
	k.mu.Unlock()
	for _, c := range carriers {
		state := tcpStateOf(c.tcp)
		if state.ackedBytes <= c.seen.ackedBytes {
			continue
		}
		bytes += int(state.ackedBytes - c.seen.ackedBytes)
		roundTrip = min(cmp.Or(roundTrip, state.roundTrip), state.roundTrip)
		k.packets.Sent += state.sentPackets - c.seen.sentPackets
		k.packets.Lost += state.repeatedPackets - c.seen.repeatedPackets
		c.seen = state
	}
	return bytes, roundTrip
}
