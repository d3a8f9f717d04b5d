//go:build linux

package virtual

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/virtual/clock"
)

// These are Linux's defaults, and Go's for keep-alives.
const (
	maxHandshakeTries = 7
	// orphanLife is how long a closed connection waits for its peer to close.
	orphanLife = time.Minute

	keepAliveInterval = 15 * time.Second
	maxKeepAlives     = 9
)

type tcpState uint8

const (
	synSent tcpState = iota
	synReceived
	established
	ended
)

// A tcpConn is one end of a connection. It implements transport.TCPConn. The Stack's lock guards it.
type tcpConn struct {
	tcp   *tcpStack
	key   tcpKey
	id    uint64
	state tcpState
	// err is why the connection has ended, or nil if both ends closed it.
	err     error
	touched bool

	reader, writer waiter
	sender         tcpSender
	receiver       tcpReceiver

	// timer fires at timerAt, which is no later than anything is due.
	timer   *time.Timer
	timerAt time.Duration
	// handshakeAt is when the handshake was last sent, and heardAt when anything last came.
	handshakeAt, heardAt time.Duration
	// unanswered counts the handshakes or keep-alives that have been sent since.
	unanswered int
	// keepAliveIdle is how long the connection is idle before it sends keep-alives, or zero if it sends none.
	keepAliveIdle time.Duration
	// orphanedAt is when the socket was closed.
	orphanedAt   time.Duration
	resetOnClose bool
}

func (t *tcpStack) newConn(key tcpKey, id uint64, state tcpState) *tcpConn {
	c := &tcpConn{tcp: t, key: key, id: id, state: state, sender: newTCPSender(), receiver: newTCPReceiver(), timerAt: never}
	c.reader.changed.L = &t.stack.mu
	c.writer.changed.L = &t.stack.mu
	c.timer = time.AfterFunc(never, c.onTimer)
	t.conns[key] = c
	return c
}

func (c *tcpConn) sendHandshake(now time.Duration) {
	kind := syn
	if c.state == synReceived {
		kind = synAck
	}
	c.tcp.send(c.key, &tcpHeader{kind: kind, conn: c.id}, nil, now)
	c.handshakeAt = now
	c.unanswered++
	c.setTimer(now)
}

// send sends a segment, which also acknowledges all that has come.
func (c *tcpConn) send(h tcpHeader, data []byte, now time.Duration) {
	h.conn = c.id
	c.receiver.acknowledge(&h)
	c.tcp.send(c.key, &h, data, now)
}

func (c *tcpConn) receive(h *tcpHeader, data []byte, now time.Duration) {
	switch {
	case h.kind == reset && c.state == synSent:
		c.end(syscall.ECONNREFUSED)
		return
	case h.kind == reset:
		c.end(syscall.ECONNRESET)
		return
	case h.kind == syn:
		if c.state == synReceived {
			c.sendHandshake(now)
		}
		return
	case c.state == synReceived && c.tcp.listener == nil, c.reader.closed && len(data) > 0:
		c.abort(net.ErrClosed)
		return
	case c.state != established:
		c.establish(now)
	}
	c.heardAt = now
	c.unanswered = 0
	if h.kind != plain {
		c.receiver.ackAt = now
	}
	if h.kind != synAck {
		c.sender.takeAck(h, now)
		c.receiver.take(h, data, now)
	}
	c.reader.changed.Broadcast()
	c.writer.changed.Broadcast()
}

func (c *tcpConn) establish(now time.Duration) {
	if c.unanswered == 1 {
		c.sender.sampleRoundTrip(now - c.handshakeAt)
	}
	if c.state == synReceived {
		c.tcp.listener.backlog.push(c)
		c.tcp.listener.acceptor.changed.Signal()
	}
	c.state = established
}

// transmit sends all that may be sent now.
func (c *tcpConn) transmit(now time.Duration) {
	if c.state == established {
		c.sender.transmit(now, c.send)
		if c.receiver.ackAt <= now {
			c.send(tcpHeader{}, nil, now)
		}
		if c.sender.isFinished() && c.receiver.isFinished() {
			c.end(nil)
		}
	}
	c.setTimer(now)
}

// dueAt returns when each of the connection's own timers is due.
func (c *tcpConn) dueAt() (handshake, keepAlive, orphan time.Duration) {
	if c.state != established {
		return c.handshakeAt + time.Second<<(c.unanswered-1), never, never
	}
	keepAlive = never
	orphan = never
	if c.keepAliveIdle > 0 && c.sender.dueAt == never {
		keepAlive = c.heardAt + c.keepAliveIdle + time.Duration(c.unanswered)*keepAliveInterval
	}
	if c.reader.closed && c.sender.isFinished() {
		orphan = c.orphanedAt + orphanLife
	}
	return never, keepAlive, orphan
}

func (c *tcpConn) setTimer(now time.Duration) {
	if c.state == ended {
		return
	}
	handshake, keepAlive, orphan := c.dueAt()
	if due := min(handshake, keepAlive, orphan, c.sender.dueAt, c.receiver.ackAt); due < c.timerAt {
		c.timerAt = due
		c.timer.Reset(due - now)
	}
}

