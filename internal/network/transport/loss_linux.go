package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// tolerateLoss switches a TCP connection to BBR congestion control, where the system allows that. The default,
// CUBIC, takes Wi-Fi's random loss for congestion, and at 0.5% loss sends only a few Mbit/s.
func tolerateLoss(c *net.TCPConn) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr")
		})
	}
}
