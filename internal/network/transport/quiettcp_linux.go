//go:build !race

package transport

import (
	"io"
	"net"
	"os"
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
	raw syscall.RawConn
}

func quietTCP(c *net.TCPConn) net.Conn {
	raw, err := c.SyscallConn()
	if err != nil {
		return c
	}
	return quietTCPConn{c, raw}
}

func (c quietTCPConn) Read(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) (done bool) {
		n, errno = transfer(unix.SYS_READ, fd, b)
		return errno != unix.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, c.failure("read", errno)
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

func (c quietTCPConn) Write(b []byte) (written int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) (done bool) {
		for errno = 0; written < len(b) && errno == 0; {
			var n int
			n, errno = transfer(unix.SYS_WRITE, fd, b[written:])
			written += n
		}
		return errno != unix.EAGAIN
	})
	if err == nil && errno != 0 {
		err = c.failure("write", errno)
	}
	return written, err
}

// failure returns the error that package net would.
func (c quietTCPConn) failure(call string, errno syscall.Errno) error {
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
