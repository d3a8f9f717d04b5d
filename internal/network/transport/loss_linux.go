package transport

import (
	"golang.org/x/sys/unix"
)

// tolerateLoss switches a TCP connection to BBR congestion control, where the system allows that. The default,
// CUBIC, takes Wi-Fi's random loss for congestion, and at 0.5% loss sends only a few Mbit/s.
func tolerateLoss(c TCPConn) { setCongestionControl(c, "bbr") }

// leaveRateToGovernor switches one of several lanes to Reno, which sends what it is given until a packet is lost. Under BBR
// each lane would take the pace of the slowest for the path's own, and so none would speed up.
func leaveRateToGovernor(c TCPConn) { setCongestionControl(c, "reno") }

// repeatSooner lowers a lane's shortest retransmission timeout from 200 ms, on Linux 6.15 or later. The whole stream waits
// for that timeout if a lane's last packets are lost, as they often are when loss makes it go back to QUIC.
func repeatSooner(c TCPConn) {
	// timeoutUs is longer than Linux delays an acknowledgement.
	const timeoutUs = 50_000
	setTCPOption(c, unix.TCP_RTO_MIN_US, timeoutUs)
}

func setCongestionControl(c TCPConn, name string) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
		})
	}
}
