package network

import (
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// subnetsPerLimiter is how many subnets it takes to use up a SubnetLimiter. It is
// twice the number that an attacker is assumed to have.
const subnetsPerLimiter = 8

// A SubnetLimiter rations work that strangers can ask for. Each subnet has a rate of its own, so that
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

// NewSubnetLimiterFor is like NewSubnetLimiter, for a server that can afford the full rate of so many subnets.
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
	for n > 0 { // a limiter lends only one burst at a time
		part := min(n, own.Burst())
		wait = max(own.ReserveN(now, part).DelayFrom(now), l.total.ReserveN(now, part).DelayFrom(now))
		n -= part
	}
	return wait
}
