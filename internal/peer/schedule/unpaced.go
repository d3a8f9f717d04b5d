package schedule

import (
	"math"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Nothing says how fast a connection may go if no governor paces it, as when it is relayed or stays within one machine. So its batch
// cannot reserve a rate. It holds the whole link instead, for the time that the link needs for its bytes.

const (
	// drainShare is the share of the link's rate at which such batches are taken to leave, so that a backlog of them drains.
	drainShare = 0.97
	// unpacedProbeS is how often an uplink that has no governor is tried at a higher rate, for one second each time.
	unpacedProbeS = 20.0
	// peakNoise is how many times the true rate a measured peak may be, because sending in batches makes the measurement swing.
	peakNoise = 1.05
)

// unpaced is the Transport of a node that has no governor.
type unpaced struct{}

func (unpaced) RateTo(wire.PeerID) float64           { return 0 }
func (unpaced) Order(wire.PeerID, float64)           {}
func (unpaced) Expect(wire.PeerID, float64, float64) {}

// unpacedBacklog estimates how many of the bytes that were released to unpaced connections have yet to cross the link.
type unpacedBacklog struct {
	bytes float64
	at    instant
}

// drain brings the backlog up to date. It may fall below zero, to make up for the time between two looks at it.
func (b *unpacedBacklog) drain(now instant, rate, graceS float64) {
	b.bytes = max(b.bytes-drainShare*rate*now.since(b.at), -rate*(recheckS+graceS))
	b.at = now
}

// peakRate finds the rate of an uplink that has no governor.
type peakRate struct {
	bytesPerS float64
	at        instant
}

func (p *peakRate) note(now instant, bytesPerS float64) {
	if bytesPerS > peakNoise*p.bytesPerS {
		*p = peakRate{bytesPerS, now}
	}
}

// allowed returns the rate to send at. That is above the peak for as long as the peak grows, and then once every unpacedProbeS.
func (p *peakRate) allowed(now instant) float64 {
	if math.Mod(now.since(p.at), unpacedProbeS) < recentS {
		return unmeasuredHeadroom * p.bytesPerS
	}
	return p.bytesPerS / peakNoise
}
