// Package loopback finds free ports on this machine, for the demo, the lab and tests.
package loopback

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// FreeAddr picks from portPairs pairs of ports, all below the system's ephemeral range. It reserves a pair
// against other processes by holding a UDP port in the range that starts at firstClaim. The ports between
// the two ranges are never taken, so a test whose address is fixed can use them.
const (
	portPairs  = 7000
	firstPair  = 10000
	firstClaim = 25000
)

// claims holds the sockets that reserve ports, so that the garbage collector does not close them.
var claims sync.Map

// FreeAddr returns a loopback address for a tracker, which must be named before it listens. No other
// caller on this machine gets it while this process lives, though nobody may be listening there yet.
func FreeAddr() (string, error) {
	for range 100 {
		pair := rand.IntN(portPairs)
		claim, err := net.ListenPacket("udp", addrAt(firstClaim+pair))
		if err != nil {
			continue
		}
		if addr := addrAt(firstPair + 2*pair); unused(addr) {
			claims.Store(pair, claim)
			return addr, nil
		}
		claim.Close()
	}
	return "", errors.New("found no free port on 127.0.0.1")
}

func addrAt(port int) string { return fmt.Sprint("127.0.0.1:", port) }

// unused reports whether addr can be bound, for both TCP and UDP.
func unused(addr string) bool {
	tcp, err := net.Listen("tcp", addr)
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenPacket("udp", addr)
	return err == nil && udp.Close() == nil
}
