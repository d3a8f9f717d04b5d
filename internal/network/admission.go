package network

import (
	"net/netip"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// Identities cost nothing to make, so strangers are rationed by address.
const (
	// maxPerAddress lets a hundred peers share an address, each with two
	// connections to a tracker and some passing ones.
	maxPerAddress = 256

	// A subnet gets what addressesPerSubnet addresses would.
	addressesPerSubnet = 4
	maxPerSubnet       = addressesPerSubnet * maxPerAddress

	// handshakesPerS from one address take a twentieth of a core.
	handshakesPerS = 50

	// maxDescriptors bounds the TCP connections, each of which has a descriptor, TLS
	// buffers and a goroutine. Further peers come in over UDP.
	maxDescriptors = 6000

	// A Host with over manyConns turns newcomers away while more than mostRunnable
	// goroutines wait for a core. Otherwise their handshakes would delay the heartbeats
	// of those who are in, who would redial too. Counting handshakes in progress
	// instead would let a few addresses that stall theirs shut everybody out.
	manyConns    = 2000
	mostRunnable = 200
	// Most of what a newcomer costs comes after it is let in, so over crowdConns their rate is limited too.
	crowdConns        = 10_000
	newcomersPerCoreS = 250
)

// admission implements [transport.Admission].
type admission struct {
	paused atomic.Bool // see Host.SetPaused

	mostPerAddress, mostPerSubnet int
	runnable                      func() uint64

	mu               sync.Mutex
	places           *places
	descriptors      int
	shed             int // newcomers turned away for want of a core
	byHome           tally
	homeHandshakes   *limiters
	subnetHandshakes *limiters
	newcomers        *rate.Limiter
}

// newAdmission leaves room beyond maxConns for connections that are opening or
// closing, and for those that a full Host still accepts. The share is as in places.
func newAdmission(maxConns, crowding int, share float64) *admission {
	perS, burst := crowding*handshakesPerS, crowding*2*maxPerAddress
	newcomersPerS := newcomersPerCoreS * runtime.GOMAXPROCS(0)
	return &admission{
		newcomers:        rate.NewLimiter(rate.Limit(newcomersPerS), newcomersPerS/8),
		mostPerAddress:   crowding * maxPerAddress,
		mostPerSubnet:    crowding * maxPerSubnet,
		runnable:         runnableGoroutines,
		places:           newPlaces(2*maxConns+16, share),
		byHome:           make(tally),
		homeHandshakes:   newLimiters(rate.Limit(perS), burst),
		subnetHandshakes: newLimiters(rate.Limit(addressesPerSubnet*perS), addressesPerSubnet*burst),
	}
}

func (a *admission) Paused() bool { return a.paused.Load() }

// Admit takes a place for a connection from ip. Calling leave gives it back.
func (a *admission) Admit(ip netip.Addr, needsDescriptor bool) (leave func(), ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	home, subnet := homeOf(ip), SubnetOf(ip)
	switch {
	case a.paused.Load(), !a.places.hasRoomFor(ip), needsDescriptor && a.descriptors >= maxDescriptors:
		return nil, false
	case isLocalhost(ip): // whoever runs a swarm on one machine is not attacking it
	case a.byHome[home] >= a.mostPerAddress, a.places.bySubnet[subnet] >= a.mostPerSubnet:
		return nil, false
	case !a.homeHandshakes.allow(home), !a.subnetHandshakes.allow(subnet):
		return nil, false
	}
	if a.isSwamped() {
		a.shed++
		return nil, false
	}
	a.count(ip, needsDescriptor, +1)
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.count(ip, needsDescriptor, -1)
	}), true
}

// isSwamped reports whether a newcomer is to be turned away for want of CPU. If not, it counts against the pace.
func (a *admission) isSwamped() bool {
	taken := a.places.taken
	return (taken > manyConns && a.runnable() > mostRunnable) || (taken > crowdConns && !a.newcomers.Allow())
}

// TakeShed returns how many newcomers the Host has turned away for want of CPU since the last call.
func (h *Host) TakeShed() (shed int) {
	a := h.admission
	a.mu.Lock()
	defer a.mu.Unlock()
	shed, a.shed = a.shed, 0
	return shed
}

func runnableGoroutines() uint64 {
	sample := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(sample)
	return sample[0].Value.Uint64()
}

func (a *admission) count(ip netip.Addr, descriptor bool, change int) {
	a.places.add(ip, change)
	a.byHome.add(homeOf(ip), change)
	if descriptor {
		a.descriptors += change
	}
}

// Crowded reports whether places are short enough that a QUIC dialler should prove
// its address first, lest forged packets use up somebody else's.
func (a *admission) Crowded(ip netip.Addr) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	mostForSubnet := min(a.mostPerAddress, a.places.limit())
	return a.places.taken >= a.places.most/2 || a.places.bySubnet[SubnetOf(ip)] >= mostForSubnet/2
}
