//go:build linux || darwin

package transport

import (
	"golang.org/x/sys/unix"
)

// maxUnsentBytes is how much unsent data the kernel may queue on a TCP connection. It is 50 ms of
// a home uplink, and still keeps a fast link full between two writes.
const maxUnsentBytes = 128 << 10

// limitUnsent stops the kernel from queueing seconds of weights ahead of a small,
// urgent message. It is only an improvement, so errors are ignored.
func limitUnsent(c TCPConn) { setTCPOption(c, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) }

// limitUnsentTo is limitUnsent for a carrier of a bond, which must refuse a frame that another could send sooner.
func limitUnsentTo(c TCPConn, bytes int) { setTCPOption(c, unix.TCP_NOTSENT_LOWAT, bytes) }

// setTCPOption sets an option that a connection can do without.
func setTCPOption(c TCPConn, option, value int) {
	if ofStack, ok := c.(interface{ SetTCPOption(option, value int) }); ok {
		ofStack.SetTCPOption(option, value)
	} else if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
	}
}
