package network

import (
	"net/netip"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/x/rate"
)

// Identities cost nothing to make, so strangers are rationed by address.
const (
	// maxPerAddress lets a hundred peers share an address, each with two
	// connections to a tracker and some passing ones.
	maxPerAddress = 256
	maxPerSubnet  = 4 * maxPerAddress

	// handshakesPerS from one address take a twentieth of a core.
	handshakesPerS = 50

	// maxDescriptors leaves room under a limit of 20,000 for files and for our own
	// dials. Further peers come in over QUIC, which needs no descriptor.
	maxDescriptors = 12_000

	// Beyond maxHandshakes in progress newcomers are turned away. Otherwise they would
	// delay the heartbeats of those who are in, who would redial too. So that stalled
	// ones shut nobody out, each counts for only so long, and each subnet for only so many.
	maxHandshakes    = 512
	handshakeCounts  = time.Second
	subnetHandshakes = 4
)

// admission decides, before any handshake, whether to let a connection in.
type admission struct {
	most, mostPerAddress, mostPerSubnet int
	subnetHandshakes                    int
	ration                              rate.SubnetLimiter // of handshakes

	mu          sync.Mutex
	total       int
	descriptors int
	byPrefix    map[netip.Prefix]int // addresses and subnets
	handshakes  int                  // in progress, and counted
	shaking     map[netip.Prefix]int // all those in progress, by subnet
}

// A place is held by one connection. Its functions may be called more than once.
type place struct {
	secured func() // the handshake is over
	leave   func()
}

// newAdmission leaves room beyond maxConns for connections that are opening or
// closing, and for those that a full Host still accepts.
func newAdmission(maxConns, crowding int) *admission {
	limit := rate.Limit{RPS: float64(crowding * handshakesPerS), Burst: crowding * 2 * maxPerAddress}
	return &admission{
		most:             2*maxConns + 16,
		mostPerAddress:   min(crowding*maxPerAddress, maxConns*2/3+2),
		mostPerSubnet:    crowding * maxPerSubnet,
		subnetHandshakes: crowding * subnetHandshakes,
		shaking:          make(map[netip.Prefix]int),
		byPrefix:         make(map[netip.Prefix]int),
		ration: rate.SubnetLimiter{
			IPv4SubnetLimits: []rate.SubnetLimit{{PrefixLength: 32, Limit: limit}},
			IPv6SubnetLimits: []rate.SubnetLimit{{PrefixLength: 64, Limit: limit}},
			GracePeriod:      time.Minute,
		},
	}
}

// admit takes a place for a connection from ip.
func (a *admission) admit(ip netip.Addr, needsDescriptor bool) (_ place, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.total >= a.most, a.handshakes >= maxHandshakes, needsDescriptor && a.descriptors >= maxDescriptors:
		return place{}, false
	case isLocalhost(ip): // whoever runs a swarm on one machine is not attacking it
	case a.byPrefix[homeOf(ip)] >= a.mostPerAddress, a.byPrefix[subnetOf(ip)] >= a.mostPerSubnet:
		return place{}, false
	case !a.ration.Allow(ip, time.Now()):
		return place{}, false
	}
	a.count(ip, needsDescriptor, +1)
	a.countHandshake(subnetOf(ip), +1)
	secured := sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.countHandshake(subnetOf(ip), -1)
	})
	time.AfterFunc(handshakeCounts, secured)
	return place{secured, sync.OnceFunc(func() {
		secured()
		a.mu.Lock()
		defer a.mu.Unlock()
		a.count(ip, needsDescriptor, -1)
	})}, true
}

func (a *admission) countHandshake(subnet netip.Prefix, change int) {
	was := a.shaking[subnet]
	a.handshakes += min(was+change, a.subnetHandshakes) - min(was, a.subnetHandshakes)
	if a.shaking[subnet] += change; a.shaking[subnet] == 0 {
		delete(a.shaking, subnet)
	}
}

func (a *admission) count(ip netip.Addr, descriptor bool, change int) {
	a.total += change
	if descriptor {
		a.descriptors += change
	}
	for _, prefix := range [...]netip.Prefix{homeOf(ip), subnetOf(ip)} {
		if a.byPrefix[prefix] += change; a.byPrefix[prefix] == 0 {
			delete(a.byPrefix, prefix)
		}
	}
}

// crowded reports whether places are short enough that a QUIC dialler should prove
// its address first, lest forged packets use up somebody else's.
func (a *admission) crowded(ip netip.Addr) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.total >= a.most/2 || a.handshakes >= maxHandshakes/2 || a.byPrefix[homeOf(ip)] >= a.mostPerAddress/2
}
