package transport

import (
	"math"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/governor"
)

// gatherTime is how close together probes must arrive to have been released at once.
const gatherTime = time.Millisecond

// untimed returns a probe that measures nothing, and whose reply will not either. It still carries its allowance.
func untimed(m governor.Probe) governor.Probe {
	const never = math.MaxInt64
	m.SentAt = never
	m.Echo = never
	return m
}

// A probeSieve keeps TCP's own delays from being taken for a queue in the link. After a lost packet, TCP holds up all that follows
// for a round trip or more, and then delivers it at once. So probes that were sent apart and arrive together are not timed.
// It is safe for concurrent use.
type probeSieve struct {
	heard func(governor.Probe)

	mu sync.Mutex
	// arrived holds the probes that have come since firstAt, and heldUp means that they were not sent together.
	arrived []governor.Probe
	firstAt time.Time
	heldUp  bool
}

func (s *probeSieve) add(m governor.Probe) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.arrived) == 0 {
		s.firstAt = time.Now()
		time.AfterFunc(gatherTime, s.flush)
	} else if (m.SentAt - s.arrived[0].SentAt).Abs() > governor.Beat {
		s.heldUp = true
	}
	// Only the latest few matter, and a peer must not be able to pile them up.
	const kept = 4
	s.arrived = append(s.arrived[max(0, len(s.arrived)+1-kept):], m)
}

func (s *probeSieve) flush() {
	s.mu.Lock()
	arrived := s.arrived
	heldUp := s.heldUp
	waited := time.Since(s.firstAt)
	s.arrived = nil
	s.heldUp = false
	s.mu.Unlock()
	for _, m := range arrived {
		if m = m.Held(waited); heldUp {
			m = untimed(m)
		}
		s.heard(m)
	}
}
