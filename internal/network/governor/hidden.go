package governor

import (
	"math"
	"slices"
	"time"
)

// A reply to a probe is the peer's word, and can deny any queue. Acknowledgements cannot come
// before their packets have crossed the uplink, so the transport's round trips show what replies hide.

const (
	// maxLiars is how many networks may lie together, and neither hide a queue nor invent one.
	maxLiars = 2

	// A round trip counts for ackLife, which is long enough for one that has crossed a full buffer.
	ackLife = time.Second

	// hiddenMemory is the time over which a hidden queue is smoothed.
	hiddenMemory = 75 * time.Millisecond

	// A connection that meets a hidden queue of pathQueue is held to hiddenTarget, which leaves room for the queues that an
	// honest peer and our own downlink keep. It is let go when the queue has been shorter than that for hiddenCalm.
	hiddenTarget = 30 * time.Millisecond
	hiddenCalm   = 3 * time.Second
	// hiddenSettle is how soon the queue is to reach its target.
	hiddenSettle = 500 * time.Millisecond
	// A hidden queue lowers a connection's limit to no less than minDeliveredShare of what is getting through.
	minDeliveredShare = 0.75
)

// Acknowledged notes what the transport has learned from a peer's acknowledgements since the last call:
// the bytes that have arrived, and the shortest round trip, which is zero if none was timed.
func (g *Governor) Acknowledged(now time.Duration, p *Peer, bytes int, roundTrip time.Duration) {
	p.acks.delivered.pending += bytes
	if roundTrip > 0 {
		p.acks.note(now, roundTrip)
	}
}

// An ackMeter finds how long one connection's packets and their acknowledgements wait in queues, in both directions together.
type ackMeter struct {
	delivered traffic
	base      baseRoundTrip
	roundTrip time.Duration // the latest
	waited    time.Duration // the part of roundTrip that was spent in queues
	at        time.Duration
}

func (m *ackMeter) note(now, roundTrip time.Duration) {
	m.roundTrip = roundTrip
	m.waited = roundTrip - m.base.update(now, roundTrip)
	m.at = now
}

// queue returns the latest wait, or zero if that is too old to count.
func (m *ackMeter) queue(now time.Duration) time.Duration {
	if now-m.at > ackLife {
		return 0
	}
	return m.waited
}

// A hiddenQueue is the wait that the node's weights meet, that may be in its own uplink, and that the
// uplink's controller has not been told of. It slows only the connections that meet it themselves,
// so a peer that holds back its acknowledgements slows nobody else.
type hiddenQueue struct {
	queue time.Duration
	// rivals is the part that stays when we slow down, such as a queue that acknowledgements wait in.
	rivals       rivalQueue
	rivalFoundAt time.Duration
}

// tick takes the reflectors' readings of the uplink, and the queue that its controller was given.
func (h *hiddenQueue) tick(now, elapsed time.Duration, peers []*Peer, ups []reading, known time.Duration) {
	suspected := min(meanWait(now, peers), uplinkBound(ups))
	weight := min(1, elapsed.Seconds()/hiddenMemory.Seconds())
	h.queue += seconds(weight * (max(0, suspected-known) - h.queue).Seconds())

	var delivered float64
	for _, p := range peers {
		delivered += p.acks.delivered.rate
	}
	atLeastRate := delivered < 2*leastPathRate
	if h.rivals.watch(now, h.queue, hiddenTarget, delivered, atLeastRate) {
		h.rivalFoundAt = now
	}
}

// ours returns the part of the queue that may be of our own making.
func (h *hiddenQueue) ours() time.Duration { return h.queue - h.rivals.queue }

// meanWait returns how long the bytes that are being sent wait, on average.
func meanWait(now time.Duration, peers []*Peer) time.Duration {
	var rate, queuedBytes float64
	for _, p := range peers {
		rate += p.out.rate
		queuedBytes += p.out.rate * p.acks.queue(now).Seconds()
	}
	return seconds(queuedBytes / max(rate, busyRate))
}

// uplinkBound returns a queue that the uplink's does not exceed, unless more than maxLiars of the readings are lies.
func uplinkBound(ups []reading) time.Duration {
	if len(ups) <= maxLiars {
		return math.MaxInt64
	}
	return slices.SortedFunc(slices.Values(ups), byQueue)[maxLiars].queue
}

// A hiddenLimit holds one connection to what the uplink delivers, while that connection meets a hidden queue.
type hiddenLimit struct {
	rate        float64       // bytes a second, or zero for no limit
	congestedAt time.Duration // when the queue was last over its target
}

// steer is called at each tick with the hidden queue that the connection meets, and the rate of its acknowledgements.
func (l *hiddenLimit) steer(now, queue time.Duration, delivered float64, rivalFoundAt time.Duration) {
	limited := l.rate > 0
	wanted := delivered * max(minDeliveredShare, 1+(hiddenTarget-queue).Seconds()/hiddenSettle.Seconds())
	switch {
	case queue > pathQueue, limited && queue > hiddenTarget:
		l.rate = max(wanted, leastPathRate)
		l.congestedAt = now
	case now-l.congestedAt > hiddenCalm, rivalFoundAt >= l.congestedAt:
		l.rate = 0
	case limited:
		l.rate = max(l.rate, wanted)
	}
}

func (l *hiddenLimit) bytesPerS() float64 {
	if l.rate == 0 {
		return math.Inf(1)
	}
	return l.rate
}
