package transport

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/apernet/quic-go"
	"github.com/apernet/quic-go/qlog"
	"github.com/apernet/quic-go/qlogwriter"
)

// QUIC's flow control counts bytes of data, but the library keeps an object for every frame, however short, and for every
// connection id that a peer retires. It has no setting that bounds those. So a guard follows each connection's trace of
// received frames, and ends a connection that goes beyond the limits below, which no honest peer comes near.
const (
	// maxCryptoFrames bounds the frames of a handshake, repeats included.
	maxCryptoFrames = 256

	// A stream may have spareFrames unread frames, and one more for every bytesPerFrame unread bytes.
	spareFrames   = 256
	bytesPerFrame = 400
	// The library keeps a whole packet's buffer for a frame of minBufferedBytes or more. A shorter one, such as a request,
	// takes so much less memory that shortPerFrame of them count as one frame.
	minBufferedBytes = 128
	shortPerFrame    = 5

	// A peer may retire maxRetiredIDs connection ids in a burst, and then one for every packetsPerRetiredID packets.
	// The library retires one for every 10,000 packets, and one for each change of address.
	maxRetiredIDs       = 64
	packetsPerRetiredID = 256
)

// A quicGuard bounds the memory that the peer of one QUIC connection can make the library use. It also meters and times the
// connection, since it sees just the packets that are authentic.
type quicGuard struct {
	meter *connMeter
	peer  netip.Addr
	// stop is closed when nobody waits for the connection's handshake any longer.
	stop <-chan struct{}
	// opened gives up an incoming connection's slot among the handshakes in progress. It may be called more than once.
	opened func()
	// established is closed when the connection's handshake has ended.
	established chan struct{}
	// read counts the bytes that have been read from the connection's stream, and highest is where the furthest frame ends.
	read, highest atomic.Int64
	// arrived counts the bytes of the stream's frames. It includes those that have come twice since all was last read.
	arrived atomic.Int64
	// tripped ends when the peer has gone beyond a limit, which trip reports.
	tripped context.Context
	trip    context.CancelFunc
	// retried means that the peer has answered this node's dial by asking it to prove its address.
	retried atomic.Bool
	// paced is the connection, once the governor controls it.
	paced atomic.Pointer[QUICConn]
	queue packetQueue
	// overheadBytes counts what the short packets that have been sent took of the link, apart from their data.
	overheadBytes atomic.Int64

	// Only the QUIC connection's own goroutine uses the fields below, until the guard has tripped.

	timer        packetTimer
	cryptoFrames int
	// messageEnd is where the last message that is known to be complete ends. Until it has been read, a packet of it may be missing.
	messageEnd int64
	// frames lists the stream's frames that may be unread.
	frames []frameSpan
	// framesWeight is the sum of those frames' weights.
	framesWeight int
	// retiredDebt is how many packets must arrive to make up for the connection ids that have been retired.
	retiredDebt int
}

type frameSpan struct{ start, end int64 }

// weight returns the memory that a frame holds, in units of one short frame's.
func (f frameSpan) weight() int {
	if f.end-f.start < minBufferedBytes {
		return 1
	}
	return shortPerFrame
}

type guardKey struct{}

// withGuard returns a context for a new connection, which carries its guard.
func withGuard(ctx context.Context, stop <-chan struct{}, meter *connMeter, peer netip.Addr) context.Context {
	g := &quicGuard{meter: meter, peer: peer, stop: stop, established: make(chan struct{})}
	g.tripped, g.trip = context.WithCancel(context.Background())
	return context.WithValue(ctx, guardKey{}, g)
}

func guardOf(ctx context.Context) *quicGuard { return ctx.Value(guardKey{}).(*quicGuard) }

func traceWithGuard(ctx context.Context, _ bool, _ quic.ConnectionID) qlogwriter.Trace {
	return guardOf(ctx)
}

// The methods below implement qlogwriter.Trace and qlogwriter.Recorder.

func (g *quicGuard) AddProducer() qlogwriter.Recorder { return g }
func (*quicGuard) SupportsSchemas(string) bool        { return false }

func (g *quicGuard) Close() error {
	g.queue.leave()
	return nil
}

