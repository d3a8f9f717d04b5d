package transport

import (
	"cmp"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/datagram"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A closed stream waits for the other end to close too, for at most lingerTime and
// lingerBytes. Dropping it at once could discard the last bytes written.
const (
	lingerTime  = 3 * time.Second
	lingerBytes = 1 << 20
)

// A Stream is an encrypted byte stream to an authenticated peer, over TCP, QUIC, a datagram session or a relay.
type Stream struct {
	net.Conn
	remote wire.PeerID
	ticket Ticket
	// version is that of the protocol which the peer speaks. It is not known in a datagram session.
	version int
	// sockets are those that made a stream over TCP, and dialled means that they dialled it.
	sockets *Sockets
	dialled bool
	// bond is set if the stream is spread over several TCP connections.
	bond  atomic.Pointer[bond]
	quic  *QUICConn
	tcp   TCPConn
	relay wire.PeerID
	// admit has the stream's bytes counted as the node's. It is nil if they are counted in another way.
	admit func()
	// leave gives up the place that the Admission gave an incoming stream over TCP. It may be called more than once.
	leave func()
	// meter counts the bytes of a stream over TCP or QUIC, and is nil for any other.
	meter *connMeter
	from  func() netip.AddrPort
	// finish half-closes the stream, telling the other end that no more will be sent.
	finish func() error
	abort  func()

	// began is when the stream was registered with its Sockets.
	began time.Time
	// held is the memory that the stream's user keeps for it, including the bytes of a Write that is in progress.
	held atomic.Int64
	// unpaced is the registered stream that this one paces, or nil.
	unpaced *Stream

	// reading is locked during each Read, so that linger waits for one in progress.
	reading sync.Mutex
	// deadline is a lock that is held while a deadline is being set, so that no other deadline replaces the one that
	// Close sets.
	deadline sync.Mutex
	closed   atomic.Bool
}

// Remote returns the peer's id.
func (p *Stream) Remote() wire.PeerID { return p.remote }

// Ticket returns the public key of the named invite that the peer proved in the handshake.
func (p *Stream) Ticket() Ticket { return p.ticket }

// From returns the peer's present address. QUIC lets it change.
func (p *Stream) From() netip.AddrPort { return p.from() }

// Relay returns the node that relays the stream, or zero if it is direct.
func (p *Stream) Relay() wire.PeerID { return p.relay }

// TCP returns the system's socket, if the stream has one of its own.
func (p *Stream) TCP() *net.TCPConn {
	c, _ := p.tcp.(*net.TCPConn)
	return c
}

// Datagrams returns the datagram session that the stream is, or nil.
func (p *Stream) Datagrams() *datagram.Conn {
	c, _ := p.Conn.(*datagram.Conn)
	return c
}

// OverUDP reports whether the stream is a QUIC connection or a datagram session.
func (p *Stream) OverUDP() bool { return p.quic != nil || p.Datagrams() != nil }

// Crawls reports whether the stream is over QUIC, and its path has lately lost much of what was sent even at the lowest rate.
func (p *Stream) Crawls() bool { return p.quic != nil && p.quic.window.crawl.applies() }

// Unread returns about how many bytes have arrived and have not been read, such as those behind a lost
// packet. It is known only over QUIC or a bond, and is otherwise zero.
func (p *Stream) Unread() int64 {
	if b := cmp.Or(p.unpaced, p).bond.Load(); b != nil {
		return b.unread()
	}
	if p.quic == nil {
		return 0
	}
	return p.quic.guard.unread()
}

// Abort frees everything at once. Unlike Close, it may discard what has been written.
func (p *Stream) Abort() { p.abort() }

func (p *Stream) Read(b []byte) (int, error) {
	p.reading.Lock()
	defer p.reading.Unlock()
	if p.closed.Load() {
		return 0, net.ErrClosed
	}
	n, err := p.Conn.Read(b)
	return n, p.explain(err)
}

func (p *Stream) Write(b []byte) (int, error) {
	p.Hold(len(b))
	defer p.Hold(-len(b))
	n, err := p.Conn.Write(b)
	return n, p.explain(err)
}

// explain returns net.ErrClosed for a read or write that Close interrupted, which would otherwise look like a timeout.
func (p *Stream) explain(err error) error {
	if err != nil && p.closed.Load() {
		return net.ErrClosed
	}
	return err
}

func (p *Stream) SetDeadline(t time.Time) error      { return p.set(net.Conn.SetDeadline, t) }
func (p *Stream) SetReadDeadline(t time.Time) error  { return p.set(net.Conn.SetReadDeadline, t) }
func (p *Stream) SetWriteDeadline(t time.Time) error { return p.set(net.Conn.SetWriteDeadline, t) }

func (p *Stream) set(deadline func(net.Conn, time.Time) error, t time.Time) error {
	p.deadline.Lock()
	defer p.deadline.Unlock()
	if p.closed.Load() {
		return net.ErrClosed
	}
	return deadline(p.Conn, t)
}

// Close does not block. What has been written is still delivered, if that is quick.
func (p *Stream) Close() error {
	p.deadline.Lock()
	defer p.deadline.Unlock()
	if !p.closed.Swap(true) {
		// A deadline in the past interrupts any read or write. Setting it fails only if the stream is already broken.
		_ = p.Conn.SetDeadline(time.Unix(1, 0))
		go p.linger()
	}
	return nil
}

func (p *Stream) linger() {
	defer p.abort()
	p.reading.Lock()
	defer p.reading.Unlock()
	if p.finish() == nil && p.Conn.SetReadDeadline(time.Now().Add(lingerTime)) == nil {
		// Discard what arrives until the other end closes. Any error ends the wait just as well.
		_, _ = io.CopyN(io.Discard, p.Conn, lingerBytes)
	}
}

// Tunnel returns a stream that runs inside a connection to a relay, and still needs its own
// TLS handshake. Its other end counts as being at the address far.
func Tunnel(leg *Stream, far netip.Addr) *Stream {
	from := netip.AddrPortFrom(far, 0)
	return &Stream{
		Conn:   leg,
		relay:  leg.remote,
		from:   func() netip.AddrPort { return from },
		finish: leg.finish,
		abort:  leg.abort,
	}
}
