package transport

import (
	"net"
	"net/netip"
	"sync/atomic"
)

// These are the sizes of the headers that IP, UDP and TCP add to a packet. The system does not
// say how it split a write into packets, so they are assumed to be full.
const (
	ipv4HeaderBytes = 20
	ipv6HeaderBytes = 40
	udpHeaderBytes  = 8
	// tcpHeaderBytes includes the timestamp option.
	tcpHeaderBytes = 32

	maxPacketPayloadBytes = 1452
)

// A wireMeter counts the bytes that cross a node's sockets, as an Internet provider would: with headers, probes,
// acknowledgements and handshakes. It is safe for concurrent use.
type wireMeter struct {
	sent, received atomic.Int64
	// paused reports whether the node is paused. Packets that others still send to it then are not counted.
	paused func() bool
}

// WireBytes returns the bytes that the sockets have sent and received, headers and all.
func (s *Sockets) WireBytes() (sent, received int64) {
	return s.meter.sent.Load(), s.meter.received.Load()
}

func (m *wireMeter) sentUDP(bytes int, to netip.Addr) {
	m.add(&m.sent, bytes+packetsFor(bytes)*(ipHeaderBytes(to)+udpHeaderBytes))
}

func (m *wireMeter) receivedUDP(bytes int, from netip.Addr) {
	m.add(&m.received, bytes+packetsFor(bytes)*(ipHeaderBytes(from)+udpHeaderBytes))
}

func (m *wireMeter) sentTCP(bytes int, to netip.Addr) { m.addTCP(&m.sent, &m.received, bytes, to) }

func (m *wireMeter) receivedTCP(bytes int, from netip.Addr) {
	m.addTCP(&m.received, &m.sent, bytes, from)
}

// addTCP counts data in one direction, and an acknowledgement for every second packet in the other.
func (m *wireMeter) addTCP(data, acks *atomic.Int64, bytes int, peer netip.Addr) {
	headers := packetsFor(bytes) * (ipHeaderBytes(peer) + tcpHeaderBytes)
	m.add(data, bytes+headers)
	m.add(acks, headers/2)
}

func (m *wireMeter) add(total *atomic.Int64, bytes int) {
	if bytes > 0 && !m.paused() {
		total.Add(int64(bytes))
	}
}

func packetsFor(bytes int) int { return (bytes + maxPacketPayloadBytes - 1) / maxPacketPayloadBytes }

func ipHeaderBytes(peer netip.Addr) int {
	if peer.Is4() {
		return ipv4HeaderBytes
	}
	return ipv6HeaderBytes
}

// A meteredConn is a TCP connection whose bytes are counted.
type meteredConn struct {
	net.Conn
	meter *wireMeter
	peer  netip.Addr
}

func (c meteredConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.meter.receivedTCP(n, c.peer)
	return n, err
}

func (c meteredConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.meter.sentTCP(n, c.peer)
	return n, err
}
