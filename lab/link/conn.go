//go:build linux

package link

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
)

// handshakeBytes is about what each end sends in a TLS handshake.
const handshakeBytes = 2000

// conn is a connection whose bytes arrive when the arbiter says so.
type conn struct {
	// Conn is the real connection, which carries the bytes at once.
	network.Conn
	edge  *Edge
	id    uint64
	route route
	// tap is the file to which reports and orders are copied. It is set only between a donor and a tracker.
	tap tap
	// opens is when the emulated handshake ends. Nothing is sent before then.
	opens time.Duration
	// patience is how long the other end may be silent before the connection fails.
	patience time.Duration

	// writing is held for the whole of a Write.
	writing sync.Mutex

	mu             sync.Mutex
	reader, writer waiter
	// err says why the connection can no longer be used. It is nil while it can.
	err error
	// closed means that this end has closed the connection.
	closed bool
	// answered is when the other end was last known to be reachable.
	answered time.Duration

	// read and arrived count the bytes that Read has returned, and those that the emulated link has delivered.
	read, arrived int64
	// ended means that the other end has closed the connection, so nothing follows the bytes that have arrived.
	ended bool
	// lowWater is set if bytes that come early are left in the socket until they are due.
	lowWater *lowWater
	// ahead is set if bytes that come early are read from the socket at once, and holds them until they are due.
	ahead *readAhead
	// socketErr is the error that ended the real connection.
	socketErr error

	meter   meter
	written int64
	// drained is a time by which the connection's send queue is sure to be empty.
	drained time.Duration
	// admitted means that the arbiter has allowed the blocked Write to return.
	admitted bool
}

func newConn(e *Edge, socket network.Conn, info network.Info, r route) *conn {
	c := &conn{Conn: socket, edge: e, id: info.ID, route: r, patience: tcpSilence, answered: e.clock.now()}
	c.reader.wake = make(chan struct{}, 1)
	c.writer.wake = make(chan struct{}, 1)
	if info.TCP != nil && e.scale >= roomyScale {
		c.lowWater = newLowWater(info.TCP)
	} else {
		c.ahead = new(readAhead)
		go c.readAhead()
	}
	return c
}

// Read returns bytes that have arrived.
func (c *conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(p) > 0 {
		due := p[:min(int64(len(p)), c.arrived-c.read)]
		switch {
		case c.err != nil:
			return 0, c.err
		case len(due) > 0 && !c.ahead.empty():
			n := c.ahead.take(due)
			c.read += int64(n)
			return n, nil
		case len(due) > 0 && c.ahead == nil && c.socketErr == nil:
			if n, err := c.readSocket(due); n > 0 || err != nil {
				return n, err
			}
			continue
		case c.ended && len(due) == 0:
			return 0, io.EOF
		case c.socketErr != nil && c.brokeOpenly():
			return 0, c.socketErr
		}
		if err := c.wait(&c.reader); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// readSocket reads bytes that are due. Of errors it returns only a timeout: any
// other may be the reset of a killed process, which must not be heard.
func (c *conn) readSocket(due []byte) (int, error) {
	c.mu.Unlock()
	n, err := c.lowWater.read(c.Conn, due)
	c.mu.Lock()
	c.read += int64(n)
	if err == nil || os.IsTimeout(err) {
		return n, err
	}
	c.socketErr = err
	return n, nil
}

// brokeOpenly reports whether the end of the real connection is one that the
// reader would learn of now: nothing more can come, and no fault hides that.
// A plain EOF is left to the ended notice, which is on its way.
func (c *conn) brokeOpenly() bool {
	if !c.ahead.empty() {
		return false
	}
	return c.ended || (c.edge.answers(c.route) && c.socketErr != io.EOF) //nolint:errorlint // Read returns it bare
}

// Write sends frames, of which those with weights must be whole, and returns when little enough of them is queued.
func (c *conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	blocked, err := c.announce(p)
	if err != nil {
		return 0, err
	}
	if c.tap != "" {
		c.tap.copy(p)
	}
	// Any other failure comes of a close, which is announced, or of a death, which is silent.
	if n, err := c.Conn.Write(p); os.IsTimeout(err) {
		return n, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for blocked && !c.admitted {
		if err := c.writeErr(); err != nil {
			return len(p), err
		}
		if err := c.wait(&c.writer); err != nil {
			return len(p), err
		}
	}
	return len(p), nil
}

func (c *conn) writeErr() error {
	if c.err == nil && c.ended {
		return syscall.EPIPE
	}
	return c.err
}

// announce posts p's segments, and reports whether the writer must wait to be
// admitted. It need not, and saves a wake-up, if the queue is short even at the
// least share that the connection can get.
func (c *conn) announce(p []byte) (blocked bool, err error) {
	e := c.edge
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.writeErr(); err != nil {
		return false, err
	}
	now := e.clock.now()
	// since is the last time at which the connection's queue is known to have been draining.
	since := now
	if !e.moves(c.route) {
		since = c.answered
	}
	for len(p) > 0 {
		s, n := c.meter.weigh(p)
		if c.written == 0 {
			s.control += handshakeBytes
		}
		p = p[n:]
		c.written += int64(n)
		if e.limited.Load() {
			c.drained = max(c.drained, since) + transferTime(s.cost(e.scale), e.minShare(c.route))
		}
		blocked = len(p) == 0 && c.drained-since > queueLimit
		e.post(segment{conn: c.id, route: c.route, at: max(now, c.opens), end: c.written, size: s, blocked: blocked})
	}
	c.admitted = false
	return blocked, nil
}

// hear takes in a notice from the arbiter.
func (c *conn) hear(n notice) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.answered = n.due
	if n.kind == admitted {
		c.admitted = true
		c.drained = n.due + time.Duration(n.value)
		c.writer.signal()
		return
	}
	c.arrived = n.value
	c.ended = n.kind == ended
	c.reader.signal()
	if c.ended {
		c.writer.signal()
	}
}

// probe fails the connection if its other end has been silent for too long.
func (c *conn) probe(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.edge.answers(c.route):
		c.answered = now
		if c.socketErr != nil && !c.ended && c.ahead.empty() {
			c.fail(c.socketErr) // A partition hid the error until now, or a relay hung up.
		}
	case now-c.answered >= c.patience:
		c.fail(fmt.Errorf("no answer for %v: %w", c.patience, syscall.ETIMEDOUT))
	}
}

func (c *conn) fail(err error) {
	c.err = err
	c.reader.signal()
	c.writer.signal()
}

// Close closes the connection. The other end learns of it after all that was written.
func (c *conn) Close() error {
	c.mu.Lock()
	if !c.closed {
		c.closed = true
		c.fail(net.ErrClosed)
		c.edge.post(segment{conn: c.id, route: c.route, at: max(c.edge.clock.now(), c.opens), end: c.written, last: true})
	}
	c.mu.Unlock()
	c.edge.forget(c)
	return c.Conn.Close()
}
