package transport

import (
	"errors"
	"net"
	"os"

	"github.com/kestrel-commons/kestrel/internal/network/lean"
)

// Park lets the reader of a mostly idle stream wait cheaply. If Read would block, it reports true, and calls
// resume in another goroutine once there is something to read. Over QUIC or a circuit it always reports false.
//
// Over TCP a goroutine has to wait, but it allocates nothing before it does. One that allocates during a garbage
// collection takes credit for 64 kB of marking, and gives it back only when it exits. A tracker's thousands
// of readers would take all that the collector earns, and everybody else would have to stop and mark.
func (p *Stream) Park(resume func()) bool {
	if stream, ok := p.Conn.(*lean.Stream); ok {
		return stream.Park(resume)
	}
	if p.beneath == nil || p.hasBuffered() {
		return false
	}
	go func() {
		p.reading.Lock()
		_ = p.beneath.ahead.fill(p.beneath.Conn) // a failure will recur in Read
		p.reading.Unlock()
		resume()
	}()
	return true
}

// hasBuffered reports whether TLS can return a byte, or an error, without reading from the socket.
func (p *Stream) hasBuffered() bool {
	p.reading.Lock()
	defer p.reading.Unlock()
	p.beneath.shut = true
	err := p.ahead.fill(p.Conn)
	p.beneath.shut = false
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// A valve is between TLS and a TCP socket. The Stream's reading lock guards it.
type valve struct {
	net.Conn
	ahead lookahead
	shut  bool // reads time out at once, which TLS survives
}

func (v *valve) Read(b []byte) (int, error) {
	if v.shut && !v.ahead.full {
		return 0, os.ErrDeadlineExceeded
	}
	return v.ahead.read(v.Conn, b)
}

// A lookahead holds a byte that was read only to see whether there is one.
type lookahead struct {
	held [1]byte
	full bool
}

func (l *lookahead) fill(from net.Conn) error {
	if l.full {
		return nil
	}
	n, err := from.Read(l.held[:])
	l.full = n > 0
	return err
}

func (l *lookahead) read(from net.Conn, b []byte) (int, error) {
	if !l.full || len(b) == 0 {
		return from.Read(b)
	}
	b[0], l.full = l.held[0], false
	return 1, nil
}
