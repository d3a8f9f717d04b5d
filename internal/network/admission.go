package network

import (
	"net/netip"
	"runtime/metrics"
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

	// A Host with over manyConns turns newcomers away while more than mostRunnable
	// goroutines wait for a core. Otherwise their handshakes would delay the heartbeats
	// of those who are in, who would redial too. Counting handshakes in progress
	// instead would let a few addresses that stall theirs shut everybody out.
	manyConns    = 2000
	mostRunnable = 200
)

// admission decides, before any handshake, whether to let a connection in.
type admission struct {
	most, mostPerAddress, mostPerSubnet int
	handshakes                          rate.SubnetLimiter
	runnable                            func() uint64

	mu          sync.Mutex
	total       int
	descriptors int
	byPrefix    map[netip.Prefix]int // addresses and subnets
}

// newAdmission leaves room beyond maxConns for connections that are opening or
// closing, and for those that a full Host still accepts.
func newAdmission(maxConns, crowding int) *admission {
	limit := rate.Limit{RPS: float64(crowding * handshakesPerS), Burst: crowding * 2 * maxPerAddress}
	return &admission{
		most:           2*maxConns + 16,
		mostPerAddress: min(crowding*maxPerAddress, maxConns*2/3+2),
		mostPerSubnet:  crowding * maxPerSubnet,
		runnable:       runnableGoroutines,
		byPrefix:       make(map[netip.Prefix]int),
		handshakes: rate.SubnetLimiter{
			IPv4SubnetLimits: []rate.SubnetLimit{{PrefixLength: 32, Limit: limit}},
			IPv6SubnetLimits: []rate.SubnetLimit{{PrefixLength: 64, Limit: limit}},
			GracePeriod:      time.Minute,
		},
	}
}

// admit takes a place for a connection from ip. Calling leave gives it back.
func (a *admission) admit(ip netip.Addr, needsDescriptor bool) (leave func(), ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.total >= a.most, needsDescriptor && a.descriptors >= maxDescriptors:
		return nil, false
	case a.total > manyConns && a.runnable() > mostRunnable:
		return nil, false
	case isLocalhost(ip): // whoever runs a swarm on one machine is not attacking it
	case a.byPrefix[homeOf(ip)] >= a.mostPerAddress, a.byPrefix[subnetOf(ip)] >= a.mostPerSubnet:
		return nil, false
	case !a.handshakes.Allow(ip, time.Now()):
		return nil, false
	}
	a.count(ip, needsDescriptor, +1)
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.count(ip, needsDescriptor, -1)
	}), true
}

func runnableGoroutines() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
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
	return a.total >= a.most/2 || a.byPrefix[homeOf(ip)] >= a.mostPerAddress/2
}
