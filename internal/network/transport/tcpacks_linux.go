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

// tcpStateOf returns what the kernel knows of a connection's sending, which is nothing once it is closed.
func tcpStateOf(c *net.TCPConn) (state tcpState) {
	raw, err := c.SyscallConn()
	if err != nil {
		return state
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		roundTrip := time.Duration(max(info.Rtt, 1)) * time.Microsecond
		// Bytes that wait although the peer has room for them are held up by this machine's own firewall or routes.
		heldUp := info.Notsent_bytes > 0 && info.Snd_wnd >= info.Snd_mss
		state = tcpState{
			open:            info.State == unix.BPF_TCP_ESTABLISHED,
			reset:           info.State == unix.BPF_TCP_CLOSE,
			ackedBytes:      info.Bytes_acked,
			sentPackets:     info.Data_segs_out,
			repeatedPackets: info.Total_retrans,
			windowBytesPerS: float64(info.Snd_cwnd) * float64(info.Snd_mss) / roundTrip.Seconds(),
			inFlight:        info.Unacked > 0 || heldUp,
			backlog:         info.Notsent_bytes > 0,
		}
	})
	return state
}
