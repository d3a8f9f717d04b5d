package transport

import (
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

const (
	leastWindowBytes = 32 << 10
	// ackSlack allows for acknowledgements that are delayed, or lost.
	ackSlack = 50 * time.Millisecond
)

// A governedWindow takes the place of QUIC's congestion control on a connection that the
// governor paces. It ignores loss, and leaves the governor to count it. Its window is twice
// what the governor's rate needs, so it binds only when acknowledgements stop coming.
//
// It must never run without the governor, which alone keeps it from flooding a link.
type governedWindow struct {
	bytesPerS  atomic.Int64
	sent, lost atomic.Uint32 // packets whose fate is known
	rtt        congestion.RTTStatsProvider
}

func (w *governedWindow) packets() governor.Packets {
	return governor.Packets{Sent: w.sent.Load(), Lost: w.lost.Load()}
}

// The rest implements congestion.CongestionControl.

func (w *governedWindow) SetRTTStatsProvider(rtt congestion.RTTStatsProvider) { w.rtt = rtt }

func (w *governedWindow) GetCongestionWindow() congestion.ByteCount {
	span := w.rtt.MinRTT() + w.rtt.SmoothedRTT() + ackSlack
	return max(leastWindowBytes, congestion.ByteCount(float64(w.bytesPerS.Load())*span.Seconds()))
}

func (w *governedWindow) CanSend(inFlight congestion.ByteCount) bool {
	return inFlight < w.GetCongestionWindow()
}

func (*governedWindow) OnPacketSent(monotime.Time, congestion.ByteCount, congestion.PacketNumber, congestion.ByteCount, bool) {
}

func (w *governedWindow) OnCongestionEvent(_ congestion.PacketNumber, lostBytes, _ congestion.ByteCount) {
	if lostBytes > 0 { // or else a router has marked a packet, and has let it through
		w.sent.Add(1)
		w.lost.Add(1)
	}
}

func (w *governedWindow) OnPacketAcked(congestion.PacketNumber, congestion.ByteCount, congestion.ByteCount, monotime.Time) {
	w.sent.Add(1)
}

func (*governedWindow) TimeUntilSend(congestion.ByteCount) monotime.Time { return 0 }
func (*governedWindow) HasPacingBudget(monotime.Time) bool               { return true }
func (*governedWindow) MaybeExitSlowStart()                              {}
func (*governedWindow) OnRetransmissionTimeout(bool)                     {}
func (*governedWindow) SetMaxDatagramSize(congestion.ByteCount)          {}
func (*governedWindow) InSlowStart() bool                                { return false }
func (*governedWindow) InRecovery() bool                                 { return false }
