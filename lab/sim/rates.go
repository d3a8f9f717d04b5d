package sim

import (
	"math/rand/v2"

	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
)

// These describe the real governor on packets. It counts headers and retransmissions, which the scheduler takes for weights.
const (
	governorBias   = 0.045
	governorSpread = 0.05
)

// RateError says how wrong nodes are about their uplinks, as a share of the rate that weights really get.
// A policy that works only when that rate is known exactly does not work on packets.
type RateError struct {
	// Bias is the error that all nodes share. Above zero, they overstate their uplinks.
	Bias float64
	// Spread is the most that a node's own error adds to the bias or takes from it. That error is drawn evenly, once for each node.
	Spread float64
}

// draw returns how many times the truth one node's rates are.
func (e RateError) draw(rng *rand.Rand) float64 { return 1 + e.Bias + e.Spread*(2*rng.Float64()-1) }

// Rates implements schedule.Facts.
func (f facts) Rates() schedule.LinkRates {
	n := f.node
	return schedule.LinkRates{
		UpAllowedBytesPerS:    n.upRateFactor * n.up.governor.BytesPerS,
		UpCapacityBytesPerS:   n.upRateFactor * n.up.governor.CapacityBytesPerS,
		DownCapacityBytesPerS: n.down.governor.CapacityBytesPerS,
	}
}
