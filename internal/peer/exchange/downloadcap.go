package exchange

import (
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
)

// A DownloadCap holds the nodes of one machine to their owner's cap on downloads.
//
// Whatever has been asked for crosses the link, however slowly it is read. So chunks are read at once and paid for as
// they come, and the scheduler asks for no more until the cap has caught up. The zero value is no cap. It is safe for concurrent use.
type DownloadCap struct {
	mu          sync.Mutex
	bytesPerS   float64
	debtBytes   float64 // received, and not yet covered by the cap as of paidAt
	paidAt      time.Time
	latestBytes float64 // of the last charge
}

// Set changes the cap. Zero is none.
func (c *DownloadCap) Set(bytesPerS int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.repay()
	c.bytesPerS = float64(max(bytesPerS, 0))
	if c.bytesPerS == 0 {
		c.debtBytes = 0
	}
}

// BytesPerS returns the cap, or zero if there is none.
func (c *DownloadCap) BytesPerS() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.bytesPerS)
}

// repay brings the debt up to date. The lock must be held.
func (c *DownloadCap) repay() {
	now := time.Now()
	c.debtBytes = max(0, c.debtBytes-c.bytesPerS*now.Sub(c.paidAt).Seconds())
	c.paidAt = now
}

// charge books bytes that have come.
func (c *DownloadCap) charge(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytesPerS == 0 {
		return
	}
	c.repay()
	c.debtBytes += float64(bytes)
	c.latestBytes = float64(bytes)
}

// state returns what the scheduler needs to keep the cap. It forgives a debt that would take longer than maxWait to
// repay, as when the cap has just been lowered, since a chat must not fail for bytes that have already come.
func (c *DownloadCap) state(maxWait time.Duration) schedule.DownloadCap {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytesPerS == 0 {
		return schedule.DownloadCap{}
	}
	c.repay()
	c.debtBytes = min(c.debtBytes, max(c.bytesPerS*maxWait.Seconds(), c.latestBytes))
	return schedule.DownloadCap{BytesPerS: c.bytesPerS, DebtBytes: c.debtBytes}
}

// An overheadMeter says what chunks have cost on the wire, by charging each with the other bytes that came before it.
// It is safe for concurrent use.
type overheadMeter struct {
	mu           sync.Mutex
	chargedBytes int64 // of the node's total
}

const (
	// Anybody can send a node bytes that it never asked for. So that those cannot stop its downloads,
	// a chunk costs at most maxCostRatio times its size, and leaves at most maxBacklogRatio times that to later ones.
	maxCostRatio    = 2
	maxBacklogRatio = 4
)

// cost takes the size of a chunk that has just come, and all the bytes that the node has ever received.
func (m *overheadMeter) cost(chunkBytes, totalBytes int64) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	uncharged := max(0, totalBytes-m.chargedBytes)
	cost := min(uncharged, maxCostRatio*chunkBytes)
	m.chargedBytes = max(m.chargedBytes+cost, totalBytes-maxBacklogRatio*chunkBytes)
	return max(cost, chunkBytes)
}

// countReceived books weights that have come from a peer or a web server.
func (x *Exchange) countReceived(bytes int) {
	x.receivedBytes.Add(int64(bytes))
	_, total := x.WireBytes()
	x.cfg.Down.charge(x.overhead.cost(int64(bytes), total))
}

// WireBytes returns all the bytes that the node has sent and received, headers included.
func (x *Exchange) WireBytes() (sent, received int64) {
	// A web server's connections are not the Host's. These are TCP's and TLS's usual shares.
	const webHeaderShare, webAckShare = 0.04, 0.02
	sent, received = x.cfg.Host.WireBytes()
	web := float64(x.webBytes.Load())
	return sent + int64(web*webAckShare), received + int64(web*(1+webHeaderShare))
}
