package httprange

import (
	"net"
	"sync"
	"sync/atomic"
)

// tcpHandshakeBytes is about what opening and closing a connection costs in each direction.
const tcpHandshakeBytes = 200

// overhead counts the bytes that cross a Client's connections and are not read by its caller: requests, headers, TLS
// handshakes, and answers that nobody wanted.
type overhead struct {
	sentBytes atomic.Int64
	// receivedBytes is negative while the caller is reading bytes that had been buffered, and have already been taken.
	receivedBytes atomic.Int64
}

// TakeOverhead returns what the Client has sent and received since the last call, apart from the ranges that were read.
func (c *Client) TakeOverhead() (sentBytes, receivedBytes int64) {
	for {
		receivedBytes = c.overhead.receivedBytes.Load()
		if receivedBytes <= 0 || c.overhead.receivedBytes.CompareAndSwap(receivedBytes, 0) {
			return c.overhead.sentBytes.Swap(0), max(receivedBytes, 0)
		}
	}
}

// Waste counts as overhead some bytes of a range that the caller has read, but has had to throw away.
func (f *File) Waste(bytes int) { f.client.overhead.receivedBytes.Add(int64(bytes)) }

type countedConn struct {
	net.Conn
	counts  *overhead
	closing sync.Once
	// unanswered means that nothing has been read since the last write.
	unanswered atomic.Bool
	// cancelReset stops waiting for a halt at which to reset the connection.
	cancelReset func() bool
}

func (c *countedConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.counts.receivedBytes.Add(int64(n))
	if n > 0 {
		c.unanswered.Store(false)
	}
	return n, err
}

func (c *countedConn) Write(p []byte) (int, error) {
	c.unanswered.Store(true)
	n, err := c.Conn.Write(p)
	c.counts.sentBytes.Add(int64(n))
	return n, err
}

// Close also counts what has arrived and will never be read, as when a server sends a whole file in place of a range.
func (c *countedConn) Close() error {
	c.closing.Do(func() { c.counts.receivedBytes.Add(unreadBytes(c.Conn)) })
	c.cancelReset()
	// After an ordinary close, the system would go on repeating a request to a silent server, even in a later pause.
	if tcp, ok := c.Conn.(*net.TCPConn); ok && c.unanswered.Load() {
		_ = tcp.SetLinger(0) // That fails only if the connection is closed already.
	}
	return c.Conn.Close()
}
