package transport

import "time"

// TCP is cheap, but it slows down at a lost packet, starts slowly after each pause, and on a long path is limited by the
// system's buffers. So weights take lanes only while a path is fast, and TCP is seen to keep up on it.
// journal/fast-links.md has the measurements.
const (
	// laneSpan is the time over which a connection's rate is measured.
	laneSpan = 100 * time.Millisecond
	// quicBytesPerS is about the most that a QUIC connection carries on a fast core.
	quicBytesPerS = 1.6e9 / 8

	// A lane that has not kept up is next tried after firstLaneRest, and each further time after twice as long.
	firstLaneRest = 2 * time.Second
	maxLaneRest   = 10 * time.Minute

	// slowStartTrips is how many round trips TCP is given to reach a rate, once lanes have been taken.
	slowStartTrips = 12

	// laneStallTime is how long a lane may deliver next to nothing of what it has sent. The stream cannot go on without those bytes.
	laneStallTime = 3 * time.Second
	// trickleShare of a fast rate is next to nothing, since a lane has megabytes to deliver before the stream can leave it.
	trickleShare = 0.01
)

// LaneBounds say which connections are worth a lane.
type LaneBounds struct {
	// FastBytesPerS is the rate at which a connection takes its lane. It leaves it again at half of that.
	FastBytesPerS float64
	// MaxRoundTrip is the longest path that gets one at that rate.
	MaxRoundTrip time.Duration
	// StripedBytesPerS is the rate at which a connection gets as many lanes as its path needs, unless QUIC would beat them.
	StripedBytesPerS float64
	// RoundTripPerLane is how much of a round trip then calls for one more lane. If it is zero, none does.
	RoundTripPerLane time.Duration
}

// lanesFor returns how many lanes a connection is worth.
func (b LaneBounds) lanesFor(bytesPerS float64, roundTrip time.Duration) (lanes int) {
	if bytesPerS >= b.FastBytesPerS {
		lanes = 1
	}
	if bytesPerS >= b.StripedBytesPerS && b.RoundTripPerLane > 0 {
		lanes = min(1+int(roundTrip/b.RoundTripPerLane), maxLanes)
	}
	if !b.beatsQUIC(lanes, roundTrip) {
		return 0
	}
	return lanes
}

func (b LaneBounds) beatsQUIC(lanes int, roundTrip time.Duration) bool {
	return lanes > 0 && roundTrip <= time.Duration(lanes)*b.MaxRoundTrip
}

// defaultLaneBounds leaves to QUIC the rates at which it needs a small part of a core, and the paths on which the system's
// default buffers would hold TCP below what QUIC carries. It stripes at a rate that QUIC reaches even on slow cores,
// and then over enough lanes for Linux's default buffers to hold 10 Gbit/s.
func defaultLaneBounds() LaneBounds {
	return LaneBounds{FastBytesPerS: 250e6 / 8, MaxRoundTrip: 10 * time.Millisecond, StripedBytesPerS: 500e6 / 8, RoundTripPerLane: 2500 * time.Microsecond}
}

// tcpState is what the kernel knows of the sending side of a TCP connection. It is zero if that is nothing.
type tcpState struct {
	open bool
	// reset means that the connection has been broken off. One that the peer has only closed is not.
	reset      bool
	ackedBytes uint64
	// sentPackets counts the packets with data, and repeatedPackets those of them that were repeats.
	sentPackets, repeatedPackets uint32
	// roundTrip is the smoothed round trip.
	roundTrip time.Duration
	// windowBytesPerS is the rate that the congestion window allows.
	windowBytesPerS float64
	// inFlight means that packets await their acknowledgement, and backlog that bytes await their first sending.
	inFlight, backlog bool
}

// together returns the state of lanes that take turns, and so all go at the pace of the slowest.
func together(lanes []tcpState) (all tcpState) {
	for i, lane := range lanes {
		window := lane.windowBytesPerS * float64(len(lanes))
		if i == 0 || window < all.windowBytesPerS {
			all.windowBytesPerS = window
		}
		all.open = lane.open && (i == 0 || all.open)
		all.reset = all.reset || lane.reset
		all.ackedBytes += lane.ackedBytes
		all.sentPackets += lane.sentPackets
		all.repeatedPackets += lane.repeatedPackets
		all.inFlight = all.inFlight || lane.inFlight
		all.backlog = all.backlog || lane.backlog
	}
	return all
}

