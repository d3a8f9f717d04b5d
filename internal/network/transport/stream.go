package transport

import (
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/datagram"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A closed stream is kept until the other end closes too, within these limits:
// dropping it at once could discard our last words.
const (
	lingerTime  = 3 * time.Second
	lingerBytes = 1 << 20
)

// A Stream is an encrypted byte stream to a proven peer, over TCP, QUIC, a datagram session or a circuit.
type Stream struct {
	net.Conn
	remote wire.PeerID
	ticket Ticket
	quic   *QUICConn
	tcp    *net.TCPConn
	relay  wire.PeerID
	from   func() netip.AddrPort
	finish func() error // tells the other end that no more will come
	abort  func()

	reading  sync.Mutex // so that linger waits for a Read in progress
	deadline sync.Mutex // so that no deadline undoes the one that Close sets
	closed   atomic.Bool
}

// Remote returns the peer's id.
func (p *Stream) Remote() wire.PeerID { return p.remote }

// Ticket returns that of the invite that the peer has shown.
func (p *Stream) Ticket() Ticket { return p.ticket }

// From returns the peer's present address. QUIC lets it change.
func (p *Stream) From() netip.AddrPort { return p.from() }

// Relay returns the node that carries a Tunnel, and otherwise zero.
func (p *Stream) Relay() wire.PeerID { return p.relay }

// TCP returns the socket, if the stream has one of its own.
func (p *Stream) TCP() *net.TCPConn { return p.tcp }

// Datagrams returns the datagram session that the stream is, or nil.
func (p *Stream) Datagrams() *datagram.Conn {
	c, _ := p.Conn.(*datagram.Conn)
	return c
}

// OverUDP reports whether the stream is a QUIC connection or a datagram session.
func (p *Stream) OverUDP() bool { return p.quic != nil || p.Datagrams() != nil }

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
	n, err := p.Conn.Write(b)
	return n, p.explain(err)
}

// explain keeps a call that Close has interrupted from looking like a timeout.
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
		_ = p.Conn.SetDeadline(time.Unix(1, 0)) // fails only if the stream is already broken
		go p.linger()
	}
	return nil
}

func (p *Stream) linger() {
	defer p.abort()
	p.reading.Lock()
	defer p.reading.Unlock()
	if p.finish() == nil && p.Conn.SetReadDeadline(time.Now().Add(lingerTime)) == nil {
		_, _ = io.CopyN(io.Discard, p.Conn, lingerBytes) // however it ends, we are done
	}
}

// Tunnel makes a stream, not yet secure, that runs inside a leg to a relay.
// Its far end counts as being at the address far.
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
