//go:build !linux

package transport

import (
	"net"
	"time"

	"golang.org/x/net/ipv4"
)

// maxPause is the longest pause between reads. It is short because this system gives no
// arrival times, so the governor takes a pause for queueing delay.
const maxPause = 2 * time.Millisecond

// A plainSocket is a udpSocket that Go's runtime polls.
type plainSocket struct {
	*net.UDPConn
	batches *ipv4.PacketConn
}

// newUDPSocket returns a udpSocket for c's socket. The caller must not use c afterwards.
func newUDPSocket(c *net.UDPConn) (udpSocket, error) {
	return plainSocket{UDPConn: c, batches: ipv4.NewPacketConn(c)}, nil
}

func (s plainSocket) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	return s.batches.ReadBatch(messages, flags)
}

func (plainSocket) pause(d time.Duration) { time.Sleep(d) }

func (plainSocket) heldFor(int) time.Duration { return 0 }

func (plainSocket) coalesce() {}
