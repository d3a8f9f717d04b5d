//go:build linux

package main

import (
	"encoding/binary"
	"maps"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kestrel-commons/kestrel/lab/plan"
	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// A packet is IPv4 with no options, and holds TCP or UDP.
type packet []byte

// These are offsets in a packet.
const (
	protocolAt        = 9
	sourceAt          = 12
	destinationAt     = 16
	sourcePortAt      = 20
	destinationPortAt = 22
	udpChecksumAt     = 26
	tcpChecksumAt     = 36
)

// isValid reports whether the packet is whole enough to be read, and goes between two of so many nodes.
func (k packet) isValid(nodes int) bool {
	isPlain := len(k) >= udpChecksumAt+2 && k[0] == 0x45
	isKnown := isPlain && (k.isUDP() || k[protocolAt] == unix.IPPROTO_TCP && len(k) >= tcpChecksumAt+2)
	return isKnown && k.nodeAt(sourceAt) < nodes && k.nodeAt(destinationAt) < nodes
}

func (k packet) isUDP() bool { return k[protocolAt] == unix.IPPROTO_UDP }
func (k packet) nodeAt(offset int) int {
	return int((binary.BigEndian.Uint32(k[offset:]) - firstIP) >> 8)
}
func (k packet) portAt(offset int) uint16 { return binary.BigEndian.Uint16(k[offset:]) }

// setPort changes a port, and the checksum as RFC 1624 says.
func (k packet) setPort(offset int, port uint16) {
	checksum := k[udpChecksumAt:]
	if !k.isUDP() {
		checksum = k[tcpChecksumAt:]
	}
	sum := uint32(^binary.BigEndian.Uint16(checksum)) + uint32(^k.portAt(offset)) + uint32(port)
	sum = sum>>16 + sum&0xffff
	binary.BigEndian.PutUint16(checksum, ^uint16(sum+sum>>16))
	binary.BigEndian.PutUint16(k[offset:], port)
}

// A router forgets a flow after the times that Linux has for UDP. For TCP it is hastier, as home routers are.
const (
	unansweredTimeout = 30 * time.Second
	udpTimeout        = 120 * time.Second
	tcpTimeout        = 600 * time.Second
)

// A router lets in only what comes from where its node has sent to. A symmetric one also shows each remote port another port of its own.
type router struct {
	plan  *plan.Plan
	node  *plan.Node
	flows map[flowKey]flow
}

type flowKey struct {
	remote                int32
	remotePort, localPort uint16
	isUDP                 bool
}

type flow struct {
	expires  time.Duration
	answered bool
	// unpunchable means that nothing comes back, since the remote node is behind a NAT that this one cannot meet.
	unpunchable bool
}

func (f *flow) renew(k packet, now time.Duration) {
	switch {
	case !f.answered:
		f.expires = now + unansweredTimeout
	case k.isUDP():
		f.expires = now + udpTimeout
	default:
		f.expires = now + tcpTimeout
	}
}

// translate maps the node's port to the one that a remote port sees, or back.
func (r *router) translate(k packet, offset, remote int, remotePort uint16) {
	if r.node.NAT == scenario.Symmetric {
		const goldenRatio, keptBits = 0x9e3779b97f4a7c15, 14
		mixed := (uint64(r.node.ID)<<40 | uint64(remote)<<16 | uint64(remotePort)) * goldenRatio
		k.setPort(offset, k.portAt(offset)^uint16(mixed>>(64-keptBits)))
	}
}

// send notes a packet of the node's, and changes it for the Internet.
func (r *router) send(k packet, now time.Duration) {
	if r.node.NAT == scenario.Open {
		return
	}
	remote := k.nodeAt(destinationAt)
	key := flowKey{int32(remote), k.portAt(destinationPortAt), k.portAt(sourcePortAt), k.isUDP()}
	f := r.flows[key]
	if f.expires <= now {
		f = flow{unpunchable: r.plan.Nodes[remote].NAT != scenario.Open && !r.plan.Punchable(r.node.ID, remote)}
	}
	f.renew(k, now)
	if r.flows == nil {
		r.flows = map[flowKey]flow{}
	}
	r.flows[key] = f
	r.translate(k, sourcePortAt, remote, key.remotePort)
}

// receive reports whether a packet gets in, and changes it for the node.
func (r *router) receive(k packet, now time.Duration) bool {
	if r.node.NAT == scenario.Open {
		return true
	}
	remote := k.nodeAt(sourceAt)
	r.translate(k, destinationPortAt, remote, k.portAt(sourcePortAt))
	key := flowKey{int32(remote), k.portAt(sourcePortAt), k.portAt(destinationPortAt), k.isUDP()}
	f := r.flows[key]
	if f.expires <= now || f.unpunchable {
		return false
	}
	f.answered = true
	f.renew(k, now)
	r.flows[key] = f
	return true
}

func (r *router) forgetExpired(now time.Duration) {
	maps.DeleteFunc(r.flows, func(_ flowKey, f flow) bool { return f.expires <= now })
}
