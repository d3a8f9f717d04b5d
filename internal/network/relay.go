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
	// The most circuits that a relay carries at once.
	volunteerCircuits = 16
	trackerCircuits   = 1000

	// circuitIdle is how long a circuit may carry nothing before it is closed.
	circuitIdle = 2 * time.Minute

	// relayBytes is how much one circuit passes on before the next has its turn.
	relayBytes = 16 << 10
)

// A relay carries other peers' circuits, within a cap. Its callers' addresses take
// turns at the cap, so that opening more circuits wins no more of it.
type relay struct {
	most    int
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

func newRelay(most int, bytesPerS int64) *relay {
	limit := rate.Inf
	if bytesPerS > 0 {
		limit = rate.Limit(bytesPerS)
	}
	return &relay{most: most, limiter: rate.NewLimiter(limit, 4*relayBytes), users: make(map[netip.Prefix]*relayUser)}
}

// RelayedBytes returns how much the Host has passed on for others.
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
	if err != nil || callee.open(opening{Protocol: circuitStop}) != nil {
		return
	}
	idle := time.AfterFunc(circuitIdle, caller.abort)
	defer idle.Stop()
	var both sync.WaitGroup
	both.Go(func() { h.relay.copy(h.ctx, user, caller, callee, idle) })
	h.relay.copy(h.ctx, user, callee, caller, idle)
	both.Wait()
}

// enter takes a place for a circuit. One address may have half of them.
func (r *relay) enter(home netip.Prefix) (*relayUser, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	user := r.users[home]
	if user == nil {
		user = &relayUser{turn: make(chan struct{}, 1)}
	}
	if r.circuits >= r.most || user.circuits >= r.most/2 {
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
func (r *relay) copy(ctx context.Context, user *relayUser, dst, src *pipe, idle *time.Timer) {
	defer dst.Close()
	buf := make([]byte, relayBytes)
	for {
		n, readErr := src.Read(buf)
		user.turn <- struct{}{}
		err := r.limiter.WaitN(ctx, n)
		<-user.turn
		if err != nil || dst.SetWriteDeadline(time.Now().Add(circuitIdle)) != nil {
			return
		}
		n, err = dst.Write(buf[:n])
		r.relayed.Add(int64(n))
		if err != nil || readErr != nil {
			return
		}
		idle.Reset(circuitIdle)
	}
}
