package tracker

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Identities are free and addresses are not, so limits are kept by network. A
// network that asks for too much is slowed down, and nobody else is.

// DefaultPeersPerNetwork leaves room for a campus behind one address.
const DefaultPeersPerNetwork = 256

// Work is counted in units of about what it costs to look up one slice: a few
// microseconds, and a kilobyte.
const (
	unitsPerSecond = 20_000 // for each DefaultPeersPerNetwork that a network may have
	burstUnits     = 2 * unitsPerSecond
	bytesPerUnit   = 2048 // sent
	bytesInPerUnit = 64   // received
	slicesPerUnit  = 8    // reported, or counted afresh
)

// What a network may be sent, for each DefaultPeersPerNetwork. The burst lets all its peers fetch a manifest together.
const (
	sentBytesPerS  = 1_000_000
	burstSentBytes = 128 << 20

	// smallWriteBytes is more than the answer to a lookup of a few slices. Such answers do not
	// wait for the operator's cap, where they would queue behind other networks' manifests.
	smallWriteBytes = 4 << 10
)

// allowance is what one network is using of the tracker.
type allowance struct {
	sessions int // guarded by the tracker's lock
	work     *rate.Limiter
	sent     *rate.Limiter
	// uncountedBytes have been sent to the network, and are yet to be added to the tracker's usage.
	uncountedBytes atomic.Int64
}

// admit counts a new session, or returns nil if its network has too many.
func (t *Tracker) admit(network netip.Prefix) *allowance {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.networks[network]
	if a == nil {
		scale := max(t.cfg.PeersPerNetwork/DefaultPeersPerNetwork, 1)
		a = &allowance{
			work: rate.NewLimiter(rate.Limit(scale*unitsPerSecond), scale*burstUnits),
			sent: rate.NewLimiter(rate.Limit(scale*sentBytesPerS), burstSentBytes),
		}
		t.networks[network] = a
	}
	if a.sessions >= t.cfg.PeersPerNetwork {
		return nil
	}
	a.sessions++
	return a
}

// release undoes admit. The caller holds the lock.
func (t *Tracker) release(network netip.Prefix) { t.networks[network].sessions-- }

// forgetNetworks drops the allowances that are as good as new. Dropping one
// sooner would let a network clear its debts by hanging up.
func (t *Tracker) forgetNetworks(now time.Time) {
	const every = 10 * time.Second // there may be as many as there are peers
	if now.Sub(t.swept) < every {
		return
	}
	t.swept = now
	t.usage.countSentBytes(t.networks)
	for network, a := range t.networks {
		if a.sessions == 0 && isFull(a.work) && isFull(a.sent) {
			delete(t.networks, network)
		}
	}
}

func isFull(l *rate.Limiter) bool { return l.Tokens() >= float64(l.Burst()) }

// awaitUplink returns when so many bytes may be sent to a network, and charges it for them.
func (a *allowance) awaitUplink(ctx context.Context, uplink *network.Cap, subnet netip.Prefix, bytes int) error {
	a.uncountedBytes.Add(int64(bytes))
	if err := errors.Join(a.spend(ctx, bytes/bytesPerUnit), a.sent.WaitN(ctx, bytes)); err != nil {
		return err
	}
	if bytes <= smallWriteBytes {
		return nil
	}
	return uplink.Wait(ctx, subnet, bytes, bytes)
}

// trySend charges for a small write and reports true, unless it would have to wait.
func (a *allowance) trySend(now time.Time, bytes int) bool {
	if bytes > smallWriteBytes || !a.sent.AllowN(now, bytes) {
		return false
	}
	a.uncountedBytes.Add(int64(bytes))
	a.owe(now, bytes/bytesPerUnit)
	return true
}

// owe charges for work that has been done. The network's next messages wait until that is paid for.
func (a *allowance) owe(now time.Time, units int) {
	for ; units > 0; units -= burstUnits {
		a.work.ReserveN(now, min(units, burstUnits))
	}
}

// spend waits until the network may have units more work done.
func (a *allowance) spend(ctx context.Context, units int) (err error) {
	for ; units > 0 && err == nil; units -= burstUnits {
		err = a.work.WaitN(ctx, min(units, burstUnits))
	}
	return err
}

// cost returns the units that handling m takes, apart from its bytes.
func cost(m wire.Message) int {
	const signature, survey = 100, 2000 // to check one, and to go over every slice
	switch m := m.(type) {
	case *wire.Lookup:
		return 2 + len(m.Refs)
	case *wire.FindNeighbours:
		return 2 + m.Count
	case *wire.Report:
		units := 2 + len(m.Traffic)/4
		for _, n := range m.News {
			units += len(n.Dropped) + (len(n.Taken)+len(n.Held)+len(n.Failed)+len(n.Used))/slicesPerUnit
		}
		return units
	case *wire.GetDemand:
		return 20
	case *wire.Hello:
		if m.Voucher != (wire.Voucher{}) {
			return signature
		}
	case *wire.Catalog:
		return 2 * signature // its own and its charter's
	case *wire.GetStatus, *wire.GetPeers:
		return survey
	}
	return 2
}

// meteredReader charges a network for what it sends, as it arrives.
type meteredReader struct {
	ctx       context.Context
	r         io.Reader
	allowance *allowance
	unpaid    int // bytes that do not yet make a unit
}

func (m *meteredReader) Read(p []byte) (int, error) {
	n, err := m.r.Read(p)
	if err == nil {
		m.unpaid += n
		err = m.allowance.spend(m.ctx, m.unpaid/bytesInPerUnit)
		m.unpaid %= bytesInPerUnit
	}
	return n, err
}
