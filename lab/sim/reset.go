package sim

import "time"

// A connection whose process has died goes silent. Once the host runs a new process, that answers the far end's next packet or
// retransmission with a reset, as both QUIC and TCP do.

// resetTime is about how long after a restart a far end that has written in vain retransmits.
const resetTime = time.Second

// orphan notes that a payload has arrived at a socket of a dead process.
func (s *socket) orphan() {
	h := s.owner.host
	s.closed = true
	h.orphans = append(h.orphans, s)
	if !h.process.dead {
		h.resetOrphans()
	}
}

func (h *host) resetOrphans() {
	for _, s := range h.orphans {
		s.depart(&packet{payload: hangUp{}}, h.now(), h.up.bytesPerS)
	}
	h.orphans = nil
}
