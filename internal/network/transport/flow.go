package transport

import (
	"net"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// wakeBytes on one connection are taken for weights, and set the governor going.
const wakeBytes = 32 << 10

// maxSendTime is how long after a write its acknowledgements are looked for.
const maxSendTime = 2 * time.Second

// An ackSource tells what a connection's acknowledgements have shown, which the peer cannot easily falsify.
type ackSource interface {
	// takeAcks returns the bytes that have been acknowledged since the last call, and the round trip, or zero if none was timed.
	takeAcks() (bytes int, roundTrip time.Duration)
}

// A flow is a connection under the governor. Its Write holds nothing back: it
// returns once the last of the bytes have had their turn.
type flow struct {
	net.Conn
	pacer     *Pacer
	peer      *governor.Peer
	turn      *subnetTurn
	quic      *QUICConn            // nil over TCP
	acks      ackSource            // nil if the system has none
	addr      probeAddr            // zero over TCP
	sendProbe func(governor.Probe) // never blocks
	ended     chan struct{}

	read    atomic.Int64  // bytes
	counted int64         // of those received, the ones that the governor knows of; under the pacer's lock
	wroteAt time.Duration // when it last booked a burst; under the pacer's lock
	timer   *time.Timer   // the writer's
}

func (f *flow) Read(b []byte) (int, error) {
	n, err := f.Conn.Read(b)
	if total := f.read.Add(int64(n)); total/wakeBytes != (total-int64(n))/wakeBytes {
		f.pacer.mu.Lock()
		f.pacer.wake(f.pacer.now())
		f.pacer.mu.Unlock()
	}
	return n, err
}

// report tells the governor what the transport has seen since the last tick. The pacer's lock must be held.
func (f *flow) report(now time.Duration) {
	g := f.pacer.governor
	g.Received(f.peer, f.newlyReceived())
	if f.quic != nil {
		g.SetPackets(now, f.peer, f.quic.window.packets())
	}
	// Asking TCP costs a system call, which thousands of idle connections are not worth.
	mayBeSending := f.quic != nil || now-f.wroteAt < maxSendTime
	if f.acks != nil && mayBeSending {
		bytes, roundTrip := f.acks.takeAcks()
		g.Acknowledged(now, f.peer, bytes, roundTrip)
	}
}

// updateWindow lets QUIC send lost packets again at the governor's rate, even while the writer is blocked.
// A governor at rest would not see them, so then they get next to nothing. The pacer's lock must be held.
func (f *flow) updateWindow(resting bool) {
	switch {
	case f.quic == nil:
	case resting:
		f.quic.window.bytesPerS.Store(0)
	default:
		f.quic.window.bytesPerS.Store(int64(f.pacer.governor.RateTo(f.peer)))
	}
}

// newlyReceived returns the bytes that have come since it was last called. QUIC can
// tell as they arrive, which is steadier than reading, since a lost packet holds that up.
func (f *flow) newlyReceived() int {
	total := f.read.Load()
	if f.quic != nil {
		total = f.quic.payloadReceived()
	}
	bytes := max(0, total-f.counted)
	f.counted = total
	return int(bytes)
}

func (f *flow) Write(b []byte) (written int, err error) {
	if f.passControl(len(b)) {
		return f.Conn.Write(b)
	}
	for written < len(b) && err == nil {
		burst := f.awaitBurst(len(b) - written)
		if burst == 0 {
			return written, net.ErrClosed
		}
		burst, err = f.Conn.Write(b[written : written+burst])
		written += burst
	}
	return written, err
}

// awaitBurst waits until some of the bytes may go, and returns how many: none if the flow ends first.
func (f *flow) awaitBurst(bytes int) int {
	for {
		f.turn.Lock()
		burst, wait := f.reserve(bytes)
		if burst > 0 {
			defer f.turn.Unlock()
			if !f.sleep(wait) {
				return 0
			}
			return burst
		}
		f.turn.Unlock() // this wait is the peer's own
		if !f.sleep(wait) {
			return 0
		}
	}
}

// passControl reports whether a write may skip the queue. As it may be a request
// for weights, it is also the moment to correct what the peer is allowed.
func (f *flow) passControl(bytes int) bool {
	if bytes > governor.ControlBytes {
		return false
	}
	pc := f.pacer
	pc.mu.Lock()
	pass, stale := pc.governor.PassControl(pc.now(), f.peer, bytes), pc.governor.AllowanceIsStale(f.peer)
	pc.mu.Unlock()
	if stale {
		pc.probe(f)
	}
	return pass
}

func (f *flow) reserve(bytes int) (burst int, wait time.Duration) {
	pc := f.pacer
	pc.mu.Lock()
	defer pc.mu.Unlock()
	now := pc.now()
	pc.wake(now)
	f.wroteAt = now
	if f.quic != nil {
		pc.governor.SetPackets(now, f.peer, f.quic.window.packets()) // sooner than the next tick would
		f.quic.follow(pc.governor.RateTo(f.peer))
	}
	burst, at := pc.governor.Reserve(now, f.peer, bytes)
	return burst, at - now
}

// sleep reports whether the flow outlasted the wait.
func (f *flow) sleep(wait time.Duration) bool {
	if wait <= 0 {
		return true
	}
	if f.timer == nil {
		f.timer = time.NewTimer(wait)
	}
	f.timer.Reset(wait)
	select {
	case <-f.timer.C:
		return true
	case <-f.ended:
		return false
	}
}