func (g *quicGuard) RecordEvent(event qlogwriter.Event) {
	switch packet := event.(type) {
	case qlog.PacketSent:
		g.meter.current().sentUDP(packet.Raw.Length, g.peer)
		g.timer.sent(packet)
		if packet.Raw.Length < minBulkBytes {
			g.overheadBytes.Add(int64(overheadOf(&packet)))
		}
		g.queue.noteSent(&packet)
	case qlog.PacketDropped:
		g.queue.noteHandled()
	case qlog.PacketReceived:
		g.queue.noteReceived(&packet)
		g.meter.current().receivedUDP(packet.Raw.Length, g.peer)
		if packet.Header.PacketType == qlog.PacketTypeRetry {
			g.retried.Store(true)
		}
		roundTrip := g.timer.received(packet.Frames)
		conn := g.paced.Load()
		if conn != nil {
			conn.noteRoundTrip(roundTrip)
		}
		if g.tripped.Err() == nil && !g.allows(packet.Frames) {
			g.end()
		}
		switch {
		case packet.Raw.Length < minBulkBytes && slices.ContainsFunc(packet.Frames, carriesData):
			g.messageEnd = g.highest.Load()
		case packet.Raw.Length >= minBulkBytes && conn != nil && g.read.Load() >= g.messageEnd:
			g.queue.hold.wait()
		}
	}
}

// overheadOf returns what a packet takes of the link, beyond the stream's data in it.
func overheadOf(packet *qlog.PacketSent) int {
	bytes := packet.Raw.Length + ipv4HeaderBytes + udpHeaderBytes
	for _, frame := range packet.Frames {
		if f, ok := frame.Frame.(*qlog.StreamFrame); ok {
			bytes -= int(f.Length)
		}
	}
	return bytes
}

// end has the connection closed. Only the connection's own goroutine calls it.
func (g *quicGuard) end() {
	g.trip()
	// The library offers no way to close a connection in mid-handshake. So its goroutine is kept here, where it handles
	// no more packets, until the handshake has timed out. The packetGate keeps its queue short meanwhile.
	select {
	case <-g.established:
	case <-time.After(HandshakeTimeout):
	case <-g.stop:
	}
}

// attach gives the guard its connection, whose handshake has ended, and closes that when the guard trips.
func (g *quicGuard) attach(conn *quic.Conn, muted *muteList) {
	context.AfterFunc(g.tripped, func() {
		// The library handles up to 32 more packets before it stops, and keeps the ids that those retire for some round
		// trips. So the peer must not be free to do the same on one connection after another.
		if g.retiresTooMany() {
			muted.add(addrPortOf(conn.RemoteAddr()).Addr())
		}
		_ = conn.CloseWithError(0, "too many frames")
	})
	g.queue.established.Store(true)
	close(g.established)
}

// allows counts the frames of one packet, and reports whether the connection is still within its limits.
func (g *quicGuard) allows(frames []qlog.Frame) bool {
	g.retiredDebt = max(0, g.retiredDebt-1)
	for _, frame := range frames {
		switch f := frame.Frame.(type) {
		case *qlog.CryptoFrame:
			g.cryptoFrames++
			if g.cryptoFrames > maxCryptoFrames || f.Offset+f.Length > maxHandshakeBytes {
				return false
			}
		case *qlog.StreamFrame:
			g.noteStreamFrame(frameSpan{f.Offset, f.Offset + f.Length})
		case *qlog.RetireConnectionIDFrame:
			g.retiredDebt += packetsPerRetiredID
		}
	}
	return !g.retiresTooMany() && g.hasFewUnreadFrames()
}

func (g *quicGuard) noteStreamFrame(f frameSpan) {
	g.frames = append(g.frames, f)
	g.framesWeight += f.weight()
	if read := g.read.Load(); read >= g.highest.Load() {
		g.arrived.Store(read)
	}
	g.arrived.Add(f.end - f.start)
	g.highest.Store(max(g.highest.Load(), f.end))
}

// unread returns about how many of the stream's bytes have arrived, and have not been read.
func (g *quicGuard) unread() int64 {
	return max(0, min(g.arrived.Load(), g.highest.Load())-g.read.Load())
}

func (g *quicGuard) retiresTooMany() bool { return g.retiredDebt > maxRetiredIDs*packetsPerRetiredID }

func (g *quicGuard) hasFewUnreadFrames() bool {
	read := g.read.Load()
	limit := shortPerFrame * (spareFrames + int(max(0, g.highest.Load()-read)/bytesPerFrame))
	if g.framesWeight <= limit {
		return true
	}
	// Forget the frames that have been read, and those that came twice.
	g.frames = slices.DeleteFunc(g.frames, func(f frameSpan) bool { return f.end <= read })
	slices.SortFunc(g.frames, func(a, b frameSpan) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end)) })
	g.frames = slices.Compact(g.frames)
	g.framesWeight = 0
	for _, f := range g.frames {
		g.framesWeight += f.weight()
	}
	// A quarter of the limit must be free again, so that a peer cannot have the list sorted for every packet.
	return g.framesWeight <= limit*3/4
}
