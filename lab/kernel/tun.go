//go:build linux

package kernel

import (
	"errors"
	"fmt"
	"net/netip"

	"golang.org/x/sys/unix"
)

const (
	// Each packet comes after a virtio header, by which TCP's large packets pass
	// whole instead of as forty small ones. It is handed back unread.
	virtioBytes    = 10
	maxPacketBytes = virtioBytes + 1<<16
)

// openTun makes a tun device in the calling thread's namespace, and returns its descriptor.
func openTun(name string) (int, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, err
	}
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("/dev/net/tun: %w", err)
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err == nil {
		err = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4)
	}
	if err != nil {
		return 0, errors.Join(fmt.Errorf("making %s: %w", name, err), unix.Close(fd))
	}
	return fd, nil
}

// inspect returns where a packet is going, and how much it carries above TCP or
// UDP. The address is not valid for anything but IPv4.
func inspect(packet []byte) (to netip.Addr, payloadBytes int) {
	const ipBytes, tcpBytes, udpBytes = 20, 20, 8
	ip := packet[min(virtioBytes, len(packet)):]
	if len(ip) < ipBytes || ip[0] != 0x45 { // version 4, with no options
		return netip.Addr{}, 0
	}
	to, rest := netip.AddrFrom4([4]byte(ip[16:20])), ip[ipBytes:]
	switch protocol := ip[9]; {
	case protocol == unix.IPPROTO_TCP && len(rest) >= tcpBytes:
		payloadBytes = len(rest) - 4*int(rest[12]>>4)
	case protocol == unix.IPPROTO_UDP:
		payloadBytes = len(rest) - udpBytes
	}
	return to, max(0, payloadBytes)
}
