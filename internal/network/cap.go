package network

import (
	"context"
	"net/netip"
	"sync"

	"golang.org/x/time/rate"
)

// A Cap is a limit on bytes a second at which subnets take turns. A rate.Limiter by
// itself serves its callers in order, so whoever has most connections gets most of it,
// and everybody else waits behind them. A Cap is safe for concurrent use.
type Cap struct {
	limiter *rate.Limiter

	mu     sync.Mutex
	queues map[netip.Prefix]*capQueue
}

// A capQueue holds one subnet's callers, of which one at a time waits at the limiter.
type capQueue struct {
	callers int
	turn    chan struct{} // full while one of them does
}

// NewCap shares a limiter among subnets. A nil limiter is no limit.
func NewCap(limiter *rate.Limiter) *Cap {
	return &Cap{limiter: limiter, queues: make(map[netip.Prefix]*capQueue)}
}

// Wait returns when n more bytes may go to a subnet, or ctx ends. It takes them
// turnBytes at a time, so that a large write wins no more than a small one.
func (c *Cap) Wait(ctx context.Context, subnet netip.Prefix, n, turnBytes int) error {
	if c.limiter == nil || c.limiter.Limit() == rate.Inf {
		return nil
	}
	q := c.join(subnet)
	defer c.leave(subnet)
	select {
	case q.turn <- struct{}{}:
		defer func() { <-q.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	for n > 0 {
		step := max(1, min(n, turnBytes, c.limiter.Burst()))
		if err := c.limiter.WaitN(ctx, step); err != nil {
			return err
		}
		n -= step
	}
	return nil
}

func (c *Cap) join(subnet netip.Prefix) *capQueue {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.queues[subnet] == nil {
		c.queues[subnet] = &capQueue{turn: make(chan struct{}, 1)}
	}
	c.queues[subnet].callers++
	return c.queues[subnet]
}

func (c *Cap) leave(subnet netip.Prefix) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.queues[subnet].callers--
	if c.queues[subnet].callers == 0 {
		delete(c.queues, subnet)
	}
}
