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
	// tcpPayloadBytes is what a segment holds beside that option.
	tcpPayloadBytes = tcpSegmentBytes - 12

	maxPacketPayloadBytes = 1452
)

// A wireMeter counts the bytes that cross a node's sockets, as an Internet provider would: with headers, probes,
// acknowledgements and handshakes. It is safe for concurrent use.
type wireMeter struct {
	sent, received atomic.Int64
	// paused reports whether the node is paused. Packets that others still send to it then are not counted.
	paused func() bool
}

// WireBytes returns the bytes that the sockets have exchanged with the peers that this node has dialled or admitted,
// headers and all. What strangers send is left out, since nothing that the node does can keep it from coming.
func (s *Sockets) WireBytes() (sent, received int64) {
	return s.meter.sent.Load(), s.meter.received.Load()
}

// A connMeter counts one connection's bytes. It keeps them apart until the peer has been admitted, and then adds them
// to the node's. It is safe for concurrent use.
type connMeter struct {
	node     *wireMeter
	held     wireMeter
	admitted atomic.Bool
}

func newConnMeter(node *wireMeter, admitted bool) *connMeter {
	m := &connMeter{node: node, held: wireMeter{paused: node.paused}}
	m.admitted.Store(admitted)
	return m
}

// current returns the meter that the connection's next bytes go to.
func (m *connMeter) current() *wireMeter {
	if m.admitted.Load() {
		return m.node
	}
	return &m.held
}

func (m *connMeter) admit() {
	m.admitted.Store(true)
	m.node.sent.Add(m.held.sent.Swap(0))
	m.node.received.Add(m.held.received.Swap(0))
}

// Admit has an incoming stream's bytes, past and future, counted in WireBytes.
func (p *Stream) Admit() {
	if p.admit != nil {
		p.admit()
	}
}

func (m *wireMeter) sentUDP(bytes int, to netip.Addr) {
	m.add(&m.sent, bytes+packetsFor(bytes)*(ipHeaderBytes(to)+udpHeaderBytes))
}

func (m *wireMeter) receivedUDP(bytes int, from netip.Addr) {
	m.add(&m.received, bytes+packetsFor(bytes)*(ipHeaderBytes(from)+udpHeaderBytes))
}

// udpWith returns a function that counts datagrams to and from a peer.
func (m *wireMeter) udpWith(peer netip.Addr) func(sentBytes, receivedBytes int) {
	return func(sentBytes, receivedBytes int) {
		m.sentUDP(sentBytes, peer)
		m.receivedUDP(receivedBytes, peer)
	}
}

func (m *wireMeter) sentTCP(bytes int, to netip.Addr) { m.addTCP(&m.sent, &m.received, bytes, to) }

func (m *wireMeter) receivedTCP(bytes int, from netip.Addr) {
	m.addTCP(&m.received, &m.sent, bytes, from)
}

// addTCP counts data in one direction, and an acknowledgement for every second packet in the other.
func (m *wireMeter) addTCP(data, acks *atomic.Int64, bytes int, peer netip.Addr) {
	packets := (bytes + tcpPayloadBytes - 1) / tcpPayloadBytes
	headers := packets * (ipHeaderBytes(peer) + tcpHeaderBytes)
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
	meter *connMeter
	peer  netip.Addr
}

func (c meteredConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.meter.current().receivedTCP(n, c.peer)
	return n, err
}

func (c meteredConn) Write(b []byte) (int, error) {
	n, err := c.Conn.Write(b)
	c.meter.current().sentTCP(n, c.peer)
	return n, err
}
