package network

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
)

func TestMoreConnectionsAndLargerWritesWinNoMoreOfACap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerS, seconds, turnBytes = 1_000_000, 10, 1000
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		c := NewCap(rate.NewLimiter(bytesPerS, 20*turnBytes))
		var writers sync.WaitGroup
		write := func(subnet, n int, sent *atomic.Int64) {
			writers.Go(func() {
				for c.Wait(ctx, SubnetOf(inSubnet(subnet, 1)), n, turnBytes) == nil {
					sent.Add(int64(n))
				}
			})
		}
		var greedy, modest atomic.Int64
		for range 50 {
			write(1, 8*turnBytes, &greedy)
		}
		write(2, turnBytes, &modest)
		writers.Wait()

		if share := float64(modest.Load()) / (bytesPerS * seconds); share < 0.48 || share > 0.52 {
			t.Errorf("one of two subnets got %.0f%% of the cap", 100*share)
		}
		if len(c.queues) > 0 {
			t.Errorf("%d queues are left over", len(c.queues))
		}
	})
}
