package network

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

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
	limiter *rate.Limiter
	relayed atomic.Int64

	mu       sync.Mutex
	circuits *places
	turns    map[netip.Prefix]turn
}

// A turn is shared by the circuits from one subnet, and is full while one of them waits at the cap.
type turn chan struct{}

func newRelay(bytesPerS int64) *relay {
	return &relay{
		limiter:  rate.NewLimiter(rate.Limit(bytesPerS), 4*relayBytes),
		circuits: newPlaces(maxCircuits, usualShare),
		turns:    make(map[netip.Prefix]turn),
	}
}

// RelayedBytes returns how much a tracker has passed on in circuits.
func (h *Host) RelayedBytes() int64 {
	if h.relay == nil {
		return 0
	}
	return h.relay.relayed.Load()
}

// serveHop is the relay's part in a circuit.
func (h *Host) serveHop(caller *pipe, target wire.PeerID) {
	defer caller.Close()
	from := caller.from().Addr()
	turn, ok := h.relay.enter(from)
	if !ok {
		return
	}
	defer h.relay.leave(from)

	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	callee, err := h.dialReverse(ctx, target)
	cancel()
	stop := opening{Protocol: circuitStop, Caller: SubnetOf(from).Addr().As16()}
	if err != nil || callee.open(stop) != nil {
		return
	}
	deadline := time.Now().Add(circuitLife)
	_, _ = caller.SetDeadline(deadline), callee.SetDeadline(deadline) // if either is broken, copy finds out
	var both sync.WaitGroup
	both.Go(func() { h.relay.copy(h.ctx, turn, caller, callee) })
	h.relay.copy(h.ctx, turn, callee, caller)
	both.Wait()
}

// enter takes a place for a circuit, if the caller's subnet may have one more.
func (r *relay) enter(from netip.Addr) (turn, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.circuits.hasRoomFor(from) {
		return nil, false
	}
	r.circuits.add(from, +1)
	subnet := SubnetOf(from)
	if r.turns[subnet] == nil {
		r.turns[subnet] = make(turn, 1)
	}
	return r.turns[subnet], true
}

func (r *relay) leave(from netip.Addr) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.circuits.add(from, -1)
	if subnet := SubnetOf(from); r.circuits.bySubnet[subnet] == 0 {
		delete(r.turns, subnet)
	}
}

// copy passes on one direction of a circuit. When that ends, so does the other.
func (r *relay) copy(ctx context.Context, turn turn, dst, src *pipe) {
	defer dst.Close()
	buf := make([]byte, relayBytes)
	for {
		n, readErr := src.Read(buf)
		turn <- struct{}{}
		err := r.limiter.WaitN(ctx, n)
		<-turn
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
