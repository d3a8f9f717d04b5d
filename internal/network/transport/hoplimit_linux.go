package transport

import (
	"encoding/binary"
	"unsafe"

	"golang.org/x/sys/unix"
)

// CanLimitHops means that this system lets one IPv4 packet have a hop limit of its own.
const CanLimitHops = true

// hopLimitControl returns the socket control message that gives an IPv4 packet a hop limit.
func hopLimitControl(hops uint32) []byte {
	const valueBytes = 4
	control := make([]byte, unix.CmsgSpace(valueBytes))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[0]))
	header.Level = unix.IPPROTO_IP
	header.Type = unix.IP_TTL
	header.SetLen(unix.CmsgLen(valueBytes))
	binary.NativeEndian.PutUint32(control[unix.CmsgLen(0):], hops)
	return control
}
