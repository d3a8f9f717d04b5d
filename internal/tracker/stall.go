package tracker

import (
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/wire"
)

// stallAfter is the gap between two ticks at which a tracker counts as stalled.
const stallAfter = 4 * tick

// longPause is the gap between two ticks after which a tracker must catch up with the swarm again.
const longPause = wire.Silence - wire.Heartbeat

// A stallDetector tells whether the tracker may have missed a peer's messages. It may have while it was
// short of CPU, or just after it started, when thousands of handshakes come at once.
type stallDetector struct {
	// last is the time of the latest tick.
	last time.Time
	// overloaded is the time of the latest tick that found the tracker overloaded.
	overloaded time.Time
	// pauses lists the latest times for which the tracker stood still, the oldest first.
	pauses []pause
	// unsteady is the time of the latest tick at which the tracker was stalled or still catching up.
	unsteady time.Time
	// longestGaps holds the longest silence that an established donor has ended since gapsSince, and in the gapMemory before.
	longestGaps [2]time.Duration
	gapsSince   time.Time
}

// gapMemory is the least time for which the longest silence of a live donor is remembered.
const gapMemory = time.Minute

// A pause is the time between two ticks that were too far apart.
type pause struct{ from, to time.Time }

// maxPauses is how many pauses are remembered.
const maxPauses = 128

// noteTick records a tick, and reports whether it came late or found the tracker overloaded.
func (p *stallDetector) noteTick(now time.Time, caughtUp, overloaded bool) (stalled bool) {
	stalled = overloaded || p.overdue(now)
	if p.overdue(now) {
		p.pauses = append(p.pauses[max(len(p.pauses)+1-maxPauses, 0):], pause{p.last, now})
	}
	p.last = now
	if now.Sub(p.gapsSince) > gapMemory {
		p.longestGaps = [2]time.Duration{0, p.longestGaps[0]}
		p.gapsSince = now
	}
	if overloaded {
		p.overloaded = now
	}
	if stalled || !caughtUp {
		p.unsteady = now
	}
	return stalled
}

// steadySince reports whether the tracker was keeping up with its messages for the whole time from then until now.
func (p *stallDetector) steadySince(then, now time.Time) bool {
	return p.unsteady.Before(then) && !p.overdue(now)
}

// noteGap records that an established donor has been heard from, after a silence of some length.
func (p *stallDetector) noteGap(gap time.Duration) { p.longestGaps[0] = max(p.longestGaps[0], gap) }

// deadlySilence returns how long a donor must be silent to count as dead while the tracker is dropping messages. The more
// it drops, the longer live donors go unheard, so their silences are the measure.
func (p *stallDetector) deadlySilence() time.Duration {
	return wire.Silence + 2*max(p.longestGaps[0], p.longestGaps[1])
}

// listeningSince returns the latest time since which the tracker has been running for d in all. It returns false if there is no
// such time.
func (p *stallDetector) listeningSince(d time.Duration, now time.Time) (since time.Time, ok bool) {
	since = now.Add(-d)
	for _, pause := range slices.Backward(p.pauses) {
		if !pause.to.After(since) {
			return since, !p.overdue(now)
		}
		// After a long pause the peers have stopped counting on the tracker, and need all of d to come back.
		if pause.to.Sub(pause.from) > longPause {
			break
		}
		since = since.Add(-pause.to.Sub(pause.from))
	}
	return since, false
}

// woke returns when the tracker's latest long pause ended, which is now if no tick has come since.
func (p *stallDetector) woke(now time.Time) time.Time {
	if !p.last.IsZero() && now.Sub(p.last) > longPause {
		return now
	}
	for _, pause := range slices.Backward(p.pauses) {
		if !pause.from.IsZero() && pause.to.Sub(pause.from) > longPause {
			return pause.to
		}
	}
	return time.Time{}
}

func (p *stallDetector) overdue(now time.Time) bool { return now.Sub(p.last) > stallAfter }
