package ipc

import (
	"os"

	"golang.org/x/sys/unix"
)

const laneBufferBytes = 1 << 20

// newLane returns a pair of sockets. They carry bulk data for about half the processor time of a pipe,
// which allocates a page at a time and lets only one of its ends copy at once.
func newLane() (r, w *os.File, err error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	_ = unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUF, laneBufferBytes) // A failure costs only time.
	return os.NewFile(uintptr(ends[0]), "lane"), os.NewFile(uintptr(ends[1]), "lane"), nil
}
