package transport

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

const (
	maxPause = governor.Beat

	// maxHold is the longest believable wait of a packet in the socket. A longer
	// one may only mean that the clock was changed.
	maxHold = 50 * time.Millisecond
)

// A rawUDPSocket is a udpSocket that wakes the process only when its reader is waiting for a packet.
//
// Go's runtime polls each of its sockets for reading and writing at all times. So a thread wakes for every packet that
// arrives, even while the reader pauses, and for every packet that leaves the network card. It also wakes its monitor thread for each
// system call, in case that blocks. Those wake-ups cost several times what the packets do.
//
// So the runtime never sees this socket. It polls an epoll instance instead, which holds only the socket
// and can be switched off. Calls that cannot block are made as raw system calls.
type rawUDPSocket struct {
	// file is the socket. It is in blocking mode, which keeps it out of the Go runtime's poller.
	file   *os.File
	socket syscall.RawConn
	local  net.Addr
	// ipv6 means that the socket is an IPv6 one, which takes IPv4 addresses in their IPv4-mapped form.
	ipv6 bool

	epoll *os.File
	// epollConn gives access to the descriptor of the epoll instance.
	epollConn syscall.RawConn

	// Only the socket's reader uses the two fields below.

	// armed means that the epoll instance will wake the reader when a packet arrives.
	armed    bool
	received receiveBatch
	// coalesced is nil until the kernel has been asked to join packets.
	coalesced *coalescedReader
}

// newUDPSocket returns a udpSocket for c's socket. The caller must not use c afterwards.
func newUDPSocket(c *net.UDPConn) (udpSocket, error) {
	defer c.Close()
	file, err := detach(c)
	if err != nil {
		return nil, err
	}
	epoll, err := newEpoll(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := &rawUDPSocket{file: file, local: c.LocalAddr(), ipv6: isIPv6Socket(file), epoll: epoll}
	// SyscallConn fails only for a nil file.
	s.socket, _ = file.SyscallConn()
	s.epollConn, _ = epoll.SyscallConn()
	// Ask for arrival timestamps. Without them the governor would take the reader's pauses for queueing delay.
	_ = s.setOption(unix.SO_TIMESTAMPNS, 1)
	return s, nil
}

// detach returns a second descriptor of c's socket, which the runtime does not poll.
func detach(c *net.UDPConn) (*os.File, error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return nil, err
	}
	var copied int
	err = control(raw, func(fd int) (err error) {
		if err := unix.SetNonblock(fd, false); err != nil {
			return err
		}
		copied, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	return os.NewFile(uintptr(copied), "udp"), nil
}

// newEpoll returns an epoll instance that holds a socket, and waits for no event yet.
func newEpoll(socket *os.File) (*os.File, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, int(socket.Fd()), new(unix.EpollEvent)))
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "epoll"), nil
}

func isIPv6Socket(socket *os.File) bool {
	family, _ := unix.GetsockoptInt(int(socket.Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN)
	return family == unix.AF_INET6
}

// control calls f with a file descriptor that is kept open until f returns.
func control(raw syscall.RawConn, f func(fd int) error) (err error) {
	if raw.Control(func(fd uintptr) { err = f(int(fd)) }) != nil {
		return net.ErrClosed
	}
	return err
}

// arm sets whether an arriving packet wakes the reader.
func (s *rawUDPSocket) arm(on bool) error {
	if s.armed == on {
		return nil
	}
	s.armed = on
	var event unix.EpollEvent
	if on {
		event.Events = unix.EPOLLIN
	}
	return control(s.epollConn, func(epoll int) error {
		return control(s.socket, func(socket int) error {
			_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(epoll), unix.EPOLL_CTL_MOD, uintptr(socket), uintptr(unsafe.Pointer(&event)), 0, 0)
			return errorOf("epoll_ctl", errno)
		})
	})
}

func (s *rawUDPSocket) pause(d time.Duration) {
	// The error is ignored. Turning off the wake-up for new packets fails only if the socket is closed, which the next read
	// reports.
	_ = s.arm(false)
	time.Sleep(d)
}

func (s *rawUDPSocket) coalesce() {
	turnOn := func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_UDP, unix.UDP_GRO, 1) }
	if s.coalesced == nil && control(s.socket, turnOn) == nil {
		s.coalesced = newCoalescedReader(&s.received)
	}
}

