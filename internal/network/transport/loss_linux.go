package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// tolerateLoss asks for BBR. The usual cubic takes each packet that Wi-Fi loses for congestion, and at 0.5%
// sends only a few Mbit/s. A system that lacks BBR, or reserves it, keeps what it has.
func tolerateLoss(c *net.TCPConn) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		})
	}
}
