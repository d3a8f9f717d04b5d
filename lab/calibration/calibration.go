// Package calibration says how the product's transport on real links differs from
// an even, lossless sharing of their rates. Its few numbers come from runs at
// packet level, and journal/calibrated-links.md tells how to measure them again.
//
// It is pure, so that the emulation and the simulation can both use it.
package calibration

import (
	"math/rand/v2"
	"time"
)

const (
	// UsableShare is the share of a link's rate that carries frames. The rest goes to QUIC's headers
	// and probes, or is left idle to keep the queue short.
	UsableShare = 0.97

	// AckShare is how many bytes of acknowledgements go back across a link for each byte of data.
	AckShare = 0.005

	// SendBuffer is how much data, in time at the connection's rate, may still be queued when a write returns.
	SendBuffer = 20 * time.Millisecond

	// ColdAfter is the pause after which a connection has to ramp up again.
	ColdAfter = 2 * time.Second

	// LoadSpan is the time over which a link's load is averaged.
	LoadSpan = 100 * time.Millisecond

	// A cold connection starts at firstBytesPerS, and its rate grows e-fold in each rampTime.
	firstBytesPerS = 50e6 / 8
	rampTime       = 300 * time.Millisecond

	// windowBytes is the most that a connection can have in flight.
	windowBytes = 8e6

	// fullQueue is the queueing delay at a saturated link, unless its buffer is too shallow for that.
	fullQueue = 12 * time.Millisecond

	// A lost packet arrives recoveryTrips round trips late.
	recoveryTrips = 1.25
	packetBytes   = 1400
)

// TopBytesPerS is the most that a connection can carry: its ramp, given the
// bytes that it has sent since it was cold, and its cap.
func TopBytesPerS(warmBytes float64, roundTrip time.Duration) float64 {
	return min(firstBytesPerS+warmBytes/rampTime.Seconds(), windowBytes/roundTrip.Seconds())
}

// QueueDelay is the wait in one direction of a link, of whose usable rate the share load is in use.
func QueueDelay(load float64, buffer time.Duration) time.Duration {
	load = min(load, 1)
	return time.Duration(load * load * float64(min(fullQueue, buffer/2)))
}

// PathLoss is the share of packets that one or the other of two links loses.
func PathLoss(a, b float64) float64 { return 1 - (1-a)*(1-b) }

// SentPerDelivered is how many bytes a connection sends for each that arrives.
func SentPerDelivered(loss float64) float64 { return 1 / max(1-loss, 1e-6) }

// RecoveryDelay draws how much later a frame is whole because a packet of it was
// lost. A loss early in a long frame is made good while the rest is sent.
func RecoveryDelay(rng *rand.Rand, loss, bytes, bytesPerS float64, roundTrip time.Duration) time.Duration {
	if loss == 0 {
		return 0
	}
	afterLastLoss := packetBytes * float64(int64(rng.ExpFloat64()/loss))
	if afterLastLoss >= bytes {
		return 0
	}
	return time.Duration(max(0, recoveryTrips*roundTrip.Seconds()-afterLastLoss/bytesPerS) * float64(time.Second))
}
