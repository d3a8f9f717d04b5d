package transport

import (
	"time"

	"github.com/apernet/quic-go/congestion"
	"github.com/apernet/quic-go/monotime"
)

// When a fast path suddenly becomes slow, it loses all that was in flight, which can be megabytes. QUIC repeats lost packets in
// turn, and one that is lost again goes to the back. So the peer can read nothing until all of them have crossed the slow path,
// which can take minutes. Such a connection is jammed. It is closed, and the peer asks again on a new one, which starts slowly.
const (
	// A connection is jammed if at least minJamBytes wait to be repeated, and they would take over maxJamTime at the rate
	// that it has had for jamSpan. Fewer bytes than a chunk has are worth waiting for at any rate.
	minJamBytes = 256 << 10
	maxJamTime  = 10 * time.Second
	jamSpan     = 4 * time.Second

	// jamMemory is how long after a jam new connections to the same peer start at the governor's lowest rate.
	jamMemory = time.Minute
)

// A jamDetector follows how much of what a connection has lost is still to be repeated. Only the connection's own goroutine uses it.
type jamDetector struct {
	// onJam is called when the connection is found to be jammed. It must not block.
	onJam func()

	waitingBytes congestion.ByteCount
	// ackedBytes counts the bytes acknowledged since spanBegan, which is zero while few bytes are waiting.
	ackedBytes congestion.ByteCount
	spanBegan  monotime.Time
}

func (d *jamDetector) lost(bytes congestion.ByteCount) { d.waitingBytes += bytes }

// sent takes any packet for a repeat, since QUIC sends nothing new while one is waiting.
func (d *jamDetector) sent(bytes congestion.ByteCount) { d.waitingBytes = max(0, d.waitingBytes-bytes) }

func (d *jamDetector) acked(now monotime.Time, bytes congestion.ByteCount) {
	d.ackedBytes += bytes
	switch span := now.Sub(d.spanBegan); {
	case d.waitingBytes < minJamBytes:
		d.spanBegan = 0
	case d.spanBegan == 0:
		d.beginSpan(now)
	case span >= jamSpan:
		if float64(d.waitingBytes) > float64(d.ackedBytes)/span.Seconds()*maxJamTime.Seconds() {
			d.onJam()
		}
		d.beginSpan(now)
	}
}

func (d *jamDetector) beginSpan(now monotime.Time) {
	d.spanBegan = now
	d.ackedBytes = 0
}

// endJammed closes a stream that is jammed, and has the next ones to its peer start slowly.
func (pc *Pacer) endJammed(p *Stream) {
	pc.mu.Lock()
	pc.slowUntil.set(p.remote, pc.now(), jamMemory)
	pc.mu.Unlock()
	p.Abort()
}