func (s *rawUDPSocket) heldFor(index int) time.Duration {
	arrivals := &s.received.arrivals
	if s.coalesced != nil {
		arrivals = &s.coalesced.arrivals
	}
	held := time.Since(arrivals[index])
	if held < 0 || held > maxHold {
		return 0
	}
	return held
}

func (s *rawUDPSocket) ReadBatch(messages []ipv4.Message, _ int) (n int, err error) {
	waitErr := s.epollConn.Read(func(uintptr) (done bool) {
		n, err = s.readOrArm(messages)
		return !errors.Is(err, unix.EAGAIN)
	})
	switch {
	case waitErr == nil:
		return n, err
	case errors.Is(waitErr, os.ErrDeadlineExceeded):
		return 0, waitErr
	default:
		return 0, net.ErrClosed
	}
}

// readOrArm reads packets without waiting. If there are none it fails with
// EAGAIN, and the next packet will wake the reader.
func (s *rawUDPSocket) readOrArm(messages []ipv4.Message) (n int, err error) {
	for {
		err = control(s.socket, func(fd int) (err error) {
			if s.coalesced != nil {
				n, err = s.coalesced.read(fd, messages)
			} else {
				n, err = s.received.read(fd, messages)
			}
			return err
		})
		if s.armed || !errors.Is(err, unix.EAGAIN) {
			return n, err
		}
		// A packet that arrives just before the wake-up for new packets is turned on may not wake the reader, so the socket is then
		// read once more.
		if err := s.arm(true); err != nil {
			return 0, err
		}
	}
}

func (s *rawUDPSocket) ReadMsgUDP(b, oob []byte) (n, oobn, flags int, from *net.UDPAddr, err error) {
	one := []ipv4.Message{{Buffers: [][]byte{b}, OOB: oob}}
	if _, err := s.ReadBatch(one, 0); err != nil {
		return 0, 0, 0, nil, err
	}
	return one[0].N, one[0].NN, one[0].Flags, one[0].Addr.(*net.UDPAddr), nil
}

func (s *rawUDPSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	n, _, _, from, err := s.ReadMsgUDP(b, nil)
	return n, from, err
}

// WriteMsgUDP sends a packet, and waits if the socket's buffer is full.
func (s *rawUDPSocket) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	n, oobn, err = s.send(b, oob, to.AddrPort(), dropIfFull)
	if errors.Is(err, unix.EAGAIN) {
		return s.send(b, oob, to.AddrPort(), waitIfFull)
	}
	return n, oobn, err
}

func (s *rawUDPSocket) WriteMsgUDPAddrPort(b, oob []byte, to netip.AddrPort) (n, oobn int, err error) {
	return s.send(b, oob, to, dropIfFull)
}

func (s *rawUDPSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	n, _, err := s.WriteMsgUDP(b, nil, to.(*net.UDPAddr))
	return n, err
}

func (s *rawUDPSocket) send(b, oob []byte, to netip.AddrPort, flags int) (n, oobn int, err error) {
	name, err := newSockaddr(to, s.ipv6)
	if err != nil {
		return 0, 0, err
	}
	err = control(s.socket, func(fd int) error { return sendmsg(fd, b, oob, &name, flags) })
	if err != nil {
		return 0, 0, err
	}
	return len(b), len(oob), nil
}

func (s *rawUDPSocket) SetReadBuffer(bytes int) error  { return s.setOption(unix.SO_RCVBUF, bytes) }
func (s *rawUDPSocket) SetWriteBuffer(bytes int) error { return s.setOption(unix.SO_SNDBUF, bytes) }

func (s *rawUDPSocket) setOption(option, value int) error {
	return control(s.socket, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, value) })
}

func (s *rawUDPSocket) SetDeadline(t time.Time) error     { return s.SetReadDeadline(t) }
func (s *rawUDPSocket) SetReadDeadline(t time.Time) error { return s.epoll.SetReadDeadline(t) }

// SetWriteDeadline does nothing, since a write waits only for the machine's own network card.
func (*rawUDPSocket) SetWriteDeadline(time.Time) error { return nil }

func (s *rawUDPSocket) SyscallConn() (syscall.RawConn, error) { return s.socket, nil }
func (s *rawUDPSocket) LocalAddr() net.Addr                   { return s.local }
func (s *rawUDPSocket) Close() error                          { return errors.Join(s.epoll.Close(), s.file.Close()) }
