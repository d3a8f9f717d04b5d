package network

import (
	"context"
	"net/netip"
	"time"

	"golang.org/x/time/rate"
)

const (
	// priorityShare is the most of a limit that a PriorityCap takes ahead of other callers, so that it cannot starve them.
	priorityShare = 0.5
	// priorityBurstBytes is how much an idle PriorityCap passes at once, however low the limit is.
	priorityBurstBytes = 48_000
)

// A PriorityCap is like a Cap, for small answers that are awaited impatiently. They go ahead of the limiter's other callers, who
// then wait longer by as much. Beyond their share, they use only what the others leave idle. It is safe for concurrent use.
type PriorityCap struct {
	whole, share *Cap
}

// NewPriorityCap gives priority at a limiter. A nil limiter is no limit.
func NewPriorityCap(limiter *rate.Limiter) *PriorityCap {
	return &PriorityCap{whole: NewCap(limiter), share: NewCap(rate.NewLimiter(0, priorityBurstBytes))}
}

// Wait is like Cap.Wait.
func (c *PriorityCap) Wait(ctx context.Context, subnet netip.Prefix, n, turnBytes int) error {
	if !c.whole.Limits() {
		return nil
	}
	whole := c.whole.limiter
	c.share.limiter.SetLimit(priorityShare * whole.Limit())
	if shareIsSpent := c.share.limiter.Tokens() < float64(n); shareIsSpent && whole.Tokens() >= 0 {
		return c.whole.Wait(ctx, subnet, n, turnBytes)
	}
	if err := c.share.Wait(ctx, subnet, n, turnBytes); err != nil {
		return err
	}
	for n > 0 {
		step := max(1, min(n, whole.Burst()))
		whole.ReserveN(time.Now(), step)
		n -= step
	}
	return nil
}
