package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// tcpAcks reads what the kernel has learned from a TCP connection's acknowledgements.
type tcpAcks struct {
	conn TCPConn
	// ackedBytes is the total that the peer had acknowledged at the last call of takeAcks.
	ackedBytes uint64
}

// newTCPAcks returns a reader of a TCP connection's acknowledgements.
func newTCPAcks(c TCPConn) ackSource { return &tcpAcks{conn: c} }

func (a *tcpAcks) takeAcks() (bytes int, roundTrip time.Duration) {
	info, err := tcpInfo(a.conn)
	if err != nil || info.Bytes_acked == a.ackedBytes {
		return 0, 0
	}
	bytes = int(info.Bytes_acked - a.ackedBytes)
	a.ackedBytes = info.Bytes_acked
	return bytes, time.Duration(info.Rtt) * time.Microsecond
}

// tcpStateOf returns what the kernel knows of a connection's sending, which is nothing once it is closed.
func tcpStateOf(c TCPConn) tcpState {
	info, err := tcpInfo(c)
	if err != nil {
		return tcpState{}
	}
	roundTrip := time.Duration(max(info.Rtt, 1)) * time.Microsecond
	// Bytes that wait although the peer has room for them are held up by this machine's own firewall or routes.
	heldUp := info.Notsent_bytes > 0 && info.Snd_wnd >= info.Snd_mss
	return tcpState{
		open:            info.State == unix.BPF_TCP_ESTABLISHED,
		reset:           info.State == unix.BPF_TCP_CLOSE,
		ackedBytes:      info.Bytes_acked,
		sentPackets:     info.Data_segs_out,
		repeatedPackets: info.Total_retrans,
		roundTrip:       roundTrip,
		windowBytesPerS: float64(info.Snd_cwnd) * float64(info.Snd_mss) / roundTrip.Seconds(),
		inFlight:        info.Unacked > 0 || heldUp,
		backlog:         info.Notsent_bytes > 0,
	}
}

// tcpInfo fails if the connection is closed.
func tcpInfo(c TCPConn) (info *unix.TCPInfo, err error) {
	if ofStack, ok := c.(interface{ TCPInfo() (*unix.TCPInfo, error) }); ok {
		return ofStack.TCPInfo()
	}
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, err
	}
	err = control(raw, func(fd int) (err error) {
		info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}
