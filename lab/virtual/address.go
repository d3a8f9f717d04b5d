//go:build linux

package virtual

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

const (
	// port is where every node listens.
	port = 4100

	// maxNodes is how many nodes have addresses.
	maxNodes = 1 << 16
	// publicOctet begins the nodes' public addresses, which are reserved ones and never reach the system.
	publicOctet = 240

	// A router forgets a UDP flow after these times without a packet, as Linux does.
	unansweredLife = 30 * time.Second
	answeredLife   = 120 * time.Second
)

// publicAddr returns the address at which others see a node. Each has a /24 of its own.
func publicAddr(id int) netip.Addr {
	return netip.AddrFrom4([4]byte{publicOctet, byte(id >> 8), byte(id), 1})
}

// localAddr returns the address of a node's own machine.
func localAddr(id int, nat scenario.NAT) netip.Addr {
	if nat == scenario.Open {
		return publicAddr(id)
	}
	return netip.AddrFrom4([4]byte{10, byte(id >> 8), byte(id), 2})
}

// An endpoint is a port at a node's public address.
type endpoint struct {
	node int32
	port uint16
}

// nowhere is the node of an address that no node has.
const nowhere = -1

func endpointOf(addr netip.AddrPort, nodes int) endpoint {
	e := endpoint{nowhere, addr.Port()}
	if ip := addr.Addr().Unmap(); ip.Is4() {
		octets := ip.As4()
		if id := int(octets[1])<<8 | int(octets[2]); id < nodes && ip == publicAddr(id) {
			e.node = int32(id)
		}
	}
	return e
}

func (e endpoint) addrPort() netip.AddrPort {
	return netip.AddrPortFrom(publicAddr(int(e.node)), e.port)
}

// A router is a node's NAT, as it treats UDP. It lets in only what comes from where the node has lately sent to.
// A cone keeps the node's port, and a symmetric one shows each destination another.
type router struct {
	kind  scenario.NAT
	flows map[endpoint]*flow
}

type flow struct {
	outerPort uint16
	life      time.Duration
	usedAt    time.Duration
}

func (f *flow) isOpen(now time.Duration) bool { return f != nil && now-f.usedAt < f.life }

// outerPort returns the port from which a packet to an endpoint leaves the router.
func (r *router) outerPort(to endpoint, now time.Duration) uint16 {
	if r.kind == scenario.Open {
		return port
	}
	f := r.flows[to]
	if !f.isOpen(now) {
		f = &flow{outerPort: port, life: unansweredLife}
		if r.kind == scenario.Symmetric {
			f.outerPort = ephemeralPort()
		}
		r.flows[to] = f
	}
	f.usedAt = now
	return f.outerPort
}

// admits reports whether a packet from an endpoint, to one of the router's ports, reaches the node's socket.
func (r *router) admits(from endpoint, toPort uint16, now time.Duration) bool {
	if r.kind == scenario.Open {
		return toPort == port
	}
	f := r.flows[from]
	if !f.isOpen(now) || f.outerPort != toPort {
		return false
	}
	f.life = answeredLife
	f.usedAt = now
	return true
}

func ephemeralPort() uint16 { return uint16(32768 + rand.IntN(28000)) }
