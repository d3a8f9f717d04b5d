package network

import (
	"context"
	"maps"
	"net/netip"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// holeLife is how long NATs are expected to go on passing packets after a punched or reverse connection has ended.
	holeLife = 30 * time.Second
	maxHoles = 256
)

// holes remembers the addresses of the peers whose punched or reverse connections have just ended. Those can be dialled again with
// nobody to introduce them. It is safe for concurrent use.
type holes struct {
	mu     sync.Mutex
	byPeer map[wire.PeerID]hole
}

type hole struct {
	addr  netip.AddrPort
	until time.Time
}

func (h *holes) add(id wire.PeerID, addr netip.AddrPort) {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	maps.DeleteFunc(h.byPeer, func(_ wire.PeerID, old hole) bool { return now.After(old.until) })
	if len(h.byPeer) < maxHoles {
		h.byPeer[id] = hole{addr, now.Add(holeLife)}
	}
}

func (h *holes) to(id wire.PeerID) (_ netip.AddrPort, open bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.byPeer[id].addr, time.Now().Before(h.byPeer[id].until)
}

// dialHole dials a peer at the address of its last connection through NAT.
func (cn *connector) dialHole(ctx context.Context, to wire.PeerID, addr netip.AddrPort) (*transport.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, cn.withGrace(punchTimeout))
	defer cancel()
	if err := cn.host.edge.Connect(ctx, Attempt{Remote: to, Path: Punched, RoundTrips: 1}); err != nil {
		return nil, err
	}
	return cn.host.sockets.DialQUIC(ctx, to, addr)
}
