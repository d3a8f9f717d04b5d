package transport

import (
	"net/netip"
	"time"

	"github.com/apernet/quic-go"
	"golang.org/x/net/ipv4"
)

// A udpSocket is a node's UDP socket, as the system provides it. One goroutine reads it, and any may write.
type udpSocket interface {
	quic.OOBCapablePacketConn
	SetWriteBuffer(bytes int) error
	ReadBatch(messages []ipv4.Message, flags int) (int, error)
	// WriteMsgUDPAddrPort sends a datagram that is not QUIC's. It may drop it if the socket's buffer is full.
	WriteMsgUDPAddrPort(b, oob []byte, to netip.AddrPort) (n, oobn int, err error)
	// pause sleeps while packets accumulate in the socket. Only the reader calls it.
	pause(time.Duration)
	// coalesce has the system hand over many packets as one from now on, if it can. That takes 0.5 MB. Only the reader calls it.
	coalesce()
	// heldFor returns how long ago the packet at an index of the last read arrived, or zero if the system does not say.
	heldFor(index int) time.Duration
}
