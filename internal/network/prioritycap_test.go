package network

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestProofsGoAheadOfWeightsWithinTheCapAndStarveNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerS, pieceBytes, proofBytes = 125_000, 6250, 3000
		limiter := rate.NewLimiter(bytesPerS, pieceBytes)
		weights, proofs := NewCap(limiter), NewPriorityCap(limiter)
		subnet := func(i int) netip.Prefix { return SubnetOf(netip.AddrFrom4([4]byte{198, 18, byte(i), 1})) }
		ctx, cancel := context.WithCancel(t.Context())
		var callers sync.WaitGroup
		var ofWeights, ofProofs atomic.Int64
		for i := range 40 {
			callers.Go(func() {
				for weights.Wait(ctx, subnet(i), pieceBytes, pieceBytes) == nil {
					ofWeights.Add(pieceBytes)
				}
			})
			callers.Go(func() { // Four networks ask for proofs without end, each on ten connections.
				for proofs.Wait(ctx, subnet(i%4), proofBytes, proofBytes) == nil {
					ofProofs.Add(proofBytes)
				}
			})
		}
		began := time.Now()
		for range 200 {
			asked := time.Now()
			if err := proofs.Wait(ctx, subnet(99), proofBytes, proofBytes); err != nil || time.Since(asked) > time.Second/3 {
				t.Errorf("a proof waited for %v: %v", time.Since(asked), err)
			}
			ofProofs.Add(proofBytes)
		}
		cancel()
		callers.Wait()
		allowed := int64(time.Since(began).Seconds() * bytesPerS)
		// Proofs do not delay the pieces that have their turn at the limiter already, of which each network has one.
		const queuedBytes = 40*pieceBytes + priorityBurstBytes
		if ofWeights.Load()+ofProofs.Load() > allowed+queuedBytes || ofWeights.Load() < allowed/2-bytesPerS {
			t.Errorf("of %d bytes, weights had %d and proofs %d", allowed, ofWeights.Load(), ofProofs.Load())
		}
	})
}
