package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tcpAcks reads what the kernel has learned from a TCP connection's acknowledgements.
type tcpAcks struct {
	raw        syscall.RawConn
	ackedBytes uint64 // ever
}

// newTCPAcks returns nil if the connection is closed.
func newTCPAcks(c *net.TCPConn) ackSource {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil
	}
	return &tcpAcks{raw: raw}
}

func (a *tcpAcks) takeAcks() (bytes int, roundTrip time.Duration) {
	_ = a.raw.Control(func(fd uintptr) { // a closed socket has nothing to tell
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil || info.Bytes_acked == a.ackedBytes {
			return
		}
		bytes = int(info.Bytes_acked - a.ackedBytes)
		roundTrip = time.Duration(info.Rtt) * time.Microsecond
		a.ackedBytes = info.Bytes_acked
	})
	return bytes, roundTrip
}
