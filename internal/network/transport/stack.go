package transport

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/apernet/quic-go"
	"golang.org/x/net/ipv4"
)

// A Stack takes the place of the system's sockets, so that a test bench can carry a node's packets itself.
// Everything above the sockets runs as it always does. The product runs without one.
type Stack interface {
	ListenUDP(addr netip.AddrPort) (PacketConn, error)
	// ListenTCP returns a listener whose connections are TCPConns.
	ListenTCP(addr netip.AddrPort) (net.Listener, error)
	DialTCP(ctx context.Context, addr netip.AddrPort) (TCPConn, error)
}

// A PacketConn is the UDP socket of a Stack. One goroutine reads it, and any may write.
type PacketConn interface {
	quic.OOBCapablePacketConn
	SetWriteBuffer(bytes int) error
	ReadBatch(messages []ipv4.Message, flags int) (int, error)
	WriteMsgUDPAddrPort(b, oob []byte, to netip.AddrPort) (n, oobn int, err error)
	// HeldFor returns how long ago the packet at an index of the last read arrived.
	HeldFor(index int) time.Duration
}

// A TCPConn is a TCP connection of the system's, which is a *net.TCPConn, or of a Stack's.
//
// A Stack's has no descriptor. It takes Linux's options, and answers TCP_INFO, if it has these methods:
//
//	SetTCPOption(option, value int)
//	TCPInfo() (*unix.TCPInfo, error)
type TCPConn interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetKeepAliveConfig(net.KeepAliveConfig) error
}

// A stackSocket is the udpSocket of a Stack.
type stackSocket struct{ PacketConn }

func (stackSocket) pause(d time.Duration)             { time.Sleep(d) }
func (stackSocket) coalesce()                         {}
func (s stackSocket) heldFor(index int) time.Duration { return s.HeldFor(index) }

// OnStack reports whether the sockets are a Stack's, and so not on this machine's network.
func (s *Sockets) OnStack() bool { return s.stack != nil }

func (s *Sockets) openUDP() (udpSocket, error) {
	if s.stack != nil {
		conn, err := s.stack.ListenUDP(s.addr)
		return stackSocket{conn}, err
	}
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(s.addr))
	if err != nil {
		return nil, err
	}
	return newUDPSocket(conn)
}

func (s *Sockets) openTCPListener(addr *net.TCPAddr) (net.Listener, error) {
	if s.stack != nil {
		return s.stack.ListenTCP(addrPortOf(addr))
	}
	return net.ListenTCP("tcp", addr)
}

func (s *Sockets) connectTCP(ctx context.Context, addr netip.AddrPort) (TCPConn, error) {
	if s.stack != nil {
		return s.stack.DialTCP(ctx, addr)
	}
	// Keep-alives are turned off here because tcpStream configures them.
	d := net.Dialer{KeepAlive: -1}
	if !addr.Addr().IsLoopback() {
		d.Control = limitSegments
	}
	if ip := s.addr.Addr(); !ip.IsUnspecified() {
		d.LocalAddr = &net.TCPAddr{IP: ip.AsSlice()}
	}
	c, err := d.DialContext(ctx, "tcp", addr.String())
	if err != nil {
		return nil, err
	}
	return c.(TCPConn), nil
}
