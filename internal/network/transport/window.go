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
	// ackSlack allows for acknowledgements that are delayed, or lost.
	ackSlack = 50 * time.Millisecond

	// QUIC sends lost packets again without asking the governor. So packets are held to ceilingRatio times the governor's
	// rate, after a burst of ceilingCredit of that, or of minWindowBytes. What the governor has paced never reaches the ceiling.
	ceilingRatio  = 1.5
	ceilingCredit = 30 * time.Millisecond
	// minCeilingBytesPerS leaves room for control messages.
	minCeilingBytesPerS = 48e3

	// One packet's round trip is timed in each timeEvery.
	timeEvery = 10 * time.Millisecond
	// maxTimedPackets is reached only if acknowledgements stop.
	maxTimedPackets = 256
)

// A governedWindow takes the place of QUIC's congestion control on a connection that the
// governor paces. It leaves loss and delay for the governor to judge. Its window is twice
// what the governor's rate needs, so it binds only when acknowledgements stop coming.
//
// It must never run without the governor, which alone keeps it from flooding a link.
type governedWindow struct {
	bytesPerS      atomic.Int64
	sent, lost     atomic.Uint32 // packets whose fate is known
	ackedBytes     atomic.Int64  // since takeAcks
	leastRoundTrip atomic.Int64  // since takeAcks, or zero

	// Only the connection's own goroutine uses these.
	rtt      congestion.RTTStatsProvider
	nextSend monotime.Time // by the ceiling
	timed    []timedPacket // in flight, in order
}

// A timedPacket is timed here because QUIC's own round trips leave out whatever delay the peer claims to have added.
type timedPacket struct {
	number congestion.PacketNumber
	sentAt monotime.Time
}

func (w *governedWindow) packets() governor.Packets {
	return governor.Packets{Sent: w.sent.Load(), Lost: w.lost.Load()}
}

// takeAcks implements ackSource.
func (w *governedWindow) takeAcks() (bytes int, roundTrip time.Duration) {
	return int(w.ackedBytes.Swap(0)), time.Duration(w.leastRoundTrip.Swap(0))
}

// The rest implements congestion.CongestionControl.

func (w *governedWindow) SetRTTStatsProvider(rtt congestion.RTTStatsProvider) { w.rtt = rtt }

func (w *governedWindow) GetCongestionWindow() congestion.ByteCount {
	span := w.rtt.MinRTT() + w.rtt.SmoothedRTT() + ackSlack
	return max(minWindowBytes, congestion.ByteCount(float64(w.bytesPerS.Load())*span.Seconds()))
}

func (w *governedWindow) CanSend(inFlight congestion.ByteCount) bool {
	return inFlight < w.GetCongestionWindow()
}

func (w *governedWindow) HasPacingBudget(now monotime.Time) bool           { return !w.nextSend.After(now) }
func (w *governedWindow) TimeUntilSend(congestion.ByteCount) monotime.Time { return w.nextSend }

func (w *governedWindow) OnPacketSent(
	now monotime.Time, _ congestion.ByteCount, number congestion.PacketNumber, bytes congestion.ByteCount, elicitsAck bool,
) {
	if !elicitsAck {
		return
	}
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
	if lostBytes > 0 { // or else a router has marked a packet, and has let it through
		w.sent.Add(1)
		w.lost.Add(1)
	}
}

func (w *governedWindow) OnPacketAcked(number congestion.PacketNumber, bytes, _ congestion.ByteCount, now monotime.Time) {
	w.sent.Add(1)
	w.ackedBytes.Add(max(0, int64(bytes)-packetOverhead))
	// A later packet stands in for a timed one that is lost. That can only make the round trip seem longer.
	for len(w.timed) > 0 && w.timed[0].number <= number {
		roundTrip := int64(now.Sub(w.timed[0].sentAt))
		if least := w.leastRoundTrip.Load(); least == 0 || roundTrip < least {
			w.leastRoundTrip.Store(roundTrip)
		}
		w.timed = w.timed[1:]
	}
}

func (*governedWindow) MaybeExitSlowStart()                     {}
func (*governedWindow) OnRetransmissionTimeout(bool)            {}
func (*governedWindow) SetMaxDatagramSize(congestion.ByteCount) {}
func (*governedWindow) InSlowStart() bool                       { return false }
func (*governedWindow) InRecovery() bool                        { return false }
