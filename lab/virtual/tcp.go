//go:build linux

package virtual

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/lab/scenario"
	"github.com/kestrel-commons/kestrel/lab/virtual/clock"
)

// This TCP behaves as Linux's does by default, in what decides its rate and its failures. Its headers are its own.
//
//	tcp.go          ports, and the segments that belong to no connection
//	tcpconn.go      a connection's life, and its socket
//	tcpsender.go    sending, acknowledgements, and repeating what was lost (RACK, with a tail loss probe)
//	tcpreceiver.go  reassembly, and what to acknowledge
//	cubic.go        the congestion window

const (
	// tcpHeaderBytes is the size of the headers of IP and TCP, with timestamps.
	tcpHeaderBytes = 52
	// segmentDataBytes is the most data in a segment, under the limit that the product sets.
	segmentDataBytes = 1208
)

type segmentKind uint8

const (
	// plain carries data, an acknowledgement or both.
	plain segmentKind = iota
	// probe asks for an acknowledgement, as a keep-alive or a probe of a closed window does.
	probe
	syn
	synAck
	reset
)

// A tcpHeader begins each segment.
type tcpHeader struct {
	kind segmentKind
	// fin means that the stream ends after this segment. The end counts as one byte.
	fin bool
	// conn is a random number that tells this connection from an earlier one between the same ports.
	conn uint64
	// offset is that of the segment's data in its stream.
	offset int64
	// acked is how much the sender has received in order, and limit how much it has room for.
	acked, limit int64
	// sacked holds some of the ranges that the sender has received beyond that, the latest first.
	sacked [3]span
	// sentAt is the segment's timestamp, and echo that of the earliest one that it acknowledges.
	sentAt, echo time.Duration
}

type span struct{ from, to int64 }

type tcpKey struct {
	remote    endpoint
	localPort uint16
}

// tcpStack holds a node's TCP connections. The Stack's lock guards it.
type tcpStack struct {
	stack    *Stack
	conns    map[tcpKey]*tcpConn
	listener *tcpListener
	// touched lists the connections that have received segments in this tick.
	touched []*tcpConn
}

func (t *tcpStack) send(key tcpKey, h *tcpHeader, data []byte, now time.Duration) {
	w := &t.stack.wire
	h.sentAt = now
	e := envelope{
		from: endpoint{int32(w.id), key.localPort}, toPort: key.remote.port, isTCP: true,
		payloadBytes: uint16(len(data)), wireBytes: uint16(len(data) + tcpHeaderBytes),
	}
	w.send(e, key.remote.node, bytesOf(h), data, now)
}

func (t *tcpStack) receive(k *packet, now time.Duration) {
	var h tcpHeader
	copy(bytesOf(&h), k.bytes())
	key := tcpKey{k.from, k.toPort}
	c := t.conns[key]
	switch {
	case c != nil && c.id == h.conn:
		c.receive(&h, k.bytes()[unsafe.Sizeof(h):], now)
		if !c.touched {
			c.touched = true
			t.touched = append(t.touched, c)
		}
	case h.kind == reset:
	case h.kind == syn && t.stack.router.kind != scenario.Open:
	case h.kind == syn && c == nil && k.toPort == port && t.listener != nil:
		t.newConn(key, h.conn, synReceived).sendHandshake(now)
	default:
		t.send(key, &tcpHeader{kind: reset, conn: h.conn}, nil, now)
	}
}

// flush answers the segments of one tick together, as a kernel does those that its network card has joined.
func (t *tcpStack) flush(now time.Duration) {
	for _, c := range t.touched {
		c.touched = false
		c.transmit(now)
	}
	clear(t.touched)
	t.touched = t.touched[:0]
}

// DialTCP implements transport.Stack.
func (s *Stack) DialTCP(ctx context.Context, addr netip.AddrPort) (transport.TCPConn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := tcpKey{endpointOf(addr, s.wire.nodes), ephemeralPort()}
	for s.tcp.conns[key] != nil {
		key.localPort = ephemeralPort()
	}
	c := s.tcp.newConn(key, rand.Uint64(), synSent)
	c.sendHandshake(clock.Now())
	defer context.AfterFunc(ctx, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if c.state == synSent {
			c.end(ctx.Err())
		}
	})()
	_ = c.writer.await(func() bool { return c.state != synSent }) // Nobody else has the connection, to close it or set a deadline.
	if c.err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(addr), Err: c.err}
	}
	return c, nil
}

type tcpListener struct {
	stack    *Stack
	acceptor waiter
	backlog  queue[*tcpConn]
}

// ListenTCP implements transport.Stack.
func (s *Stack) ListenTCP(addr netip.AddrPort) (net.Listener, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tcp.listener != nil || addr != s.localAddr(port) {
		return nil, syscall.EADDRNOTAVAIL
	}
	s.tcp.listener = &tcpListener{stack: s}
	s.tcp.listener.acceptor.changed.L = &s.mu
	return s.tcp.listener, nil
}

func (l *tcpListener) Accept() (net.Conn, error) {
	l.stack.mu.Lock()
	defer l.stack.mu.Unlock()
	if err := l.acceptor.await(func() bool { return l.backlog.length() > 0 }); err != nil {
		return nil, err
	}
	return l.backlog.pop(), nil
}

func (l *tcpListener) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.stack.localAddr(port)) }

func (l *tcpListener) Close() error {
	l.stack.mu.Lock()
	defer l.stack.mu.Unlock()
	l.acceptor.close()
	for l.backlog.length() > 0 {
		l.backlog.pop().abort(net.ErrClosed)
	}
	l.stack.tcp.listener = nil
	return nil
}
