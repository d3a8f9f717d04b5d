package exchange

import (
	"context"

	"golang.org/x/time/rate"
)

// throttle waits until a cap allows n more bytes, or ctx ends.
func throttle(ctx context.Context, limit *rate.Limiter, n int) {
	for limit != nil && limit.Limit() != rate.Inf && n > 0 {
		step := min(n, max(limit.Burst(), 1))
		if limit.WaitN(ctx, step) != nil {
			return
		}
		n -= step
	}
}

// capOf returns a cap in bytes a second, or zero for none.
func capOf(limit *rate.Limiter) float64 {
	if limit == nil || limit.Limit() == rate.Inf {
		return 0
	}
	return float64(limit.Limit())
}
