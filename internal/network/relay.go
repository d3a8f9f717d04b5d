package network

import (
	"context"
	"io"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	maxCircuits = 1000

	// circuitLife is how long a tracker relays one connection. Peers that still need it then dial again.
	circuitLife = 2 * time.Minute

	// relayBytes is how much one relayed connection forwards before the next gets its share of the bandwidth.
	relayBytes = 16 << 10
)

// A relay forwards connections between peers that cannot reach each other, within a bandwidth limit. The limit is
// shared equally among subnets, so that opening more connections wins no more of it.
type relay struct {
	// ownersCap is the owner's limit on all uploads, which may change at any time. While there is none, defaultCap applies.
	ownersCap, defaultCap *Cap

	relayed atomic.Int64
	spare   *spareRoom

	mu       sync.Mutex
	circuits *subnetQuota
}

func newRelay(ownersCap *Cap) *relay {
	return &relay{
		ownersCap:  ownersCap,
		spare:      newSpareRoom(),
		defaultCap: NewCap(rate.NewLimiter(trackerRelayBytesPerS, 4*relayBytes)),
		circuits:   newSubnetQuota(maxCircuits, usualShare),
	}
}

// cap returns the limit that is in force.
func (r *relay) cap() *Cap {
	if r.ownersCap.Limits() {
		return r.ownersCap
	}
	return r.defaultCap
}

// RelayedBytes returns how many bytes this tracker has relayed between peers.
func (h *Host) RelayedBytes() int64 {
	if h.relay == nil {
		return 0
	}
	return h.relay.relayed.Load()
}

// serveHop connects to the target peer, and then relays bytes between it and the caller until either hangs up.
func (h *Host) serveHop(caller *transport.Stream, target wire.PeerID) {
	defer caller.Close()
	from := caller.From().Addr()
	if !h.relay.enter(from) {
		return
	}
	defer h.relay.leave(from)

	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	callee, err := h.connector.dialReverse(ctx, target)
	cancel()
	if err != nil {
		return
	}
	callee, err = h.begin(callee, opening{Protocol: circuitStop, Caller: SubnetOf(from).Addr().As16()})
	if err != nil {
		return
	}
	deadline := time.Now().Add(circuitLife)
	// If either stream is broken, setting its deadline fails, and so does the copy that follows.
	_ = caller.SetDeadline(deadline)
	_ = callee.SetDeadline(deadline)
	var both sync.WaitGroup
	both.Go(func() { h.relay.copy(h.ctx, SubnetOf(from), caller, callee) })
	h.relay.copy(h.ctx, SubnetOf(from), callee, caller)
	both.Wait()
}

// enter counts one more relayed connection and reports true, unless the caller's subnet has used up its quota.
func (r *relay) enter(from netip.Addr) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.circuits.accepts(from) {
		return false
	}
	r.circuits.add(from, +1)
	return true
}

func (r *relay) leave(from netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.circuits.add(from, -1)
}

// copy forwards one direction of a relayed connection. When that ends it closes dst, which ends the other direction too.
func (r *relay) copy(ctx context.Context, caller netip.Prefix, dst io.WriteCloser, src io.Reader) {
	defer dst.Close()
	buf := make([]byte, relayBytes)
	for {
		n, readErr := src.Read(buf)
		err := r.cap().Wait(ctx, caller, n, relayBytes)
		if err != nil {
			return
		}
		n, err = dst.Write(buf[:n])
		r.relayed.Add(int64(n))
		if err != nil || readErr != nil {
			return
		}
	}
}
