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

	// A packet that seems to have waited for longer than maxHold may only show that the clock has been set.
	maxHold = 50 * time.Millisecond
)

// A quietSocket is a udpSocket that wakes the process only when its reader is waiting for a packet.
//
// Go's runtime polls each of its sockets for reading and writing at all times. So a thread wakes for every packet that
// arrives, even while the reader pauses, and for every packet that leaves the network card. It also wakes its monitor thread for each
// system call, in case that blocks. Those wake-ups cost several times what the packets do.
//
// So the runtime never sees this socket. It polls a doorbell instead, which is an epoll instance that holds only the
// socket, and that can be switched off. Calls that cannot block are made without telling the runtime.
type quietSocket struct {
	file   *os.File // in blocking mode, which keeps it from the runtime's poller
	socket syscall.RawConn
	local  net.Addr
	ipv6   bool // it may still take IPv4 addresses, in their IPv6 form

	doorbell *os.File
	rings    syscall.RawConn // of the doorbell

	// Only the reader uses these.
	armed    bool // the doorbell rings for a packet
	received receiveBatch
}

// newUDPSocket takes over c.
func newUDPSocket(c *net.UDPConn) (udpSocket, error) {
	defer c.Close()
	file, err := detach(c)
	if err != nil {
		return nil, err
	}
	doorbell, err := newDoorbell(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s := &quietSocket{file: file, local: c.LocalAddr(), ipv6: isIPv6Socket(file), doorbell: doorbell}
	s.socket, _ = file.SyscallConn() // it fails only for a nil file
	s.rings, _ = doorbell.SyscallConn()
	_ = s.setOption(unix.SO_TIMESTAMPNS, 1) // without it, pauses look like queues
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

// newDoorbell returns an epoll instance that holds a socket, and waits for no event yet.
func newDoorbell(socket *os.File) (*os.File, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, int(socket.Fd()), new(unix.EpollEvent)))
	if err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), "doorbell"), nil
}

func isIPv6Socket(socket *os.File) bool {
	family, _ := unix.GetsockoptInt(int(socket.Fd()), unix.SOL_SOCKET, unix.SO_DOMAIN)
	return family == unix.AF_INET6
}

// control calls f with a descriptor that stays open meanwhile.
func control(raw syscall.RawConn, f func(fd int) error) (err error) {
	if raw.Control(func(fd uintptr) { err = f(int(fd)) }) != nil {
		return net.ErrClosed
	}
	return err
}

// arm switches the doorbell on or off.
func (s *quietSocket) arm(on bool) error {
	if s.armed == on {
		return nil
	}
	s.armed = on
	var event unix.EpollEvent
	if on {
		event.Events = unix.EPOLLIN
	}
	return control(s.rings, func(doorbell int) error {
		return control(s.socket, func(socket int) error {
			_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(doorbell), unix.EPOLL_CTL_MOD, uintptr(socket), uintptr(unsafe.Pointer(&event)), 0, 0)
			return errorOf("epoll_ctl", errno)
		})
	})
}

func (s *quietSocket) pause(d time.Duration) {
	_ = s.arm(false) // it fails only if the socket is closed, which the next read reports
	time.Sleep(d)
}

func (s *quietSocket) heldFor(index int) time.Duration {
	held := time.Since(s.received.arrivals[index])
	if held < 0 || held > maxHold {
		return 0
	}
	return held
}

func (s *quietSocket) ReadBatch(messages []ipv4.Message, _ int) (n int, err error) {
	waitErr := s.rings.Read(func(uintptr) (done bool) {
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

// readOrArm does not wait. If it fails with EAGAIN, the doorbell will ring for the next packet.
func (s *quietSocket) readOrArm(messages []ipv4.Message) (n int, err error) {
	for {
		err = control(s.socket, func(fd int) (err error) {
			n, err = s.received.read(fd, messages)
			return err
		})
		if s.armed || !errors.Is(err, unix.EAGAIN) {
			return n, err
		}
		// A packet that comes just before this may not ring, so the socket is then read once more.
		if err := s.arm(true); err != nil {
			return 0, err
		}
	}
}

func (s *quietSocket) ReadMsgUDP(b, oob []byte) (n, oobn, flags int, from *net.UDPAddr, err error) {
	one := []ipv4.Message{{Buffers: [][]byte{b}, OOB: oob}}
	if _, err := s.ReadBatch(one, 0); err != nil {
		return 0, 0, 0, nil, err
	}
	return one[0].N, one[0].NN, one[0].Flags, one[0].Addr.(*net.UDPAddr), nil
}

func (s *quietSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	n, _, _, from, err := s.ReadMsgUDP(b, nil)
	return n, from, err
}

// WriteMsgUDP waits if the socket's buffer is full.
func (s *quietSocket) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	n, oobn, err = s.send(b, oob, to.AddrPort(), dropIfFull)
	if errors.Is(err, unix.EAGAIN) {
		return s.send(b, oob, to.AddrPort(), waitIfFull)
	}
	return n, oobn, err
}

func (s *quietSocket) WriteMsgUDPAddrPort(b, oob []byte, to netip.AddrPort) (n, oobn int, err error) {
	return s.send(b, oob, to, dropIfFull)
}

func (s *quietSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	n, _, err := s.WriteMsgUDP(b, nil, to.(*net.UDPAddr))
	return n, err
}

func (s *quietSocket) send(b, oob []byte, to netip.AddrPort, flags int) (n, oobn int, err error) {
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

func (s *quietSocket) SetReadBuffer(bytes int) error  { return s.setOption(unix.SO_RCVBUF, bytes) }
func (s *quietSocket) SetWriteBuffer(bytes int) error { return s.setOption(unix.SO_SNDBUF, bytes) }

func (s *quietSocket) setOption(option, value int) error {
	return control(s.socket, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, option, value) })
}

func (s *quietSocket) SetDeadline(t time.Time) error     { return s.SetReadDeadline(t) }
func (s *quietSocket) SetReadDeadline(t time.Time) error { return s.doorbell.SetReadDeadline(t) }

// SetWriteDeadline does nothing, since a write waits only for the machine's own network card.
func (*quietSocket) SetWriteDeadline(time.Time) error { return nil }

func (s *quietSocket) SyscallConn() (syscall.RawConn, error) { return s.socket, nil }
func (s *quietSocket) LocalAddr() net.Addr                   { return s.local }
func (s *quietSocket) Close() error                          { return errors.Join(s.doorbell.Close(), s.file.Close()) }