// laneFacts describe a connection at one moment.
type laneFacts struct {
	// sentBytes and receivedBytes are totals, over both carriers.
	sentBytes, receivedBytes int64
	minRoundTrip             time.Duration
	// allowedBytesPerS is the rate at which the governor lets the connection send.
	allowedBytesPerS float64
	// lanes is how many lanes both ends have, and lane is their state together.
	lanes int
	lane  tcpState
	// moved means that QUIC reaches the peer at another IP address than the lane does, so that the lane may be dead.
	moved bool
}

// A laneChoice decides which carrier a connection's writes take. It is pure.
type laneChoice struct {
	LaneBounds

	// wanted is the most lanes that the connection has been worth, in either direction.
	wanted int
	// taken is how many lanes writes are to go over, and takenAt is when they left QUIC.
	taken   int
	takenAt time.Duration
	// stalled means that the lane has stopped delivering, so that the connection must be closed.
	stalled bool

	// last holds the facts at lastAt, when the current span began.
	last   laneFacts
	lastAt time.Duration
	// deliveredAt is when the lane was last seen to deliver, or to have nothing in flight, and deliveredBytes is its total then.
	deliveredAt     time.Duration
	deliveredBytes  uint64
	rest, restUntil time.Duration
}

// isDue reports whether it is time for the next call of step, given the bytes that have been sent and received in all.
// On QUIC a span ends as soon as it has carried enough to count as fast, since a rate that is climbing soon passes QUIC's.
func (c *laneChoice) isDue(now time.Duration, sentBytes, receivedBytes int64) bool {
	carried := float64(max(sentBytes-c.last.sentBytes, receivedBytes-c.last.receivedBytes))
	provedFast := c.taken == 0 && carried > c.FastBytesPerS*laneSpan.Seconds()
	return now-c.lastAt >= laneSpan || (provedFast && now > c.lastAt)
}

// step ends a span, and updates the decisions.
func (c *laneChoice) step(now time.Duration, f laneFacts) {
	span := now - c.lastAt
	sending := float64(f.sentBytes-c.last.sentBytes) / span.Seconds()
	receiving := float64(f.receivedBytes-c.last.receivedBytes) / span.Seconds()
	repeated := f.lane.repeatedPackets != c.last.lane.repeatedPackets
	trickleBytes := uint64(trickleShare * c.FastBytesPerS * laneStallTime.Seconds())
	delivering := !c.last.lane.inFlight || !f.lane.inFlight || f.lane.ackedBytes > c.deliveredBytes+trickleBytes
	c.last = f
	c.lastAt = now

	if delivering {
		c.deliveredAt = now
		c.deliveredBytes = f.lane.ackedBytes
	}
	c.stalled = now-c.deliveredAt >= laneStallTime
	c.wanted = max(c.wanted, c.lanesFor(max(sending, receiving), f.minRoundTrip))

	usable := f.lane.open && !f.moved && c.beatsQUIC(f.lanes, f.minRoundTrip)
	starting := now-c.takenAt < slowStartTrips*f.minRoundTrip
	slow := sending < c.FastBytesPerS/2 && !starting
	heldByLoss := repeated && f.lane.windowBytesPerS < min(f.allowedBytesPerS, quicBytesPerS)
	// A receiver that has stopped reading also leaves a backlog, but with nothing in flight.
	heldByPath := slow && f.lane.backlog && f.lane.inFlight
	switch {
	case c.taken == 0:
		if usable && c.lanesFor(sending, f.minRoundTrip) > 0 && now >= c.restUntil {
			c.taken = f.lanes
			c.takenAt = now
		}
	case heldByLoss || heldByPath:
		c.taken = 0
		c.beginRest(now)
	case slow || !usable:
		c.taken = 0
	default:
		c.taken = f.lanes
	}
}

func (c *laneChoice) beginRest(now time.Duration) {
	// A lane that has gone without fault for longer than its last rest begins afresh.
	if now-c.restUntil > c.rest {
		c.rest = 0
	}
	c.rest = min(max(2*c.rest, firstLaneRest), maxLaneRest)
	c.restUntil = now + c.rest
}
