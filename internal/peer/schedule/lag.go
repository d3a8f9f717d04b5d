package schedule

import (
	"math"
	"time"
)

// To a node that is short of CPU, all its sources seem slow. If it reacted by moving its asks and dialling other peers, its work
// would grow just when it has no time for it. So it measures how late its own wake-ups are, and while it is overloaded:
//
//   - it waits longer for everything, and plans and gossips less often (graceS);
//   - it sends and asks for larger batches, which cost less CPU for each chunk;
//   - it keeps to the sources that it has, unless they deliver nothing at all, and tells others that it is busy.
//
// A node that is not overloaded is not affected. journal/late-work.md has the measurements.

const (
	// overloadedLagS is the lateness of wake-ups above which a node counts as short of CPU. With CPU to spare, they are a few milliseconds late.
	overloadedLagS = 0.04
	// maxLagS bounds the measured lag, so that even an overloaded node tries every last resort before a chat gives up.
	maxLagS = 1.0
	// lagMemoryS is the time constant with which a late wake-up is forgotten.
	lagMemoryS = 10.0
)

// lagMeter measures how long the node may have to wait for a CPU.
type lagMeter struct {
	// lagS is a slowly decaying maximum of how late wake-ups have been. An average would miss lag that comes in bursts.
	lagS float64
	// due is when the scheduler has asked to be woken, or zero if that has passed.
	due instant
	// measuredAt is when lagS was last brought up to date.
	measuredAt instant
}

// wake notes that the scheduler is running, and measures the lag if a wake-up was due.
func (m *lagMeter) wake(now instant) {
	if m.due == 0 || now < m.due {
		return
	}
	remembered := m.lagS * math.Exp(-now.since(m.measuredAt)/lagMemoryS)
	// A single late wake-up may only mean that the process was paused, so each one can at most double the lag.
	believable := min(2*remembered+overloadedLagS/2, maxLagS)
	m.lagS = max(remembered, min(now.since(m.due), believable))
	m.measuredAt = now
	m.due = 0
}

// overloaded reports whether the node is so short of CPU that more sources or more requesters would be of no use to it.
func (m *lagMeter) overloaded() bool { return m.lagS > overloadedLagS }

// graceS returns how much longer a round trip may take, since a message and its answer may each wait for the CPU.
func (m *lagMeter) graceS() float64 {
	if !m.overloaded() {
		return 0
	}
	return 2 * m.lagS
}

// Grace returns how much longer a round trip may take because the node is short of CPU. It is zero if the node is not.
func (s *Scheduler) Grace() time.Duration {
	return time.Duration(s.cpu.graceS() * float64(time.Second))
}
