//go:build unix

package httprange

import "syscall"

// limitSegments asks the other end of a TCP socket that is not connected yet for segments of at most that size.
func limitSegments(socket syscall.RawConn, bytes int) {
	// Where the system does not allow it, the connection is only as likely to work as the last.
	_ = socket.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, bytes) })
}
