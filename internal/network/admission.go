package network

import (
	"net/netip"
	"runtime/metrics"
	"sync"

	"golang.org/x/time/rate"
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
	runnable                            func() uint64

	mu          sync.Mutex
	total       int
	descriptors int
	byHome      tally
	bySubnet    tally
	handshakes  *limiters
}

// newAdmission leaves room beyond maxConns for connections that are opening or
// closing, and for those that a full Host still accepts.
func newAdmission(maxConns, crowding int) *admission {
	return &admission{
		most:           2*maxConns + 16,
		mostPerAddress: min(crowding*maxPerAddress, maxConns*2/3+2),
		mostPerSubnet:  crowding * maxPerSubnet,
		runnable:       runnableGoroutines,
		byHome:         make(tally),
		bySubnet:       make(tally),
		handshakes:     newLimiters(rate.Limit(crowding*handshakesPerS), crowding*2*maxPerAddress),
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
	case a.byHome[homeOf(ip)] >= a.mostPerAddress, a.bySubnet[SubnetOf(ip)] >= a.mostPerSubnet:
		return nil, false
	case !a.handshakes.allow(homeOf(ip)):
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
	a.byHome.add(homeOf(ip), change)
	a.bySubnet.add(SubnetOf(ip), change)
}

// crowded reports whether places are short enough that a QUIC dialler should prove
// its address first, lest forged packets use up somebody else's.
func (a *admission) crowded(ip netip.Addr) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.total >= a.most/2 || a.byHome[homeOf(ip)] >= a.mostPerAddress/2
}
