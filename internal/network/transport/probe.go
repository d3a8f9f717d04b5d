package transport

import (
	"net/netip"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// Beside a QUIC connection, the governor's probes are UDP packets of their own. So they
// wait behind nothing, and are neither acknowledged nor sent again. A packet is probeMark,
// which QUIC never begins with, the connection's token, and the probe.
const (
	probeMark        = 1
	probeTokenBytes  = 8
	probePacketBytes = 1 + probeTokenBytes + governor.ProbeBytes
)

// A probeToken names a connection. Only its ends can know it, and those who see their packets.
type probeToken [probeTokenBytes]byte

func (c *QUICConn) probeToken() (token probeToken) {
	state := c.raw.ConnectionState().TLS
	secret, _ := state.ExportKeyingMaterial("kestrel probe token", nil, probeTokenBytes) // TLS 1.3 always can
	copy(token[:], secret)
	return token
}

func (s *Sockets) sendProbe(to netip.AddrPort, token probeToken, m governor.Probe) {
	body := m.Encode()
	_, _, _ = s.socket.WriteMsgUDPAddrPort(slices.Concat([]byte{probeMark}, token[:], body[:]), nil, to) // or it is lost
}

func isProbe(packet []byte) bool { return len(packet) == probePacketBytes && packet[0] == probeMark }

// receiveProbe hands a probe to the Pacer, if there is one yet. It has waited in the socket for held.
func (s *Sockets) receiveProbe(packet []byte, held time.Duration) {
	pacer := s.pacer.Load()
	if pacer == nil {
		return
	}
	m := governor.DecodeProbe([governor.ProbeBytes]byte(packet[1+probeTokenBytes:]))
	pacer.hearOverUDP(probeAddr{s, probeToken(packet[1:])}, m.Held(held))
}
