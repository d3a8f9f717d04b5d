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

// downloadBytes is the size of a write that shows a download. It is more than any refusal, which is all that a stranger gets.
const downloadBytes = 4 << 10

// Write has the connection's bytes counted as the node's once it carries a download.
func (c webConn) Write(b []byte) (int, error) {
	if len(b) >= downloadBytes {
		c.stream.Admit()
	}
	return c.Conn.Write(b)
}

func (c webConn) Close() error {
	c.abort()
	return nil
}
