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

	// circuitLife ends a circuit that may no longer be needed. If it is, it is dialled again.
	circuitLife = 2 * time.Minute

	// relayBytes is how much one circuit passes on before the next has its turn.
	relayBytes = 16 << 10
)

// A relay carries a tracker's circuits, within a cap. Its callers' subnets take
// turns at the cap, so that opening more circuits wins no more of it.
type relay struct {
	cap     *Cap
	relayed atomic.Int64

	mu       sync.Mutex
	circuits *subnetQuota
}

func newRelay(limit *Cap) *relay {
	if limit == nil {
		limit = NewCap(rate.NewLimiter(trackerRelayBytesPerS, 4*relayBytes))
	}
	return &relay{cap: limit, circuits: newSubnetQuota(maxCircuits, usualShare)}
}

// RelayedBytes returns how much a tracker has passed on in circuits.
func (h *Host) RelayedBytes() int64 {
	if h.relay == nil {
		return 0
	}
	return h.relay.relayed.Load()
}

// serveHop is the relay's part in a circuit.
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
	_, _ = caller.SetDeadline(deadline), callee.SetDeadline(deadline) // if either is broken, copy finds out
	var both sync.WaitGroup
	both.Go(func() { h.relay.copy(h.ctx, SubnetOf(from), caller, callee) })
	h.relay.copy(h.ctx, SubnetOf(from), callee, caller)
	both.Wait()
}

// enter takes a place for a circuit, if the caller's subnet may have one more.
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

// copy passes on one direction of a circuit. When that ends, so does the other.
func (r *relay) copy(ctx context.Context, caller netip.Prefix, dst io.WriteCloser, src io.Reader) {
	defer dst.Close()
	buf := make([]byte, relayBytes)
	for {
		n, readErr := src.Read(buf)
		err := r.cap.Wait(ctx, caller, n, relayBytes)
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
