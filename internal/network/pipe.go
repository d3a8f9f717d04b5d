package network

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A closed pipe is kept until the other end closes too, within these limits:
// dropping it at once could discard our last words.
const (
	lingerTime  = 3 * time.Second
	lingerBytes = 1 << 20
)

// A pipe is an encrypted byte stream to a proven peer, over TCP, QUIC or a circuit.
type pipe struct {
	net.Conn
	remote wire.PeerID
	ticket Ticket                // of the invite that it has shown
	quic   *quicConn             // the connection, if it is a stream of one
	tcp    *net.TCPConn          // the socket, if it has one of its own
	relay  wire.PeerID           // of a circuit
	from   func() netip.AddrPort // the other end's address now; QUIC lets it change
	finish func() error          // tells the other end that no more will come
	abort  func()                // frees everything at once

	reading  sync.Mutex // so that linger waits for a Read in progress
	deadline sync.Mutex // so that no deadline undoes the one that Close sets
	closed   atomic.Bool
}

func (p *pipe) udp() bool { return p.quic != nil }

func (p *pipe) Read(b []byte) (int, error) {
	p.reading.Lock()
	defer p.reading.Unlock()
	if p.closed.Load() {
		return 0, net.ErrClosed
	}
	n, err := p.Conn.Read(b)
	return n, p.explain(err)
}

func (p *pipe) Write(b []byte) (int, error) {
	n, err := p.Conn.Write(b)
	return n, p.explain(err)
}

// explain keeps a call that Close has interrupted from looking like a timeout.
func (p *pipe) explain(err error) error {
	if err != nil && p.closed.Load() {
		return net.ErrClosed
	}
	return err
}

func (p *pipe) SetDeadline(t time.Time) error      { return p.set(net.Conn.SetDeadline, t) }
func (p *pipe) SetReadDeadline(t time.Time) error  { return p.set(net.Conn.SetReadDeadline, t) }
func (p *pipe) SetWriteDeadline(t time.Time) error { return p.set(net.Conn.SetWriteDeadline, t) }

func (p *pipe) set(deadline func(net.Conn, time.Time) error, t time.Time) error {
	p.deadline.Lock()
	defer p.deadline.Unlock()
	if p.closed.Load() {
		return net.ErrClosed
	}
	return deadline(p.Conn, t)
}

func (p *pipe) Close() error {
	p.deadline.Lock()
	defer p.deadline.Unlock()
	if !p.closed.Swap(true) {
		_ = p.Conn.SetDeadline(time.Unix(1, 0)) // fails only if the pipe is already broken
		go p.linger()
	}
	return nil
}

func (p *pipe) linger() {
	defer p.abort()
	p.reading.Lock()
	defer p.reading.Unlock()
	if p.finish() == nil && p.Conn.SetReadDeadline(time.Now().Add(lingerTime)) == nil {
		_, _ = io.CopyN(io.Discard, p.Conn, lingerBytes) // however it ends, we are done
	}
}

// An opening is the first thing said on a pipe. It is not answered, so it costs
// no round trip: a peer that does not want the pipe closes it.
type opening struct {
	Protocol Protocol
	Path     Path
	Probes   bool        // the governors at both ends are to probe each other
	Token    uint64      // of the call, for callBack; otherwise it names the Conn
	Target   wire.PeerID // for circuitHop
	Caller   [16]byte    // for circuitStop: the first address of the caller's subnet
}

// open sends o, and gives the pipe up if it cannot.
func (p *pipe) open(o opening) error {
	// A new pipe's buffer is empty, so this cannot block.
	err := binary.Write(p, binary.BigEndian, o)
	if err != nil {
		p.abort()
	}
	return err
}

// opened waits for the other end's opening.
func (p *pipe) opened(ctx context.Context) (opening, error) {
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, p.abort)()
	return readOpening(p)
}

func readOpening(r io.Reader) (opening, error) {
	var o opening
	if err := binary.Read(r, binary.BigEndian, &o); err != nil {
		return opening{}, err
	}
	if o.Path > Relayed {
		return opening{}, fmt.Errorf("%w: opening with path %d", wire.ErrMalformed, uint8(o.Path))
	}
	return o, nil
}
