package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

// A path is a link with a drop-tail queue in virtual time, over which a governedWindow sends without end.
type path struct {
	congestion.RTTStatsProvider
	window      governedWindow
	bytesPerS   float64
	bufferBytes float64
	randomLoss  float64
	random      *rand.Rand

	now, busyUntil monotime.Time
	roundTrip      time.Duration
	sent           congestion.PacketNumber
	flying         []flyingPacket
}

type flyingPacket struct {
	number congestion.PacketNumber
	// ackedAt is zero if the packet is lost.
	sentAt, ackedAt monotime.Time
}

const emptyRoundTrip = 50 * time.Millisecond

func newPath(bytesPerS, governedBytesPerS float64) *path {
	p := &path{bytesPerS: bytesPerS, bufferBytes: 18e3, random: rand.New(rand.NewPCG(1, 2)), now: monotime.Time(time.Hour)}
	p.window.SetRTTStatsProvider(p)
	p.window.bytesPerS.Store(int64(governedBytesPerS))
	return p
}

func (*path) MinRTT() time.Duration        { return emptyRoundTrip }
func (p *path) SmoothedRTT() time.Duration { return p.roundTrip }

// run returns the bytes a second that got through in some time, and the share of the packets that were lost.
func (p *path) run(span time.Duration) (bytesPerS, lostShare float64) {
	before := p.window.packets()
	for end := p.now.Add(span); p.now.Before(end); p.now = p.now.Add(time.Millisecond) {
		p.acknowledge()
		if timedOut := len(p.flying) > 0 && p.now.Sub(p.flying[len(p.flying)-1].sentAt) > 3*max(p.roundTrip, emptyRoundTrip); timedOut {
			p.send()
		}
		for p.window.CanSend(congestion.ByteCount(len(p.flying)*fullPacketBytes)) && p.window.HasPacingBudget(p.now) {
			p.send()
		}
	}
	after := p.window.packets()
	sent := float64(after.Sent - before.Sent)
	lost := float64(after.Lost - before.Lost)
	return (sent - lost) * fullPacketBytes / span.Seconds(), lost / sent
}

func (p *path) send() {
	p.sent++
	packet := flyingPacket{number: p.sent, sentAt: p.now}
	fits := p.busyUntil.Sub(p.now).Seconds()*p.bytesPerS < p.bufferBytes
	if fits && p.random.Float64() >= p.randomLoss {
		p.busyUntil = max(p.busyUntil, p.now).Add(time.Duration(fullPacketBytes / p.bytesPerS * float64(time.Second)))
		packet.ackedAt = p.busyUntil.Add(emptyRoundTrip)
	}
	p.flying = append(p.flying, packet)
	p.window.OnPacketSent(p.now, 0, p.sent, fullPacketBytes, true)
}

// acknowledge reports the next packet that has arrived, after the lost ones that were sent before it.
func (p *path) acknowledge() {
	for i, packet := range p.flying {
		if packet.ackedAt == 0 {
			continue
		}
		if packet.ackedAt.After(p.now) {
			return
		}
		for _, lost := range p.flying[:i] {
			p.window.OnCongestionEvent(lost.number, fullPacketBytes, 0)
		}
		p.window.OnPacketAcked(packet.number, fullPacketBytes, 0, p.now)
		p.roundTrip = p.now.Sub(packet.sentAt)
		p.flying = p.flying[i+1:]
		return
	}
}

func TestAPathBelowTheGovernorsFloorIsFilledButNotFlooded(t *testing.T) {
	const floorBytesPerS = 37_500
	for _, bytesPerS := range []float64{4000, 8000, 20_000} {
		p := newPath(bytesPerS, floorBytesPerS)
		p.run(20 * time.Second)
		if got, lost := p.run(time.Minute); got < 0.9*bytesPerS || lost > 0.25 {
			t.Errorf("a path of %.0f bytes a second carries %.0f, and loses %.0f%% of the packets", bytesPerS, got, 100*lost)
		}

		p.bytesPerS = 1e6
		p.window.bytesPerS.Store(1e6)
		p.randomLoss = 0.12
		p.run(10 * time.Second)
		if p.window.crawl.applies() {
			t.Errorf("a path of %.0f bytes a second has become fast, and is still held back", bytesPerS)
		}
	}
}
