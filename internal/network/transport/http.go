package transport

import (
	"io"
	"net"
	"sync"
	"time"
)

// tlsHandshake is the first byte that any TLS client sends.
const tlsHandshake = 0x16

// divertHTTP hands a new TCP connection that does not begin with TLS to Config.OnHTTP. It
// reports whether the stream has been handed over or closed.
func (s *Sockets) divertHTTP(p *Stream) (gone bool) {
	if s.onHTTP == nil {
		return false
	}
	c := &replayConn{Conn: p.Conn, first: make([]byte, 1)}
	// If setting the deadline fails, so does the read that follows.
	_ = c.SetReadDeadline(time.Now().Add(HandshakeTimeout))
	if _, err := io.ReadFull(p.Conn, c.first); err != nil {
		p.Abort()
		return true
	}
	_ = c.SetReadDeadline(time.Time{})
	if c.first[0] == tlsHandshake {
		p.Conn = c
		return false
	}
	s.onHTTP(webConn{c, p, sync.OnceFunc(p.Abort)})
	return true
}

// A replayConn returns the byte that was read to detect TLS, and then the rest of the connection.
type replayConn struct {
	net.Conn
	first []byte
}

func (c *replayConn) Read(b []byte) (int, error) {
	if len(c.first) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.first)
	c.first = c.first[n:]
	return n, nil
}

// A webConn is an HTTP connection that releases its slot in the Admission when it is closed.
type webConn struct {
	net.Conn
	stream *Stream
	abort  func()
}

// LocalAddr returns an address that also has the stream's method Admit. It is all of a connection that an HTTP
// handler can reach, and only the handler knows whether the visitor is a stranger.
func (c webConn) LocalAddr() net.Addr { return visitedAddr{c.Conn.LocalAddr(), c.stream} }

type visitedAddr struct {
	net.Addr
	stream *Stream
}

// Admit has the connection's bytes, past and future, counted as the node's.
func (a visitedAddr) Admit() { a.stream.Admit() }

func (c webConn) Close() error {
	c.abort()
	return nil
}
