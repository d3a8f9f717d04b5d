package exchange

import (
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/peer/schedule"
)

// A DownloadCap holds all the nodes of one machine to their owner's cap on downloads.
//
// A chunk that has been asked for crosses the link however slowly it is read. So chunks are read at once and counted as a debt, which
// is paid off at the cap's rate, and the scheduler stops asking while the debt is too high. The zero value is no cap. It is safe for concurrent use.
type DownloadCap struct {
	mu        sync.Mutex
	bytesPerS float64
	// debtBytes is how many more bytes had been received than the download cap allowed, at the time paidAt.
	debtBytes float64
	paidAt    time.Time
}

// maxDebtS is the most time that a debt may take to pay when the cap has just been lowered.
const maxDebtS = 20

// Set changes the cap. Zero removes it. Lowering it writes off a debt that would take over maxDebtS to pay, since those
// bytes were asked for under the old cap.
func (c *DownloadCap) Set(bytesPerS int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.repay()
	lowered := float64(bytesPerS) < c.bytesPerS
	c.bytesPerS = float64(max(bytesPerS, 0))
	if lowered {
		c.debtBytes = min(c.debtBytes, c.bytesPerS*maxDebtS)
	}
}

// BytesPerS returns the cap, or zero if there is none.
func (c *DownloadCap) BytesPerS() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.bytesPerS)
}

// repay reduces the bytes received in excess of the download cap by what the cap has allowed since the last call. The lock must be
// held.
func (c *DownloadCap) repay() {
	now := time.Now()
	c.debtBytes = max(0, c.debtBytes-c.bytesPerS*now.Sub(c.paidAt).Seconds())
	c.paidAt = now
}

// charge counts received bytes against the download cap.
func (c *DownloadCap) charge(bytes int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytesPerS == 0 {
		return
	}
	c.repay()
	c.debtBytes += float64(bytes)
}

// Prepay charges bytes that have yet to be asked for, and returns how long the caller must wait before it asks. It may run a second ahead.
func (c *DownloadCap) Prepay(bytes int64) time.Duration {
	c.charge(bytes)
	state := c.state()
	if state.BytesPerS == 0 {
		return 0
	}
	return max(time.Duration(state.DebtBytes/state.BytesPerS*float64(time.Second))-time.Second, 0)
}

// state returns what the scheduler needs to enforce the cap.
func (c *DownloadCap) state() schedule.DownloadCap {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.bytesPerS == 0 {
		return schedule.DownloadCap{}
	}
	c.repay()
	return schedule.DownloadCap{BytesPerS: c.bytesPerS, DebtBytes: c.debtBytes}
}

// An overheadMeter works out what each chunk has cost on the wire. It charges a chunk with all the other bytes, such as headers and
// control messages, that were received since the chunk before. It is safe for concurrent use.
type overheadMeter struct {
	mu sync.Mutex
	// chargedBytes is how much of the node's total of received bytes has already been counted against the download cap as part of
	// some chunk's cost, or has been written off.
	chargedBytes int64
}

const (
	// maxCostRatio bounds how many bytes one chunk may count for against the download cap, as a multiple of its size. Anybody can
	// send a node bytes that it never asked for, and those must not be able to stop its downloads.
	maxCostRatio = 2
	// maxBacklogRatio bounds the received bytes that have not yet been counted against the download cap, and are carried over to
	// later chunks. It is a multiple of a chunk's size.
	maxBacklogRatio = 4
)

// cost returns what to charge for a chunk that has just arrived, given its size and the total of all the bytes that the node has ever received.
func (m *overheadMeter) cost(chunkBytes, totalBytes int64) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	uncharged := max(0, totalBytes-m.chargedBytes)
	cost := min(uncharged, maxCostRatio*chunkBytes)
	m.chargedBytes = max(m.chargedBytes+cost, totalBytes-maxBacklogRatio*chunkBytes)
	return max(cost, chunkBytes)
}

// countReceived adds weights from a peer or a web server to the statistics, and charges them to the download cap.
func (x *Exchange) countReceived(bytes int) {
	x.receivedBytes.Add(int64(bytes))
	_, total := x.packetBytes()
	x.cfg.Down.charge(x.overhead.cost(int64(bytes), total))
	x.countWebOverhead()
}

// countWebOverhead counts and charges what web servers have cost beside weights. The nodes of one machine share their web
// client and their cap, so it does not matter which of them does that.
func (x *Exchange) countWebOverhead() {
	if x.cfg.Web == nil {
		return
	}
	sent, received := x.cfg.Web.TakeOverhead()
	x.webOverheadSent.Add(sent)
	x.webOverheadReceived.Add(received)
	x.cfg.Down.charge(received)
}

// WireBytes returns all the bytes that the node has sent and received, headers included.
func (x *Exchange) WireBytes() (sent, received int64) {
	x.countWebOverhead()
	sent, received = x.packetBytes()
	return sent + x.webOverheadSent.Load(), received + x.webOverheadReceived.Load()
}

// packetBytes is like WireBytes, but leaves out what countWebOverhead counts.
func (x *Exchange) packetBytes() (sent, received int64) {
	// The Host does not count traffic with web servers, so the headers of its packets are estimated.
	const webHeaderShare = 0.04
	const webAckShare = 0.02
	sent, received = x.cfg.Host.WireBytes()
	web := float64(x.webBytes.Load())
	return sent + int64(web*webAckShare), received + int64(web*(1+webHeaderShare))
}
