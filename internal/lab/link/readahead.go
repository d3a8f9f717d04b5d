//go:build linux

package link

import (
	"bytes"

	"github.com/kestrel-commons/kestrel/internal/network"
)

// roomyScale is the scale from which a socket's buffers hold all that a link
// can have under way: 150 ms of 1 Gbit/s is then 75 kB.
const roomyScale = 250

// needsReadAhead reports whether bytes cannot be left in the socket until they
// are due, which is cheaper. At small scales they would fill it, and hold the
// sender below the link's rate; and a punched or relayed connection can end
// without its other end's doing, and lose them.
func needsReadAhead(path network.Path, scale float64) bool {
	return scale < roomyScale || path == network.Punched || path == network.Relayed
}

// readAhead holds what has come out of the socket early. The sender's queue
// limit bounds it.
type readAhead struct{ pieces [][]byte }

func (r *readAhead) empty() bool { return r == nil || len(r.pieces) == 0 }

func (r *readAhead) take(p []byte) (n int) {
	for n < len(p) && len(r.pieces) > 0 {
		k := copy(p[n:], r.pieces[0])
		if r.pieces[0] = r.pieces[0][k:]; len(r.pieces[0]) == 0 {
			r.pieces[0] = nil
			r.pieces = r.pieces[1:]
		}
		n += k
	}
	return n
}

// readAhead empties the socket into c.ahead until it ends.
func (c *conn) readAhead() {
	const least, most = 1 << 10, 16 << 10 // a TLS record
	buf := make([]byte, int(max(least, most/c.edge.scale)))
	for {
		n, err := c.Conn.Read(buf)
		c.mu.Lock()
		if n > 0 {
			c.ahead.pieces = append(c.ahead.pieces, bytes.Clone(buf[:n]))
		}
		if c.socketErr = err; err != nil || c.arrived > c.read {
			c.reader.signal()
		}
		c.mu.Unlock()
		if err != nil {
			return
		}
	}
}
