//go:build linux

package kernel

import (
	"encoding/binary"
	"net/netip"

	"golang.org/x/sys/unix"
)

// What a tun device reads and writes is a virtio header, an IP header, a TCP or
// UDP header, and the payload of one or more packets.
const (
	virtioBytes   = 10
	ipBytes       = 20
	udpBytes      = 8
	minTCPBytes   = 20
	maxFrameBytes = virtioBytes + 1<<16
)

// batch is some consecutive packets of one flow, which share their headers. All
// but the last carry packetBytes of payload.
type batch struct {
	// headers holds the virtio, IP and transport headers as they were read from the tun device.
	headers     []byte
	payload     []byte
	packetBytes int

	// offset is where payload begins within the whole payload that was read with the headers, and wholeBytes is the size of that.
	offset, wholeBytes int
}

// parse reads a frame from a tun device. It refuses anything but plain IPv4.
func parse(frame []byte) (b batch, ok bool) {
	if len(frame) < virtioBytes+ipBytes || frame[virtioBytes] != 0x45 { // 0x45 is IPv4 with no options.
		return batch{}, false
	}
	ip := frame[virtioBytes:]
	split := virtioBytes + ipBytes
	switch protocol := ip[9]; {
	case protocol == unix.IPPROTO_TCP && len(ip) >= ipBytes+minTCPBytes:
		split += 4 * int(ip[ipBytes+12]>>4)
	case protocol == unix.IPPROTO_UDP:
		split += udpBytes
	}
	split = min(split, len(frame))
	b = batch{headers: frame[:split], payload: frame[split:], wholeBytes: len(frame) - split}
	b.packetBytes = len(b.payload)
	if frame[1] != unix.VIRTIO_NET_HDR_GSO_NONE {
		b.packetBytes = int(binary.NativeEndian.Uint16(frame[4:]))
	}
	return b, true
}

func (b batch) destination() netip.Addr {
	return netip.AddrFrom4([4]byte(b.headers[virtioBytes+16:]))
}

func (b batch) isUDP() bool { return b.headers[virtioBytes+9] == unix.IPPROTO_UDP }

// packets counts the packets. One with no payload is a packet too.
func (b batch) packets() int { return 1 + max(0, len(b.payload)-1)/max(1, b.packetBytes) }

// wireBytes is the size of the i'th packet with its headers.
func (b batch) wireBytes(i int) int {
	return len(b.headers) - virtioBytes + min(b.packetBytes, len(b.payload)-i*b.packetBytes)
}

// part returns the packets from the i'th until before the j'th.
func (b batch) part(i, j int) batch {
	b.offset += i * b.packetBytes
	b.payload = b.payload[i*b.packetBytes : min(j*b.packetBytes, len(b.payload))]
	return b
}

// appendHeaders appends the headers that are right for this part of what was read.
func (b batch) appendHeaders(to []byte) []byte {
	to = append(to, b.headers...)
	if len(b.payload) == b.wholeBytes {
		return to
	}
	virtio := to[len(to)-len(b.headers):]
	ip := virtio[virtioBytes:][:ipBytes]
	transport := virtio[virtioBytes+ipBytes:]
	transportBytes := len(transport) + len(b.payload)
	be := binary.BigEndian

	binary.NativeEndian.PutUint16(virtio[2:], uint16(ipBytes+len(transport)))
	if b.packets() == 1 {
		virtio[1] = unix.VIRTIO_NET_HDR_GSO_NONE
		virtio[4] = 0
		virtio[5] = 0
	}
	be.PutUint16(ip[2:], uint16(ipBytes+transportBytes))
	be.PutUint16(ip[10:], 0)
	be.PutUint16(ip[10:], ^onesSum(ip, 0))

	// With offload, the checksum's field holds only the sum of the pseudo-header.
	pseudo := onesSum(ip[12:], uint32(ip[9])+uint32(transportBytes))
	if ip[9] == unix.IPPROTO_UDP {
		be.PutUint16(transport[4:], uint16(transportBytes))
		be.PutUint16(transport[6:], pseudo)
		return to
	}
	be.PutUint32(transport[4:], be.Uint32(transport[4:])+uint32(b.offset))
	be.PutUint16(transport[16:], pseudo)
	if b.offset+len(b.payload) < b.wholeBytes {
		const fin, push = 0x01, 0x08
		transport[13] &^= fin | push
	}
	return to
}

// onesSum adds 16-bit words to sum as the Internet checksum does.
func onesSum(words []byte, sum uint32) uint16 {
	for i := 0; i < len(words); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(words[i:]))
	}
	sum = sum>>16 + sum&0xffff
	return uint16(sum + sum>>16)
}
