package transport

import (
	"encoding/binary"
	"net"
	"net/netip"
	"os"
	"strconv"
	"time"
	"unsafe"

	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"
)

// This file has a rawUDPSocket's system calls. The standard library cannot make them without notifying the Go runtime.

// These flags say what sendmsg does when the socket's send buffer is full.
const (
	dropIfFull = unix.MSG_DONTWAIT
	waitIfFull = 0
)

func sendmsg(fd int, b, oob []byte, to *sockaddr, flags int) error {
	data := unix.Iovec{Base: unsafe.SliceData(b)}
	data.SetLen(len(b))
	header := newMsghdr(to, &data, oob)
	if flags == dropIfFull {
		_, _, errno := unix.RawSyscall(unix.SYS_SENDMSG, uintptr(fd), uintptr(unsafe.Pointer(&header)), uintptr(flags))
		return errorOf("sendmsg", errno)
	}
	for {
		_, _, errno := unix.Syscall(unix.SYS_SENDMSG, uintptr(fd), uintptr(unsafe.Pointer(&header)), uintptr(flags))
		if errno != unix.EINTR {
			return errorOf("sendmsg", errno)
		}
	}
}

// maxReceiveBatch is the most datagrams that one call reads. QUIC asks for no more.
const maxReceiveBatch = 8

// maxControlBytes holds a timestamp, and the control messages that QUIC asks for.
const maxControlBytes = 192

// A receiveBatch is the arguments of recvmmsg, which are kept so that a read allocates nothing.
type receiveBatch struct {
	headers [maxReceiveBatch]struct {
		unix.Msghdr
		length uint32
	}
	data     [maxReceiveBatch]unix.Iovec
	names    [maxReceiveBatch]sockaddr
	controls [maxReceiveBatch][maxControlBytes]byte
	// arrivals holds the time at which each packet arrived, or zero if the kernel gave none.
	arrivals [maxReceiveBatch]time.Time

	// lastName and lastAddr cache the previous sender's address, since most
	// packets come from the same peer as the one before.
	lastName sockaddr
	lastAddr *net.UDPAddr
}

// read fills some of the messages, each of which has one buffer. It fails with EAGAIN if no datagram is waiting.
func (r *receiveBatch) read(fd int, messages []ipv4.Message) (int, error) {
	messages = messages[:min(len(messages), maxReceiveBatch)]
	for i, m := range messages {
		r.data[i].Base = unsafe.SliceData(m.Buffers[0])
		r.data[i].SetLen(len(m.Buffers[0]))
		r.names[i] = sockaddr{}
		r.headers[i].Msghdr = newMsghdr(&r.names[i], &r.data[i], r.controls[i][:])
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(fd), uintptr(unsafe.Pointer(&r.headers)), uintptr(len(messages)), unix.MSG_DONTWAIT, 0, 0)
	if errno == unix.EAGAIN {
		// EAGAIN is so common that it is returned without the cost of wrapping it.
		return 0, errno
	}
	if errno != 0 {
		return 0, errorOf("recvmmsg", errno)
	}
	for i, header := range r.headers[:n] {
		if r.names[i] != r.lastName {
			r.lastName = r.names[i]
			r.lastAddr = net.UDPAddrFromAddrPort(r.lastName.addrPort())
		}
		m := &messages[i]
		m.Addr = r.lastAddr
		m.N = int(header.length)
		arrival, others := cutTimestamp(r.controls[i][:header.Controllen])
		r.arrivals[i] = arrival
		m.NN = copy(m.OOB, others)
		m.Flags = int(header.Flags)
	}
	return int(n), nil
}

// cutTimestamp takes a packet's time of arrival off its control messages. The kernel puts that first.
func cutTimestamp(controls []byte) (arrival time.Time, others []byte) {
	if len(controls) == 0 {
		return time.Time{}, nil
	}
	header, body, others, err := unix.ParseOneSocketControlMessage(controls)
	var stamp unix.Timespec
	isTimestamp := err == nil && header.Level == unix.SOL_SOCKET && header.Type == unix.SCM_TIMESTAMPNS
	if !isTimestamp || len(body) != int(unsafe.Sizeof(stamp)) {
		return time.Time{}, controls
	}
	copy(unsafe.Slice((*byte)(unsafe.Pointer(&stamp)), len(body)), body)
	return time.Unix(stamp.Unix()), others
}

func newMsghdr(name *sockaddr, data *unix.Iovec, oob []byte) unix.Msghdr {
	header := unix.Msghdr{Name: &name[0], Namelen: uint32(len(name)), Iov: data, Iovlen: 1, Control: unsafe.SliceData(oob)}
	header.SetControllen(len(oob))
	return header
}

func errorOf(call string, errno unix.Errno) error {
	if errno == 0 {
		return nil
	}
	return os.NewSyscallError(call, errno)
}

// A sockaddr is the kernel's sockaddr_in6, or its shorter sockaddr_in.
type sockaddr [unix.SizeofSockaddrInet6]byte

// These are the offsets of a sockaddr's fields. The address family is at offset zero.
const (
	portOffset  = 2
	ipv4Offset  = 4
	ipv6Offset  = 8
	scopeOffset = 24
)

func newSockaddr(addr netip.AddrPort, ipv6Socket bool) (name sockaddr, err error) {
	binary.BigEndian.PutUint16(name[portOffset:], addr.Port())
	switch ip := addr.Addr().Unmap(); {
	case ipv6Socket:
		binary.NativeEndian.PutUint16(name[:], unix.AF_INET6)
		*(*[16]byte)(name[ipv6Offset:]) = ip.As16()
		binary.NativeEndian.PutUint32(name[scopeOffset:], zoneIndex(ip.Zone()))
	case ip.Is4():
		binary.NativeEndian.PutUint16(name[:], unix.AF_INET)
		*(*[4]byte)(name[ipv4Offset:]) = ip.As4()
	default:
		return sockaddr{}, unix.EAFNOSUPPORT
	}
	return name, nil
}

func (name *sockaddr) addrPort() netip.AddrPort {
	port := binary.BigEndian.Uint16(name[portOffset:])
	if binary.NativeEndian.Uint16(name[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(name[ipv4Offset:])), port)
	}
	ip := netip.AddrFrom16([16]byte(name[ipv6Offset:]))
	if scope := binary.NativeEndian.Uint32(name[scopeOffset:]); scope != 0 {
		ip = ip.WithZone(strconv.Itoa(int(scope)))
	}
	return netip.AddrPortFrom(ip, port)
}

// zoneIndex returns the interface that a link-local address's zone names, by its number or its name. For any other it returns zero.
func zoneIndex(zone string) uint32 {
	if zone == "" {
		return 0
	}
	if index, err := strconv.ParseUint(zone, 10, 32); err == nil {
		return uint32(index)
	}
	iface, err := net.InterfaceByName(zone)
	if err != nil {
		return 0
	}
	return uint32(iface.Index)
}
