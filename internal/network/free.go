package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
)

// FreeAddr finds a loopback address for a node that must be named before it starts, as a tracker is in an invite.
// The port is below those that the system hands out, so that no other socket takes it meanwhile,
// and even, so that the next one is nobody's choice either.
func FreeAddr() (string, error) {
	for range 100 {
		addr := fmt.Sprint("127.0.0.1:", 10000+2*rand.IntN(10000))
		tcp, err := net.Listen("tcp", addr)
		if err != nil {
			continue
		}
		udp, err := net.ListenPacket("udp", addr)
		tcp.Close()
		if err == nil {
			return addr, udp.Close()
		}
	}
	return "", errors.New("found no free port on 127.0.0.1")
}
