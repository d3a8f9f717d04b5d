package network

import (
	"maps"
	"net/netip"
	"time"

	"golang.org/x/time/rate"
)

// SubnetOf returns the subnet that a peer at ip belongs to. Peer ids are free and IP addresses
// are not, so whatever peers compete for is shared among subnets first.
//
// On the Internet a subnet is a /24 or a /48, the least that is routed on its own.
// On a LAN or VPN all machines share such a block and no outsider can send from it,
// so there each address is a subnet. Loopback is divided like the Internet: all that
// run on 127.0.0.1 share a subnet, and a test gives a node its own with 127.a.b.1.
func SubnetOf(ip netip.Addr) netip.Prefix {
	ip = ip.Unmap()
	if isPrivate(ip) {
		return prefixOf(ip, 32, 128)
	}
	return prefixOf(ip, 24, 48)
}

// subscriberOf returns the addresses that one Internet subscriber has: a single address for IPv4, and a /64 for IPv6.
func subscriberOf(ip netip.Addr) netip.Prefix { return prefixOf(ip, 32, 64) }

func prefixOf(ip netip.Addr, bits4, bits6 int) netip.Prefix {
	if ip.Is4() {
		return netip.PrefixFrom(ip, bits4).Masked()
	}
	return netip.PrefixFrom(ip, bits6).Masked()
}

// isPrivate reports whether ip is never routed on the Internet, loopback aside.
func isPrivate(ip netip.Addr) bool {
	// This prefix is the carrier-grade NAT range of RFC 6598, which VPNs use too.
	shared := netip.PrefixFrom(netip.AddrFrom4([4]byte{100, 64}), 10)
	return ip.IsPrivate() || ip.IsLinkLocalUnicast() || shared.Contains(ip)
}

// A tally keeps a count for each IP prefix. It has no entry for a count of zero.
type tally map[netip.Prefix]int

func (t tally) add(prefix netip.Prefix, change int) {
	t[prefix] += change
	if t[prefix] == 0 {
		delete(t, prefix)
	}
}

// sweepEvery is how often the rate limiters of idle IP prefixes are deleted.
const sweepEvery = time.Minute

// limiters keeps a rate limit for each prefix. Its owner's lock guards it.
type limiters struct {
	limit    rate.Limit
	burst    int
	byPrefix map[netip.Prefix]*rate.Limiter
	swept    time.Time
}

func newLimiters(limit rate.Limit, burst int) *limiters {
	return &limiters{limit: limit, burst: burst, byPrefix: make(map[netip.Prefix]*rate.Limiter)}
}

// allow reports whether prefix may have one more event now, and counts it if so.
func (l *limiters) allow(prefix netip.Prefix) bool { return l.of(prefix).Allow() }

// of returns the limiter of a prefix.
func (l *limiters) of(prefix netip.Prefix) *rate.Limiter {
	if time.Since(l.swept) >= sweepEvery {
		l.swept = time.Now()
		maps.DeleteFunc(l.byPrefix, func(_ netip.Prefix, limiter *rate.Limiter) bool {
			// A limiter with a full bucket is the same as a new one, so it can be deleted.
			return limiter.Tokens() >= float64(l.burst)
		})
	}
	if l.byPrefix[prefix] == nil {
		l.byPrefix[prefix] = rate.NewLimiter(l.limit, l.burst)
	}
	return l.byPrefix[prefix]
}
