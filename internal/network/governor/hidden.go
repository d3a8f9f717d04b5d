package governor

import (
	"math"
	"slices"
	"time"
)

// A peer can lie in its probe replies and so hide a queue. It cannot acknowledge a packet before that has crossed the
// uplink, so this file uses the transport's round trips to find queues that replies hide.

const (
	// maxLiars is how many networks can lie about delays together without being able to hide a queue or invent one.
	maxLiars = 2

	// ackLife is how long a measured round trip is used. It is long enough for a packet to cross a full buffer.
	ackLife = time.Second

	// hiddenMemory is the time over which the governor smooths its estimate of a hidden queue, which is delay that
	// acknowledgements show but probe replies do not.
	hiddenMemory = 75 * time.Millisecond

	// hiddenTarget is the queueing delay that a connection is held to, once its acknowledgements show a queue longer than
	// pathQueue that its probe replies hide. It allows for the queues of an honest peer and of our own downlink. The limit is
	// lifted after hiddenCalm below it.
	hiddenTarget = 30 * time.Millisecond
	hiddenCalm   = 3 * time.Second
	// hiddenSettle is the time in which a queue that a peer's probe replies hide should be brought down to its target,
	// hiddenTarget.
	hiddenSettle = 500 * time.Millisecond
	// minDeliveredShare bounds how far a connection is slowed when it meets a queue that probe replies hide. Its limit is
	// never cut below this fraction of the rate that it is delivering.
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
	// roundTrip is the latest round trip that the transport has measured.
	roundTrip time.Duration
	// waited is the part of roundTrip that was spent in queues.
	waited time.Duration
	at     time.Duration
}

func (m *ackMeter) note(now, roundTrip time.Duration) {
	m.roundTrip = roundTrip
	m.waited = roundTrip - m.base.update(now, roundTrip)
	m.at = now
}

// queue returns the latest queueing delay, or zero if that measurement is too old to use.
func (m *ackMeter) queue(now time.Duration) time.Duration {
	if now-m.at > ackLife {
		return 0
	}
	return m.waited
}

// A hiddenQueue estimates queueing delay that may be in the node's own uplink, and that
// acknowledgements show but probe replies do not. It slows only the connections that see the delay
// themselves, so a peer that delays its acknowledgements slows nobody else.
type hiddenQueue struct {
	queue time.Duration
	// rivals is the part of the delay that remains when this node slows down, and so is caused by other traffic.
	rivals       rivalQueue
	rivalFoundAt time.Duration
}

// tick updates the estimate, given the probes' measurements of the uplink and
// the delay that its controller already knows of.
func (h *hiddenQueue) tick(now, elapsed time.Duration, peers []*Peer, ups []reading, known time.Duration) {
	suspected := min(meanWait(now, peers), uplinkBound(ups))
	weight := min(1, elapsed.Seconds()/hiddenMemory.Seconds())
	h.queue += seconds(weight * (max(0, suspected-known) - h.queue).Seconds())

	var delivered float64
	for _, p := range peers {
		delivered += p.acks.delivered.rate
	}
	atMinRate := delivered < 2*minPathRate
	if h.rivals.watch(now, h.queue, hiddenTarget, delivered, atMinRate) {
		h.rivalFoundAt = now
	}
}

// ours returns the part of the queueing delay, among what acknowledgements show and probe replies do not, that this node's
// own uploads may be causing.
func (h *hiddenQueue) ours() time.Duration { return h.queue - h.rivals.queue }

// meanWait returns the average queueing delay of the bytes that are being uploaded.
func meanWait(now time.Duration, peers []*Peer) time.Duration {
	var rate, queuedBytes float64
	for _, p := range peers {
		rate += p.out.rate
		queuedBytes += p.out.rate * p.acks.queue(now).Seconds()
	}
	return seconds(queuedBytes / max(rate, busyRate))
}

// uplinkBound returns an upper bound on the uplink's queueing delay, which holds
// unless more than maxLiars of the measurements are lies.
func uplinkBound(ups []reading) time.Duration {
	if len(ups) <= maxLiars {
		return math.MaxInt64
	}
	return slices.SortedFunc(slices.Values(ups), byQueue)[maxLiars].queue
}

// A hiddenLimit caps one connection at about the rate that is being
// acknowledged, while it meets a queue that probe replies hide.
type hiddenLimit struct {
	// rate is the cap in bytes a second, or zero for none.
	rate float64
	// congestedAt is when the queueing delay that the peer's probe replies hide was last over its target.
	congestedAt time.Duration
}

// steer updates the cap at each tick, from the hidden delay that the connection
// meets and the rate at which its bytes are acknowledged.
func (l *hiddenLimit) steer(now, queue time.Duration, delivered float64, rivalFoundAt time.Duration) {
	limited := l.rate > 0
	wanted := delivered * max(minDeliveredShare, 1+(hiddenTarget-queue).Seconds()/hiddenSettle.Seconds())
	switch {
	case queue > pathQueue, limited && queue > hiddenTarget:
		l.rate = max(wanted, minPathRate)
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
