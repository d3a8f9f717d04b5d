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

// A relay carries a tracker's circuits, within a cap. Its callers' addresses take
// turns at the cap, so that opening more circuits wins no more of it.
type relay struct {
	limiter *rate.Limiter
	relayed atomic.Int64

	mu       sync.Mutex
	circuits int
	users    map[netip.Prefix]*relayUser
}

// A relayUser is all the circuits that were opened from one address.
type relayUser struct {
	circuits int
	turn     chan struct{} // full while one of them waits at the cap
}

func newRelay(bytesPerS int64) *relay {
	return &relay{limiter: rate.NewLimiter(rate.Limit(bytesPerS), 4*relayBytes), users: make(map[netip.Prefix]*relayUser)}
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
	home := homeOf(caller.from().Addr())
	user, ok := h.relay.enter(home)
	if !ok {
		return
	}
	defer h.relay.leave(home)

	ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
	callee, err := h.dialReverse(ctx, target)
	cancel()
	stop := opening{Protocol: circuitStop, Caller: SubnetOf(caller.from().Addr()).Addr().As16()}
	if err != nil || callee.open(stop) != nil {
		return
	}
	deadline := time.Now().Add(circuitLife)
	_, _ = caller.SetDeadline(deadline), callee.SetDeadline(deadline) // if either is broken, copy finds out
	var both sync.WaitGroup
	both.Go(func() { h.relay.copy(h.ctx, user, caller, callee) })
	h.relay.copy(h.ctx, user, callee, caller)
	both.Wait()
}

// enter takes a place for a circuit. One address may have a quarter of them.
func (r *relay) enter(home netip.Prefix) (*relayUser, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	user := r.users[home]
	if user == nil {
		user = &relayUser{turn: make(chan struct{}, 1)}
	}
	if r.circuits >= maxCircuits || user.circuits >= maxCircuits/4 {
		return nil, false
	}
	r.users[home] = user
	r.circuits++
	user.circuits++
	return user, true
}

func (r *relay) leave(home netip.Prefix) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.circuits--
	if r.users[home].circuits--; r.users[home].circuits == 0 {
		delete(r.users, home)
	}
}

// copy passes on one direction of a circuit. When that ends, so does the other.
func (r *relay) copy(ctx context.Context, user *relayUser, dst, src *pipe) {
	defer dst.Close()
	buf := make([]byte, relayBytes)
	for {
		n, readErr := src.Read(buf)
		user.turn <- struct{}{}
		err := r.limiter.WaitN(ctx, n)
		<-user.turn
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
