package transport

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/datagram"
	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// For a QUIC connection, the governor's probes are separate UDP packets, so they queue behind no
// stream data and are never retransmitted. A packet holds probeMark, which no QUIC packet begins
// with, then the connection's token, and then the probe.
const (
	probeMark        = 1
	probeTokenBytes  = 8
	probePacketBytes = 1 + probeTokenBytes + governor.ProbeBytes
)

// A probeToken identifies the connection that a probe belongs to. Only the two
// ends, and anyone who sees their packets, can know it.
type probeToken [probeTokenBytes]byte

func (c *QUICConn) probeToken() probeToken {
	state := c.raw.ConnectionState().TLS
	return tokenOf(state.ExportKeyingMaterial)
}

// tokenOf returns a connection's token, given the function by which its TLS exports keys.
func tokenOf(export func(label string, context []byte, length int) ([]byte, error)) (token probeToken) {
	// Exporting key material cannot fail with TLS 1.3.
	secret, _ := export("kestrel probe token", nil, probeTokenBytes)
	copy(token[:], secret)
	return token
}

// sourceControl returns the socket control message that sends a probe from the address that the connection's own packets
// come from. A server may have been dialled at a second address, and the peer's NAT drops what comes from any other.
func (c *QUICConn) sourceControl() []byte {
	if !c.sockets.addr.Addr().IsUnspecified() {
		return nil
	}
	return datagram.SourceControl(addrPortOf(c.raw.LocalAddr()).Addr().AsSlice())
}

func (c *QUICConn) sendProbe(to netip.AddrPort, control []byte, token probeToken, m governor.Probe) {
	body := m.Encode()
	// A probe that cannot be sent is treated as lost.
	_, _, _ = c.socket.WriteMsgUDPAddrPort(slices.Concat([]byte{probeMark}, token[:], body[:]), control, to)
}

func isProbe(packet []byte) bool { return len(packet) == probePacketBytes && packet[0] == probeMark }

// receiveProbe hands a probe to the Pacer, if there is one yet. Held is how long the probe waited in the socket.
// It reports whether the probe belongs to a connection.
func (s *Sockets) receiveProbe(packet []byte, held time.Duration) bool {
	pacer := s.pacer.Load()
	if pacer == nil {
		return false
	}
	m := governor.DecodeProbe([governor.ProbeBytes]byte(packet[1+probeTokenBytes:]))
	return pacer.hearOverUDP(probeAddr{s, probeToken(packet[1:])}, m.Held(held))
}
