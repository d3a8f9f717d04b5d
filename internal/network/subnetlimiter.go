package network

import (
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// subnetsPerLimiter is how many subnets at their full rate it takes to reach a SubnetLimiter's total.
// It is twice the number of subnets that an attacker is assumed to have.
const subnetsPerLimiter = 8

// A SubnetLimiter rate-limits work that any peer can ask for. Each subnet has a rate of its own, so that
// one cannot use up the others', and all together have a few times that. It is safe for concurrent use.
type SubnetLimiter struct {
	total *rate.Limiter

	mu       sync.Mutex
	bySubnet *limiters
}

// NewSubnetLimiter returns a limiter that allows each subnet perS events a second, and burst at once.
func NewSubnetLimiter(perS rate.Limit, burst int) *SubnetLimiter {
	return NewSubnetLimiterFor(subnetsPerLimiter, perS, burst)
}

// NewSubnetLimiterFor is like NewSubnetLimiter, but its total allows the given number of subnets their full rate.
func NewSubnetLimiterFor(subnets int, perS rate.Limit, burst int) *SubnetLimiter {
	return &SubnetLimiter{
		total:    rate.NewLimiter(rate.Limit(subnets)*perS, subnets*burst),
		bySubnet: newLimiters(perS, burst),
	}
}

// Allow reports whether a subnet may have one more event now, and counts the event if so.
func (l *SubnetLimiter) Allow(subnet netip.Prefix) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bySubnet.allow(subnet) && l.total.Allow()
}

// Charge counts n events that a subnet has already had, and returns how long it should wait before its next.
func (l *SubnetLimiter) Charge(subnet netip.Prefix, n int) (wait time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	own := l.bySubnet.of(subnet)
	// A rate.Limiter reserves at most one burst at a time, so a large charge is made in parts.
	for n > 0 {
		part := min(n, own.Burst())
		wait = max(own.ReserveN(now, part).DelayFrom(now), l.total.ReserveN(now, part).DelayFrom(now))
		n -= part
	}
	return wait
}
