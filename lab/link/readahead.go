//go:build linux

package link

import "bytes"

// roomyScale is the scale from which a socket's buffers hold all that a link
// can have under way: 150 ms of 1 Gbit/s is then 75 kB.
const roomyScale = 250

// readAhead holds what has come out of the socket early; the sender's queue limit
// bounds it. Leaving bytes in the socket is cheaper, but below roomyScale they
// would fill it and hold the sender under the link's rate, and QUIC and circuits
// lose unread bytes when they end.
type readAhead struct{ pieces [][]byte }

func (r *readAhead) empty() bool { return r == nil || len(r.pieces) == 0 }

func (r *readAhead) take(p []byte) (n int) {
	for n < len(p) && len(r.pieces) > 0 {
		k := copy(p[n:], r.pieces[0])
		r.pieces[0] = r.pieces[0][k:]
		if len(r.pieces[0]) == 0 {
			r.pieces[0] = nil
			r.pieces = r.pieces[1:]
		}
		n += k
	}
	return n
}

// readAhead empties the socket into c.ahead until it ends.
func (c *conn) readAhead() {
	const least, most = 1 << 10, 16 << 10 // The largest size is that of one TLS record.
	buf := make([]byte, int(max(least, most/c.edge.scale)))
	for {
		n, err := c.Conn.Read(buf)
		c.mu.Lock()
		if n > 0 {
			c.ahead.pieces = append(c.ahead.pieces, bytes.Clone(buf[:n]))
		}
		c.socketErr = err
		if err != nil || c.arrived > c.read {
			c.reader.signal()
		}
		c.mu.Unlock()
		if err != nil {
			return
		}
	}
}
