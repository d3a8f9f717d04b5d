package transport

import (
	"context"
	"net/netip"
	"sync"

	"github.com/apernet/quic-go"
)

// ReceiveWindows sizes QUIC's flow-control windows. An attacker can withhold one byte of a stream and fill the window
// behind the gap, so a window is memory that anybody can use up, and should be no larger than needed.
type ReceiveWindows struct {
	// InitialBytes is the window of a new connection.
	InitialBytes uint64
	// GrowthBytes is how much the windows of one subnet's connections may grow, all together.
	GrowthBytes uint64
	// SubnetOf returns the subnet of a peer's address. It may be nil if GrowthBytes is zero.
	SubnetOf func(netip.Addr) netip.Prefix
}

// configure sets the flow control of the connections that use config.
func (w ReceiveWindows) configure(config *quic.Config) {
	config.InitialStreamReceiveWindow = w.InitialBytes
	config.InitialConnectionReceiveWindow = w.InitialBytes
	config.MaxStreamReceiveWindow = w.InitialBytes + w.GrowthBytes
	config.MaxConnectionReceiveWindow = w.InitialBytes + w.GrowthBytes
	if w.GrowthBytes == 0 {
		return
	}
	quota := &growthQuota{maxBytes: w.GrowthBytes, grown: make(map[netip.Prefix]uint64)}
	config.AllowConnectionWindowIncrease = func(conn *quic.Conn, bytes uint64) bool {
		subnet := w.SubnetOf(addrPortOf(conn.RemoteAddr()).Addr())
		return quota.take(conn.Context(), subnet, bytes)
	}
}

// A growthQuota counts how much each subnet's receive windows have grown. It is safe for concurrent use.
type growthQuota struct {
	maxBytes uint64

	mu    sync.Mutex
	grown map[netip.Prefix]uint64
}

// take grants a subnet more bytes of receive window until ctx ends. It reports false if that would exceed the quota.
func (q *growthQuota) take(ctx context.Context, subnet netip.Prefix, bytes uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.grown[subnet]+bytes > q.maxBytes {
		return false
	}
	q.grown[subnet] += bytes
	context.AfterFunc(ctx, func() { q.release(subnet, bytes) })
	return true
}

func (q *growthQuota) release(subnet netip.Prefix, bytes uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.grown[subnet] -= bytes
	if q.grown[subnet] == 0 {
		delete(q.grown, subnet)
	}
}