func (c *tcpConn) onTimer() {
	c.tcp.stack.mu.Lock()
	defer c.tcp.stack.mu.Unlock()
	if c.state == ended {
		return
	}
	now := clock.Now()
	c.timerAt = never
	switch handshake, keepAlive, orphan := c.dueAt(); {
	case handshake <= now && c.unanswered < maxHandshakeTries:
		c.sendHandshake(now)
	case keepAlive <= now && c.unanswered < maxKeepAlives:
		c.unanswered++
		c.send(tcpHeader{kind: probe}, nil, now)
	case min(handshake, keepAlive, orphan) <= now:
		c.end(syscall.ETIMEDOUT)
	case c.sender.dueAt <= now:
		if !c.sender.timeOut(now, c.send) {
			c.end(syscall.ETIMEDOUT)
		}
	}
	c.transmit(now)
}

// abort resets the connection.
func (c *tcpConn) abort(err error) {
	if c.state != ended {
		c.send(tcpHeader{kind: reset}, nil, clock.Now())
		c.end(err)
	}
}

func (c *tcpConn) end(err error) {
	c.state = ended
	c.err = err
	c.timer.Stop()
	delete(c.tcp.conns, c.key)
	c.reader.changed.Broadcast()
	c.writer.changed.Broadcast()
}

// failure wraps an error in the same way as package net.
func (c *tcpConn) failure(call string, err error) error {
	if _, isErrno := errors.AsType[syscall.Errno](err); isErrno {
		err = os.NewSyscallError(call, err)
	}
	return &net.OpError{Op: call, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

func (c *tcpConn) Read(b []byte) (int, error) {
	c.tcp.stack.mu.Lock()
	defer c.tcp.stack.mu.Unlock()
	r := &c.receiver
	err := c.reader.await(func() bool { return r.unread.length() > 0 || r.isFinished() || c.state == ended })
	switch {
	case err != nil:
		return 0, c.failure("read", err)
	case r.unread.length() > 0:
		now := clock.Now()
		n := r.read(b, now)
		c.transmit(now)
		return n, nil
	case r.isFinished():
		return 0, io.EOF
	default:
		return 0, c.failure("read", c.err)
	}
}

func (c *tcpConn) Write(b []byte) (written int, _ error) {
	c.tcp.stack.mu.Lock()
	defer c.tcp.stack.mu.Unlock()
	s := &c.sender
	for written < len(b) {
		err := c.writer.await(func() bool { return s.room() > 0 || s.closed || c.state == ended })
		switch {
		case err != nil:
			return written, c.failure("write", err)
		case c.err != nil:
			return written, c.failure("write", c.err)
		case s.closed:
			return written, c.failure("write", syscall.EPIPE)
		}
		n := min(len(b)-written, s.room())
		s.unacked.push(b[written:][:n]...)
		written += n
		c.transmit(clock.Now())
	}
	return written, nil
}

func (c *tcpConn) CloseWrite() error {
	c.tcp.stack.mu.Lock()
	defer c.tcp.stack.mu.Unlock()
	c.sender.closed = true
	c.transmit(clock.Now())
	return nil
}

func (c *tcpConn) Close() error {
	c.tcp.stack.mu.Lock()
	defer c.tcp.stack.mu.Unlock()
	if c.reader.closed {
		return c.failure("close", net.ErrClosed)
	}
	c.reader.close()
	c.writer.close()
	if c.resetOnClose || c.receiver.unread.length() > 0 {
		c.abort(net.ErrClosed)
	}
	c.orphanedAt = clock.Now()
	c.sender.closed = true
	c.transmit(c.orphanedAt)
	return nil
}

func (c *tcpConn) SetLinger(seconds int) error {
	c.tcp.stack.mu.Lock()
	defer c.tcp.stack.mu.Unlock()
	c.resetOnClose = seconds == 0
	return nil
}

func (c *tcpConn) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	c.tcp.stack.mu.Lock()
	defer c.tcp.stack.mu.Unlock()
	c.keepAliveIdle = 0
	if config.Enable {
		c.keepAliveIdle = max(config.Idle, keepAliveInterval)
	}
	c.setTimer(clock.Now())
	return nil
}

// SetTCPOption takes the options of Linux's that the product sets. The congestion control is always Cubic, as on kernel links.
func (c *tcpConn) SetTCPOption(option, value int) {
	c.tcp.stack.mu.Lock()
	defer c.tcp.stack.mu.Unlock()
	switch option {
	case unix.TCP_NOTSENT_LOWAT:
		c.sender.maxUnsentBytes = value
	case unix.TCP_RTO_MIN_US:
		c.sender.minTimeout = time.Duration(value) * time.Microsecond
	}
}

// TCPInfo fills in the fields that the product reads.
func (c *tcpConn) TCPInfo() (*unix.TCPInfo, error) {
	c.tcp.stack.mu.Lock()
	defer c.tcp.stack.mu.Unlock()
	if c.reader.closed {
		return nil, net.ErrClosed
	}
	info := c.sender.info()
	switch {
	case c.state == ended:
		info.State = unix.BPF_TCP_CLOSE
	case c.sender.closed:
		info.State = unix.BPF_TCP_FIN_WAIT1
	case c.receiver.isFinished():
		info.State = unix.BPF_TCP_CLOSE_WAIT
	default:
		info.State = unix.BPF_TCP_ESTABLISHED
	}
	return info, nil
}

func (*tcpConn) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }

func (c *tcpConn) SetReadDeadline(t time.Time) error  { return c.reader.setDeadline(t) }
func (c *tcpConn) SetWriteDeadline(t time.Time) error { return c.writer.setDeadline(t) }

func (c *tcpConn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

func (c *tcpConn) LocalAddr() net.Addr {
	return net.TCPAddrFromAddrPort(c.tcp.stack.localAddr(c.key.localPort))
}

func (c *tcpConn) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.key.remote.addrPort()) }
