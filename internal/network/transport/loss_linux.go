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

func lossy(c *net.TCPConn) (is bool) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			is = err == nil && heldByLoss(info)
		})
	}
	return is
}

// heldByLoss reports whether losses keep the window small although no queue stands on the path.
func heldByLoss(info *unix.TCPInfo) bool {
	const smallWindow, jitterMicros = 64, 10_000 // cubic keeps about 17 packets at 0.5% loss
	return info.Total_retrans > 0 && info.Snd_cwnd < smallWindow && info.Rtt < info.Min_rtt+info.Min_rtt/4+jitterMicros
}
