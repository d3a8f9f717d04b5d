//go:build !linux

package transport

import (
	"net"
	"time"

	"golang.org/x/net/ipv4"
)

// maxPause is short, because probes cannot be told how long they have waited here, so a pause looks like a queue.
const maxPause = 2 * time.Millisecond

// A plainSocket is a udpSocket that Go's runtime polls.
type plainSocket struct {
	*net.UDPConn
	batches *ipv4.PacketConn
}

// newUDPSocket takes over c.
func newUDPSocket(c *net.UDPConn) (udpSocket, error) {
	return plainSocket{UDPConn: c, batches: ipv4.NewPacketConn(c)}, nil
}

func (s plainSocket) ReadBatch(messages []ipv4.Message, flags int) (int, error) {
	return s.batches.ReadBatch(messages, flags)
}

func (plainSocket) pause(d time.Duration) { time.Sleep(d) }

func (plainSocket) heldFor(int) time.Duration { return 0 }
