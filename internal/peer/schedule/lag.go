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
// All that about doubles a crowd's waits, so it must not follow from mere stalls, such as a virtual machine or a laptop has now and
// then. Doing less would not cure those. A node that is not overloaded is not affected. journal/late-work.md has the measurements.

const (
	// overloadedLagS is the lateness of wake-ups above which a node counts as short of CPU. With CPU to spare, they are a few milliseconds late.
	overloadedLagS = 0.04
	// overloadedLateShare is the share of recent wake-ups that must be late, by half of overloadedLagS, for their lag to count.
	overloadedLateShare = 0.15
	// recentWakeUps is about how many wake-ups that share is averaged over.
	recentWakeUps = 16
	// maxLagS bounds the measured lag, so that even an overloaded node tries every last resort before a chat gives up.
	maxLagS = 1.0
	// lagMemoryS is the time constant with which a late wake-up is forgotten.
	lagMemoryS = 10.0
)

// lagMeter measures how long the node may have to wait for a CPU.
type lagMeter struct {
	// lagS is a slowly decaying maximum of how late wake-ups have been. An average would miss lag that comes in bursts.
	lagS float64
	// lateShare is the share of recent wake-ups that were late.
	lateShare float64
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
	lateS := now.since(m.due)
	m.lagS *= math.Exp(-now.since(m.measuredAt) / lagMemoryS)
	m.lateShare -= m.lateShare / recentWakeUps
	if lateS > overloadedLagS/2 {
		m.lateShare += 1.0 / recentWakeUps
	}
	if m.lateShare > overloadedLateShare {
		// One very late wake-up may only mean that the process was paused, so each can little more than double the lag.
		believable := min(2*(m.lagS+overloadedLagS), maxLagS)
		m.lagS = max(m.lagS, min(lateS, believable))
	}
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
