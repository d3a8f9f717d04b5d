package network

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// notableBytes is the least traffic with a subnet that is reported. An idle
	// neighbour's pings stay below it for many minutes.
	notableBytes = 16 << 10
	// maxSubnetsCounted bounds the table of traffic by subnet. It fills up only if TakeTraffic is not being called.
	maxSubnetsCounted = 8192
)

// traffic counts the bytes of the Exchange protocol by subnet, so that the operator can see who takes and who gives.
type traffic struct {
	mu       sync.Mutex
	bySubnet map[netip.Prefix]*byteCounts
}

type byteCounts struct {
	sent, received atomic.Int64
	wished         atomic.Int64
	conns          atomic.Int32
}

// open returns the counters of traffic for a new connection's subnet. The connection must remove itself from their
// count of connections when it closes.
func (t *traffic) open(protocol Protocol, subnet netip.Prefix) *byteCounts {
	t.mu.Lock()
	defer t.mu.Unlock()
	counts := t.bySubnet[subnet]
	tableFull := counts == nil && len(t.bySubnet) >= maxSubnetsCounted
	if protocol != Exchange || tableFull {
		// This connection's traffic is not reported, so it gets counters that nobody reads.
		return new(byteCounts)
	}
	if counts == nil {
		counts = new(byteCounts)
		t.bySubnet[subnet] = counts
	}
	counts.conns.Add(1)
	return counts
}

// CountWished counts bytes that this node downloaded only because a neighbour in the subnet asked it to fetch them
// and pass them on.
func (h *Host) CountWished(subnet netip.Prefix, bytes int) {
	counts := h.traffic.open(Exchange, subnet)
	counts.wished.Add(int64(bytes))
	counts.conns.Add(-1)
}

// TakeTraffic returns what has been exchanged with the few busiest subnets, and counts
// those from zero again. The others keep their counts for a later call.
func (h *Host) TakeTraffic(limit int) (busiest []wire.Traffic) {
	t := &h.traffic
	t.mu.Lock()
	defer t.mu.Unlock()
	for subnet, counts := range t.bySubnet {
		counted := wire.Traffic{Network: subnet, SentBytes: counts.sent.Load(), ReceivedBytes: counts.received.Load(), WishedBytes: counts.wished.Load()}
		if totalBytes(counted) >= notableBytes {
			busiest = append(busiest, counted)
		} else if counts.conns.Load() == 0 {
			delete(t.bySubnet, subnet)
		}
	}
	slices.SortFunc(busiest, func(a, b wire.Traffic) int {
		return cmp.Compare(totalBytes(b), totalBytes(a))
	})
	busiest = busiest[:min(len(busiest), limit)]
	for _, taken := range busiest {
		t.bySubnet[taken.Network].sent.Add(-taken.SentBytes)
		t.bySubnet[taken.Network].received.Add(-taken.ReceivedBytes)
		t.bySubnet[taken.Network].wished.Add(-taken.WishedBytes)
	}
	return busiest
}

func totalBytes(t wire.Traffic) int64 { return t.SentBytes + t.ReceivedBytes + t.WishedBytes }

// WireBytes returns all the bytes that the Host has exchanged with the peers that it has dialled or admitted, for every
// protocol and with their headers.
func (h *Host) WireBytes() (sent, received int64) { return h.sockets.WireBytes() }

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Stream.Read(b)
	c.counts.received.Add(int64(n))
	return n, err
}

func (c *conn) Write(b []byte) (int, error) {
	n, err := c.Stream.Write(b)
	c.counts.sent.Add(int64(n))
	return n, err
}
