package transport

import (
	"sync/atomic"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

// The governor never slows a connection below a floor, so that no liar can stop it. A path that is slower than that floor
// would lose most of its packets, and the repeats of those too, so that hardly a byte would arrive in order.
const (
	// A round trip is flooded if it loses at least minFloodLosses packets, and over floodedShare of its bytes.
	minFloodLosses = 4
	floodedShare   = 1.0 / 3
	// keptShare is how much of what a flooded round trip delivered may be in flight afterwards.
	keptShare = 0.75

	fullPacketBytes = 1400
	minCrawlBytes   = 2 * fullPacketBytes
	// maxCrawlBytes is the limit on the bytes in flight at which it is lifted.
	maxCrawlBytes = 2 * minWindowBytes
)

// A crawlLimit keeps a connection's bytes in flight to what its path can hold, while that path is slower than the
// governor's floor. It grows by a packet in each round trip that loses none, as TCP's window does.
type crawlLimit struct {
	// bytes is the limit, or zero if there is none.
	bytes atomic.Int64

	// Only the QUIC connection's own goroutine uses the fields below.
	lastSent congestion.PacketNumber
	round    round
}

// A round lasts until a packet that was sent after it began has been acknowledged.
type round struct {
	began                 monotime.Time
	lastSentBefore        congestion.PacketNumber
	ackedBytes, lostBytes congestion.ByteCount
	losses                int
}

// bound returns a congestion window, lowered to the limit if there is one.
func (l *crawlLimit) bound(window congestion.ByteCount) congestion.ByteCount {
	if limit := l.bytes.Load(); limit > 0 {
		return min(window, congestion.ByteCount(limit))
	}
	return window
}

func (l *crawlLimit) applies() bool { return l.bytes.Load() > 0 }

func (l *crawlLimit) sent(number congestion.PacketNumber) { l.lastSent = number }

func (l *crawlLimit) lost(bytes congestion.ByteCount) {
	l.round.losses++
	l.round.lostBytes += bytes
}

func (l *crawlLimit) acked(now monotime.Time, number congestion.PacketNumber, bytes congestion.ByteCount) {
	r := &l.round
	r.ackedBytes += bytes
	if number <= r.lastSentBefore {
		return
	}
	limit := l.bytes.Load()
	keepsUp := float64(r.ackedBytes) > minCeilingBytesPerS*now.Sub(r.began).Seconds()
	flooded := r.losses >= minFloodLosses && float64(r.lostBytes) > floodedShare*float64(r.lostBytes+r.ackedBytes)
	switch {
	case keepsUp || limit >= maxCrawlBytes:
		limit = 0
	case flooded:
		limit = max(minCrawlBytes, int64(keptShare*float64(r.ackedBytes)))
	case limit > 0 && r.losses == 0:
		limit += fullPacketBytes
	}
	l.bytes.Store(limit)
	*r = round{began: now, lastSentBefore: l.lastSent}
}
