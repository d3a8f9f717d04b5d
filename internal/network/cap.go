package network

import (
	"context"
	"net/netip"
	"sync"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// A Cap is a bandwidth limit that is shared fairly among subnets, in round-robin order. A plain rate.Limiter would give
// most of the bandwidth to whoever has most connections. A Cap is safe for concurrent use.
type Cap struct {
	limiter *rate.Limiter

	mu     sync.Mutex
	queues map[netip.Prefix]*capQueue
}

// A capQueue holds one subnet's callers, of which one at a time waits at the limiter.
type capQueue struct {
	callers int
	// turn holds a value while one of the subnet's callers is waiting at the limiter.
	turn chan struct{}
}

// NewCap shares a limiter among subnets. A nil limiter is no limit.
func NewCap(limiter *rate.Limiter) *Cap {
	return &Cap{limiter: limiter, queues: make(map[netip.Prefix]*capQueue)}
}

// Limits reports whether there is a limit now. A nil Cap has none.
func (c *Cap) Limits() bool { return c != nil && c.limiter != nil && c.limiter.Limit() != rate.Inf }

// MinPieceBytes keeps the pieces of a write too long to pass for control messages, and to waste much on headers.
const MinPieceBytes = governor.ControlBytes + 1

// Piece returns how many of n bytes to wait for and send next. If each subnet waited for all of a large write, the waits would
// end together, and many seconds' worth of the limit would leave at once.
func (c *Cap) Piece(n int) int {
	if !c.Limits() {
		return n
	}
	pieces := n / max(c.limiter.Burst(), MinPieceBytes)
	return n / max(pieces, 1)
}

// Wait blocks until n more bytes may be sent to a subnet, or ctx ends. It reserves turnBytes at a
// time, so that a large write gets no more bandwidth than a small one.
func (c *Cap) Wait(ctx context.Context, subnet netip.Prefix, n, turnBytes int) error {
	if !c.Limits() {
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
