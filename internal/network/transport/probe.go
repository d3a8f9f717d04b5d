package transport

import (
	"net"
	"net/netip"
	"slices"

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
	_, _ = s.udp.WriteTo(slices.Concat([]byte{probeMark}, token[:], body[:]), net.UDPAddrFromAddrPort(to)) // or it is lost
}

// readProbe waits for the next probe.
func (s *Sockets) readProbe() (probeToken, governor.Probe, error) {
	var packet [probePacketBytes]byte
	for {
		n, _, err := s.udp.ReadNonQUICPacket(s.ctx, packet[:])
		if err != nil {
			return probeToken{}, governor.Probe{}, err
		}
		if n == len(packet) && packet[0] == probeMark {
			return probeToken(packet[1:]), governor.DecodeProbe([governor.ProbeBytes]byte(packet[1+probeTokenBytes:])), nil
		}
	}
}
