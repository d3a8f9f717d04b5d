package transport

import (
	"net"
	"net/netip"
	"sync"
)

// A silenceableSocket drops what is written to it during a pause. QUIC has no way to end a handshake that a peer has begun, and
// would go on repeating its answer.
type silenceableSocket struct {
	udpSocket

	// mu is held for reading during each write, so that no packet leaves after setSilent has returned.
	mu     sync.RWMutex
	silent bool
}

func (s *silenceableSocket) setSilent(silent bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.silent = silent
}

func (s *silenceableSocket) WriteMsgUDP(b, oob []byte, to *net.UDPAddr) (n, oobn int, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.silent {
		return len(b), len(oob), nil
	}
	return s.udpSocket.WriteMsgUDP(b, oob, to)
}

func (s *silenceableSocket) WriteMsgUDPAddrPort(b, oob []byte, to netip.AddrPort) (n, oobn int, err error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.silent {
		return len(b), len(oob), nil
	}
	return s.udpSocket.WriteMsgUDPAddrPort(b, oob, to)
}

func (s *silenceableSocket) WriteTo(b []byte, to net.Addr) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if s.silent {
		return len(b), nil
	}
	return s.udpSocket.WriteTo(b, to)
}
