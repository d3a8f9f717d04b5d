package transport

import (
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// A Download lets the governor control the traffic from one web server. Its user limits its own request rate to
// BytesPerS, and times a request whenever ProbeIsDue. It is safe for concurrent use.
type Download struct {
	pacer    *Pacer
	peer     *governor.Peer
	probeDue atomic.Bool
}

// Download gives a server in a subnet its share of the downlink, until Close is called.
func (pc *Pacer) Download(subnet netip.Prefix) *Download {
	d := &Download{pacer: pc}
	pc.mu.Lock()
	defer pc.mu.Unlock()
	d.peer = pc.governor.AddServer(d, subnet)
	return d
}

// BytesPerS returns how fast to ask for bytes, or zero for no limit.
func (d *Download) BytesPerS() float64 {
	d.pacer.mu.Lock()
	defer d.pacer.mu.Unlock()
	return d.pacer.governor.RateFrom(d.pacer.now(), d.peer)
}

// Received tells the governor about bytes that have arrived from the server.
func (d *Download) Received(bytes int) {
	d.pacer.mu.Lock()
	defer d.pacer.mu.Unlock()
	d.pacer.wake(d.pacer.now())
	d.pacer.governor.Received(d.peer, bytes)
}

// ProbeIsDue reports, once, that the governor wants a request timed.
func (d *Download) ProbeIsDue() bool { return d.probeDue.Swap(false) }

// Timed tells the governor that a tiny request, sent at the given time, has just been answered.
func (d *Download) Timed(sent time.Time) {
	d.pacer.mu.Lock()
	defer d.pacer.mu.Unlock()
	d.pacer.governor.Timed(d.pacer.now(), d.peer, sent.Sub(d.pacer.epoch))
}

// Close releases the server's share of the downlink.
func (d *Download) Close() {
	d.pacer.mu.Lock()
	defer d.pacer.mu.Unlock()
	d.pacer.governor.Remove(d.peer)
}
