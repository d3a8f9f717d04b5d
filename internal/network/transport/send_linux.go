package transport

import (
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/internal/network/lean"
)

// A parallelSocket lets many goroutines send at once. A *net.UDPConn has them take turns, and a tracker's
// thousands of small answers then queue for one core. If the socket's buffer is full, the datagram is lost.
type parallelSocket struct {
	raw  syscall.RawConn
	ipv6 bool // it may still take IPv4 addresses, in their IPv6 form
}

func parallel(c *net.UDPConn) lean.Socket {
	raw, err := c.SyscallConn()
	if err != nil {
		return c
	}
	return parallelSocket{raw: raw, ipv6: addrPortOf(c.LocalAddr()).Addr().Is6()}
}

func (s parallelSocket) WriteMsgUDPAddrPort(b, oob []byte, addr netip.AddrPort) (n, oobn int, err error) {
	var to unix.Sockaddr
	switch ip := addr.Addr(); {
	case s.ipv6:
		to = &unix.SockaddrInet6{Addr: ip.As16(), Port: int(addr.Port()), ZoneId: zoneIndex(ip)}
	case ip.Is4():
		to = &unix.SockaddrInet4{Addr: ip.As4(), Port: int(addr.Port())}
	default:
		return 0, 0, unix.EAFNOSUPPORT
	}
	if closed := s.raw.Control(func(fd uintptr) { n, err = unix.SendmsgN(int(fd), b, oob, to, 0) }); closed != nil {
		return 0, 0, closed
	}
	return n, len(oob), err
}

// zoneIndex returns the interface of a link-local address, and otherwise zero.
func zoneIndex(ip netip.Addr) uint32 {
	if ip.Zone() == "" {
		return 0
	}
	iface, err := net.InterfaceByName(ip.Zone())
	if err != nil {
		return 0
	}
	return uint32(iface.Index)
}
