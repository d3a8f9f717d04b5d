//go:build linux

package virtual

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
	"github.com/kestrel-commons/kestrel/lab/virtual/clock"
)

// defaultBufferBytes is the size of a UDP socket's receive buffer until it is set, as on Linux.
const defaultBufferBytes = 208 << 10

type udpSocket struct {
	stack *Stack
	// options is a real socket on which the QUIC library may set its options. It is never bound, and carries nothing.
	options *os.File

	reader      waiter
	unread      queue[*packet]
	bufferBytes int
	// arrivals holds the time at which each packet of the last read arrived.
	arrivals []time.Duration
	// sender and senderAddr are those of the last packet that was read. A run of packets shares one address.
	sender     endpoint
	senderAddr *net.UDPAddr
}

// ListenUDP implements transport.Stack.
func (s *Stack) ListenUDP(addr netip.AddrPort) (transport.PacketConn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.udp != nil || addr != s.localAddr(port) {
		return nil, syscall.EADDRNOTAVAIL
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	s.udp = &udpSocket{stack: s, options: os.NewFile(uintptr(fd), "udp options"), bufferBytes: defaultBufferBytes}
	s.udp.reader.changed.L = &s.mu
	return s.udp, nil
}

// receive keeps a packet for the reader, unless the socket's buffer is full.
func (u *udpSocket) receive(k *packet) (kept bool) {
	if u.unread.length()*mtuBytes >= u.bufferBytes {
		return false
	}
	u.unread.push(k)
	u.reader.changed.Signal()
	return true
}

func (u *udpSocket) ReadBatch(messages []ipv4.Message, _ int) (int, error) {
	u.stack.mu.Lock()
	defer u.stack.mu.Unlock()
	if err := u.reader.await(func() bool { return u.unread.length() > 0 }); err != nil {
		return 0, err
	}
	u.arrivals = u.arrivals[:0]
	for i := range min(len(messages), u.unread.length()) {
		k := u.unread.pop()
		if k.from != u.sender || u.senderAddr == nil {
			u.sender = k.from
			u.senderAddr = net.UDPAddrFromAddrPort(k.from.addrPort())
		}
		m := &messages[i]
		m.N = copy(m.Buffers[0], k.bytes())
		m.NN = 0
		m.Addr = u.senderAddr
		u.arrivals = append(u.arrivals, k.due)
		u.stack.wire.recycle(k)
	}
	return len(u.arrivals), nil
}

func (u *udpSocket) HeldFor(index int) time.Duration { return clock.Now() - u.arrivals[index] }

func (u *udpSocket) ReadMsgUDP(b, _ []byte) (n, oobn, flags int, from *net.UDPAddr, err error) {
	one := []ipv4.Message{{Buffers: [][]byte{b}}}
	if _, err := u.ReadBatch(one, 0); err != nil {
		return 0, 0, 0, nil, err
	}
	return one[0].N, 0, 0, one[0].Addr.(*net.UDPAddr), nil
}

func (u *udpSocket) ReadFrom(b []byte) (int, net.Addr, error) {
	n, _, _, from, err := u.ReadMsgUDP(b, nil)
	return n, from, err
}

func (u *udpSocket) WriteMsgUDPAddrPort(b, oob []byte, addr netip.AddrPort) (n, oobn int, err error) {
	s := u.stack
	s.mu.Lock()
	defer s.mu.Unlock()
	size := segmentBytes(oob, len(b))
	switch {
	case u.reader.closed:
		return 0, 0, net.ErrClosed
	case size > maxPayloadBytes:
		return 0, 0, syscall.EMSGSIZE
	}
	now := clock.Now()
	to := endpointOf(addr, s.wire.nodes)
	e := envelope{from: endpoint{int32(s.wire.id), s.router.outerPort(to, now)}, toPort: to.port}
	for payload := range slices.Chunk(b, max(size, 1)) {
		e.payloadBytes = uint16(len(payload))
		e.wireBytes = e.payloadBytes + udpHeaderBytes
		s.wire.send(e, to.node, nil, payload, now)
	}
	return len(b), len(oob), nil
}

// segmentBytes returns the size of the packets into which its control messages ask a write to be cut.
func segmentBytes(oob []byte, writeBytes int) int {
	for len(oob) > 0 {
		header, body, rest, err := unix.ParseOneSocketControlMessage(oob)
		if err != nil {
			break
		}
		if header.Level == unix.SOL_UDP && header.Type == unix.UDP_SEGMENT {
			return min(writeBytes, int(binary.NativeEndian.Uint16(body)))
		}
		oob = rest
	}
	return writeBytes
}

func (u *udpSocket) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	return u.WriteMsgUDPAddrPort(b, oob, to.AddrPort())
}

func (u *udpSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	n, _, err := u.WriteMsgUDP(b, nil, to.(*net.UDPAddr))
	return n, err
}

// SetReadBuffer also makes the real socket report the size, which the QUIC library checks.
func (u *udpSocket) SetReadBuffer(bytes int) error {
	u.stack.mu.Lock()
	defer u.stack.mu.Unlock()
	u.bufferBytes = bytes
	return unix.SetsockoptInt(int(u.options.Fd()), unix.SOL_SOCKET, unix.SO_RCVBUF, bytes)
}

func (u *udpSocket) SetWriteBuffer(bytes int) error {
	return unix.SetsockoptInt(int(u.options.Fd()), unix.SOL_SOCKET, unix.SO_SNDBUF, bytes)
}

func (u *udpSocket) SetDeadline(t time.Time) error         { return u.reader.setDeadline(t) }
func (u *udpSocket) SetReadDeadline(t time.Time) error     { return u.reader.setDeadline(t) }
func (*udpSocket) SetWriteDeadline(time.Time) error        { return nil }
func (u *udpSocket) SyscallConn() (syscall.RawConn, error) { return u.options.SyscallConn() }
func (u *udpSocket) LocalAddr() net.Addr                   { return net.UDPAddrFromAddrPort(u.stack.localAddr(port)) }

func (u *udpSocket) Close() error {
	u.stack.mu.Lock()
	defer u.stack.mu.Unlock()
	u.reader.close()
	u.stack.udp = nil
	return u.options.Close()
}
