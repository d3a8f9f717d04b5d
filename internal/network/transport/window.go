package transport

import (
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

const (
	minWindowBytes = 32 << 10
	// ackSlack is added to the round trip when the congestion window is sized,
	// to allow for delayed or lost acknowledgements.
	ackSlack = 50 * time.Millisecond

	// QUIC retransmits lost packets without asking the governor, so all its packets are capped at
	// ceilingRatio times the governor's rate. The cap allows a burst of ceilingCredit at that rate,
	// or minWindowBytes. Normal sending never reaches it.
	ceilingRatio  = 1.5
	ceilingCredit = 30 * time.Millisecond
	// minCeilingBytesPerS is the lowest cap on a connection's packet rate, which leaves room for control messages.
	minCeilingBytesPerS = 48e3

	// A full window may be exceeded by one packet after minProbeGap, or probeGapTrips round trips, of silence in both directions.
	minProbeGap   = 500 * time.Millisecond
	probeGapTrips = 3

	// timeEvery is how often a packet is chosen to have its round trip measured.
	timeEvery = 10 * time.Millisecond
	// maxTimedPackets bounds the list of packets being timed, which fills up only if acknowledgements stop.
	maxTimedPackets = 256
)

// A governedWindow replaces QUIC's congestion control on a connection whose rate the governor sets. It
// ignores loss and delay, which the governor handles. Its window is twice what the governor's rate
// needs, so it limits sending only when acknowledgements stop, or the path is too slow for the governor (crawl.go).
//
// It must never run without the governor, which alone keeps it from flooding a link.
type governedWindow struct {
	bytesPerS atomic.Int64
	// inFlightBytes counts the bytes that are neither acknowledged nor lost.
	inFlightBytes atomic.Int64
	// sent counts the packets known to be acknowledged or lost, and lost counts the lost ones.
	sent, lost atomic.Uint32
	// ackedBytes counts the bytes acknowledged since takeAcks was last called.
	ackedBytes atomic.Int64
	// minRoundTrip is the shortest round trip measured since takeAcks was last called, or zero.
	minRoundTrip atomic.Int64
	crawl        crawlLimit
	jam          jamDetector

	// Only the QUIC connection's own goroutine uses the fields below.
	rtt congestion.RTTStatsProvider
	// nextSend is when the cap on the packet rate next allows a packet.
	nextSend monotime.Time
	// activeAt is when a packet that asks for an acknowledgement was last sent, or any was acknowledged.
	activeAt monotime.Time
	// timed lists the packets in flight whose round trips are being measured, in order.
	timed []timedPacket
}

// A timedPacket is a packet whose round trip is being measured. QUIC's own measurement is not
// used, because it subtracts whatever delay the peer claims to have added.
type timedPacket struct {
	number congestion.PacketNumber
	sentAt monotime.Time
}

func (w *governedWindow) packets() governor.Packets {
	return governor.Packets{Sent: w.sent.Load(), Lost: w.lost.Load()}
}

// takeAcks implements ackSource.
func (w *governedWindow) takeAcks() (bytes int, roundTrip time.Duration) {
	return int(w.ackedBytes.Swap(0)), time.Duration(w.minRoundTrip.Swap(0))
}

// The methods below implement congestion.CongestionControl.

func (w *governedWindow) SetRTTStatsProvider(rtt congestion.RTTStatsProvider) {
	// A connection always passes the same one, and may be using it just now.
	if w.rtt == nil {
		w.rtt = rtt
	}
}

func (w *governedWindow) GetCongestionWindow() congestion.ByteCount {
	span := w.rtt.MinRTT() + w.rtt.SmoothedRTT() + ackSlack
	return w.crawl.bound(max(minWindowBytes, congestion.ByteCount(float64(w.bytesPerS.Load())*span.Seconds())))
}

func (w *governedWindow) CanSend(inFlight congestion.ByteCount) bool {
	return inFlight < w.GetCongestionWindow() || w.mayProbe(monotime.Now())
}

// mayProbe reports whether a packet may go beyond the window, because none has been sent or acknowledged for a long time. QUIC
// doubles its own wait between such probes without bound, so it would stay silent after an outage for as long again.
// It asks only when something wakes it, such as a packet from the peer, so a dead peer is sent no more than before.
func (w *governedWindow) mayProbe(now monotime.Time) bool {
	return now.Sub(w.activeAt) > max(minProbeGap, probeGapTrips*w.rtt.SmoothedRTT())
}

func (w *governedWindow) HasPacingBudget(now monotime.Time) bool           { return !w.nextSend.After(now) }
func (w *governedWindow) TimeUntilSend(congestion.ByteCount) monotime.Time { return w.nextSend }

func (w *governedWindow) OnPacketSent(
	now monotime.Time, inFlight congestion.ByteCount, number congestion.PacketNumber, bytes congestion.ByteCount, elicitsAck bool,
) {
	w.inFlightBytes.Store(int64(inFlight))
	if !elicitsAck {
		return
	}
	w.activeAt = now
	w.crawl.sent(number)
	w.jam.sent(bytes)
	ceiling := max(ceilingRatio*float64(w.bytesPerS.Load()), minCeilingBytesPerS)
	timeFor := func(bytes congestion.ByteCount) time.Duration {
		return time.Duration(float64(bytes) / ceiling * float64(time.Second))
	}
	credit := max(ceilingCredit, timeFor(minWindowBytes))
	w.nextSend = max(w.nextSend, now.Add(-credit)).Add(timeFor(bytes))

	due := len(w.timed) == 0 || now.Sub(w.timed[len(w.timed)-1].sentAt) >= timeEvery
	if due && len(w.timed) < maxTimedPackets {
		w.timed = append(w.timed, timedPacket{number: number, sentAt: now})
	}
}

func (w *governedWindow) OnCongestionEvent(_ congestion.PacketNumber, lostBytes, _ congestion.ByteCount) {
	// An event with no lost bytes is an ECN mark, and the packet got through.
	if lostBytes > 0 {
		w.sent.Add(1)
		w.lost.Add(1)
		w.inFlightBytes.Add(-int64(lostBytes))
		w.crawl.lost(lostBytes)
		w.jam.lost(lostBytes)
	}
}

func (w *governedWindow) OnPacketAcked(number congestion.PacketNumber, bytes, _ congestion.ByteCount, now monotime.Time) {
	w.sent.Add(1)
	w.inFlightBytes.Add(-int64(bytes))
	w.activeAt = now
	w.crawl.acked(now, number, bytes)
	w.jam.acked(now, bytes)
	w.ackedBytes.Add(max(0, int64(bytes)-packetOverhead))
	// If a timed packet was lost, a later packet's acknowledgement is used
	// instead. That can only overstate the round trip.
	for len(w.timed) > 0 && w.timed[0].number <= number {
		roundTrip := int64(now.Sub(w.timed[0].sentAt))
		if shortest := w.minRoundTrip.Load(); shortest == 0 || roundTrip < shortest {
			w.minRoundTrip.Store(roundTrip)
		}
		w.timed = w.timed[1:]
	}
}

func (*governedWindow) MaybeExitSlowStart()                     {}
func (*governedWindow) OnRetransmissionTimeout(bool)            {}
func (*governedWindow) SetMaxDatagramSize(congestion.ByteCount) {}
func (*governedWindow) InSlowStart() bool                       { return false }
func (*governedWindow) InRecovery() bool                        { return false }
