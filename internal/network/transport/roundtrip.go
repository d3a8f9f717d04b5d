package transport

import (
	"slices"
	"time"

	"github.com/apernet/quic-go/qlog"
)

// When a router's queue fills at once, the round trip can jump far beyond QUIC's probe timeout. The library then gives each packet
// up before its acknowledgement comes, and so never learns the new round trip. Both ends repeat their last message many times a
// second for ever, and a dozen idle connections that do so keep a slow uplink full. So packets are also timed outside the library.

// minMissedRoundTrip is the shortest round trip that the library is told of. Shorter ones cause few repeats.
const minMissedRoundTrip = 250 * time.Millisecond

// A packetTimer times one of a connection's packets at a time, whether or not the library has given that up for lost.
type packetTimer struct {
	number qlog.PacketNumber
	// sentAt is when the packet was sent, or zero if none is being timed.
	sentAt time.Time
}

func carriesData(f qlog.Frame) bool {
	_, ok := f.Frame.(*qlog.StreamFrame)
	return ok
}

func (t *packetTimer) sent(packet qlog.PacketSent) {
	if t.sentAt.IsZero() && slices.ContainsFunc(packet.Frames, carriesData) {
		*t = packetTimer{number: packet.Header.PacketNumber, sentAt: time.Now()}
	}
}

// received returns the timed packet's round trip if the frames acknowledge it, and otherwise zero.
func (t *packetTimer) received(frames []qlog.Frame) (roundTrip time.Duration) {
	for _, frame := range frames {
		ack, ok := frame.Frame.(*qlog.AckFrame)
		if !ok || t.sentAt.IsZero() || ack.LargestAcked() < t.number {
			continue
		}
		if ack.AcksPacket(t.number) {
			roundTrip = time.Since(t.sentAt)
		}
		*t = packetTimer{}
	}
	return roundTrip
}

// noteRoundTrip tells the library of a round trip that is far longer than it expects. Only the connection's own goroutine calls it.
func (c *QUICConn) noteRoundTrip(roundTrip time.Duration) {
	if roundTrip < minMissedRoundTrip {
		return
	}
	if stats := c.raw.ConnectionStats(); roundTrip > 2*(stats.SmoothedRTT+4*stats.MeanDeviation) {
		// The library lets only a congestion control change its estimate.
		c.installWindow()
		c.window.rtt.UpdateRTT(roundTrip, 0)
	}
}
