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

// A tracker's rate limits are kept by subnet, because an attacker can make new peer ids for
// free. A subnet that asks for too much is slowed down, and no other is.

// maxUnplacedSessions is how many of a subnet's sessions may be without a place among the tracker's peers (capacity.go):
// those of visitors, of peers that are denied, and of peers whose Hello has not arrived yet.
const maxUnplacedSessions = 256

// A subnet's rate limits are enough for peersPerAllowance peers. One that has more peers gets a multiple of them, but at most
// maxAllowances, since an attacker can make up its peers.
const (
	peersPerAllowance = 2048
	maxAllowances     = 4
)

// A tracker rate-limits each subnet's work in units. One unit is about the cost of looking up
// one slice: a few microseconds of CPU and a kilobyte of traffic.
const (
	// unitsPerSecond is the work that one subnet may cause.
	unitsPerSecond = 20_000
	burstUnits     = 2 * unitsPerSecond
	// bytesPerUnit is how many bytes the tracker sends for one unit of work.
	bytesPerUnit = 2048
	// bytesInPerUnit is how many bytes the tracker receives for one unit of work.
	bytesInPerUnit = 64
	// slicesPerUnit is how many reported or recounted slices make one unit of work.
	slicesPerUnit = 8
)

// These constants limit the bytes that a tracker sends to one subnet. The burst lets all of the subnet's peers
// fetch a manifest at once.
const (
	sentBytesPerS  = 1_000_000
	burstSentBytes = 128 << 20

	// smallWriteBytes is the largest answer that skips the operator's upload limit, so that a
	// lookup of a few slices does not queue behind other networks' manifests.
	smallWriteBytes = 4 << 10
)

// An allowance holds one subnet's rate limits and its count of sessions with the tracker.
type allowance struct {
	// sessions is how many sessions the subnet has. The tracker's lock guards it.
	sessions int
	work     *rate.Limiter
	sent     *rate.Limiter
	// longTurn holds a value while one of the subnet's peers is sending a long frame.
	longTurn chan struct{}
	// uncountedBytes have been sent to the network, and are yet to be added to the tracker's usage.
	uncountedBytes atomic.Int64
}

// admit counts a new session and returns its subnet's allowance, or nil if the subnet has too many sessions without a place.
func (t *Tracker) admit(network netip.Prefix) *allowance {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.networks[network]
	if a == nil {
		scale := t.cfg.Crowding
		a = &allowance{
			work: rate.NewLimiter(rate.Limit(scale*unitsPerSecond), scale*burstUnits),
			sent: rate.NewLimiter(rate.Limit(scale*sentBytesPerS), burstSentBytes),

			longTurn: make(chan struct{}, 1),
		}
		t.networks[network] = a
	}
	if a.sessions-t.occupancy.count(network) >= t.cfg.Crowding*maxUnplacedSessions {
		return nil
	}
	a.sessions++
	return a
}

// scaleTo sets the rate limits for a subnet that has so many peers.
func (a *allowance) scaleTo(peers, crowding int) {
	scale := max(min(1+peers/peersPerAllowance, maxAllowances), crowding)
	a.work.SetLimit(rate.Limit(scale * unitsPerSecond))
	a.sent.SetLimit(rate.Limit(scale * sentBytesPerS))
}

// release takes a session that has ended off its subnet's count. The caller holds the lock.
func (t *Tracker) release(network netip.Prefix) { t.networks[network].sessions-- }

// forgetNetworks deletes the allowances of subnets that have no sessions and whose rate limits have
// refilled. Deleting one sooner would let a subnet reset its limits by hanging up.
func (t *Tracker) forgetNetworks(now time.Time) {
	// The sweep is infrequent because there may be as many subnets as peers.
	const every = 10 * time.Second
	if now.Sub(t.swept) < every {
		return
	}
	t.swept = now
	t.usage.countSentBytes(t.networks)
	for network, a := range t.networks {
		idle := a.sessions == 0 && isFull(a.work) && isFull(a.sent)
		if idle {
			delete(t.networks, network)
		}
	}
}

func isFull(l *rate.Limiter) bool { return l.Tokens() >= float64(l.Burst()) }

// awaitUplink blocks until the rate limits allow the given bytes to be sent to a subnet, and charges it for them.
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

// trySend charges a subnet for a small write and reports true. It reports
// false if the write is large or would have to wait.
func (a *allowance) trySend(now time.Time, bytes int) bool {
	if bytes > smallWriteBytes || !a.sent.AllowN(now, bytes) {
		return false
	}
	a.uncountedBytes.Add(int64(bytes))
	a.owe(now, bytes/bytesPerUnit)
	return true
}

// owe charges a subnet's rate limit for work that has already been done. The subnet's next messages wait until
// the limit has made up for it.
func (a *allowance) owe(now time.Time, units int) {
	for ; units > 0; units -= burstUnits {
		a.work.ReserveN(now, min(units, burstUnits))
	}
}

// spend blocks until the subnet's rate limit allows the given units of work, and charges for them.
func (a *allowance) spend(ctx context.Context, units int) (err error) {
	for ; units > 0 && err == nil; units -= burstUnits {
		err = a.work.WaitN(ctx, min(units, burstUnits))
	}
	return err
}

// cost returns the units of work that handling a message takes, not counting its bytes.
func cost(m wire.Message) int {
	// These constants are the units of work that a subnet is charged for having one signature checked, and for
	// having the tracker go over every slice.
	const signature = 100
	const survey = 2000
	switch m := m.(type) {
	case *wire.Lookup:
		return 2 + len(m.Refs)
	case *wire.FindNeighbours:
		return 2 + m.Count
	case *wire.Report:
		units := 2 + len(m.Traffic)/4
		for _, n := range m.News {
			units += len(n.Dropped) + (len(n.Taken)+len(n.Held)+len(n.Unchecked)+len(n.Imported)+len(n.Failed)+len(n.Used))/slicesPerUnit
		}
		return units
	case *wire.GetDemand:
		return 20
	case *wire.Hello:
		if m.Voucher != (wire.Voucher{}) {
			return signature
		}
	case *wire.Catalog:
		// A catalogue has two signatures to check: its own and its charter's.
		return 2 * signature
	case *wire.GetStatus, *wire.GetPeers:
		return survey
	}
	return 2
}

// A meteredReader charges a subnet's rate limit for the bytes that it sends, as they are read.
type meteredReader struct {
	ctx       context.Context
	r         io.Reader
	allowance *allowance
	// unpaid counts the bytes that have been read, but are too few to be charged yet as one unit of work against
	// the subnet's rate limit.
	unpaid int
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
