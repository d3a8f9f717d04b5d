package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// tcpAcks reads what the kernel has learned from a TCP connection's acknowledgements.
type tcpAcks struct {
	raw syscall.RawConn
	// ackedBytes is the total that the peer had acknowledged at the last call of takeAcks.
	ackedBytes uint64
}

// newTCPAcks returns a reader of a TCP connection's acknowledgements, or nil if the connection is closed.
func newTCPAcks(c *net.TCPConn) ackSource {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil
	}
	return &tcpAcks{raw: raw}
}

func (a *tcpAcks) takeAcks() (bytes int, roundTrip time.Duration) {
	// Control fails only if the socket is closed, and then there is nothing to report.
	_ = a.raw.Control(func(fd uintptr) {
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
