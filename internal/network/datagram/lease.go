package datagram

import (
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// An overloaded tracker drops requests at random, so among thousands of peers a few would be unlucky for the whole of a
// fixed lease. The gaps in the packets' numbers show how many are sent for each that arrives, and leases last that many times as long.
const (
	// maxStretch is the most times that a lease is lengthened. At a loss of 95%, one lease in 10^14 then runs out on a live peer.
	maxStretch = 10
	// stretchGain is the weight of the latest packet in a lossMeter's moving average.
	stretchGain = 0.25
)

// A lossMeter is a moving average of how many packets are lost for each that arrives.
type lossMeter float32

// note records that a packet has arrived, after some that have not.
func (m *lossMeter) note(lost uint64) {
	*m += stretchGain * (lossMeter(min(lost, maxStretch/stretchGain)) - *m)
}

// leaseFor returns how long a session may now be silent. Each open session has the same say in
// that, so a peer that skips numbers on purpose gains next to nothing.
func leaseFor(sessions map[cookie]*Conn) time.Duration {
	var stretches, open float64
	for _, c := range sessions {
		c.mu.Lock()
		if c.err == nil {
			stretches += min(1+float64(c.loss), maxStretch)
			open++
		}
		c.mu.Unlock()
	}
	return time.Duration(max(stretches/max(open, 1), 1) * float64(wire.Lease))
}

// expire ends the session if nothing has been heard since the given time.
func (c *Conn) expire(since time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heard.Before(since) {
		c.end(errLeaseOver)
	}
}
