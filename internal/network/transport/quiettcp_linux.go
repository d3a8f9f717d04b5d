//go:build !race

package transport

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A quietTCPConn reads and writes without telling the Go runtime that it is in a system call, which is safe because the socket never blocks.
// Telling it wakes the runtime's monitor thread, and in a mostly idle process that costs more than the call does.
//
// Builds with the race detector do without it, since the detector learns from ordinary calls that a write comes before its read.
type quietTCPConn struct {
	*net.TCPConn
	raw              syscall.RawConn
	reading, writing tcpCall
}

// A tcpCall is a read or a write in progress. It is kept so that neither allocates.
type tcpCall struct {
	mu    sync.Mutex
	try   func(fd uintptr) (done bool)
	rest  []byte
	errno syscall.Errno
}

func quietTCP(c *net.TCPConn) net.Conn {
	raw, err := c.SyscallConn()
	if err != nil {
		return c
	}
	q := &quietTCPConn{TCPConn: c, raw: raw}
	q.reading.try = func(fd uintptr) bool { return q.reading.step(unix.SYS_READ, fd) != unix.EAGAIN }
	q.writing.try = func(fd uintptr) bool {
		for len(q.writing.rest) > 0 && q.writing.step(unix.SYS_WRITE, fd) == 0 {
		}
		return q.writing.errno != unix.EAGAIN
	}
	return q
}

func (c *tcpCall) step(call, fd uintptr) syscall.Errno {
	var n int
	n, c.errno = transfer(call, fd, c.rest)
	c.rest = c.rest[n:]
	return c.errno
}

func (c *quietTCPConn) Read(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	c.reading.mu.Lock()
	defer c.reading.mu.Unlock()
	c.reading.rest = b
	err = c.raw.Read(c.reading.try)
	n = len(b) - len(c.reading.rest)
	switch {
	case err != nil:
		return 0, err
	case c.reading.errno != 0:
		return 0, c.failure("read", c.reading.errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (c *quietTCPConn) Write(b []byte) (written int, err error) {
	c.writing.mu.Lock()
	defer c.writing.mu.Unlock()
	c.writing.rest = b
	c.writing.errno = 0
	err = c.raw.Write(c.writing.try)
	if err == nil && c.writing.errno != 0 {
		err = c.failure("write", c.writing.errno)
	}
	return len(b) - len(c.writing.rest), err
}

// failure returns the error that package net would.
func (c *quietTCPConn) failure(call string, errno syscall.Errno) error {
	return &net.OpError{Op: call, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(call, errno)}
}

// transfer makes the system call read or write. It returns no bytes with an error.
func transfer(call, fd uintptr, b []byte) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(unsafe.SliceData(b))), uintptr(len(b)))
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
