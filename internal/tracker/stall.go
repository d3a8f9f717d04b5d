package tracker

import "time"

// stallAfter is the gap between ticks at which a tracker counts as having been held up.
const stallAfter = 4 * tick

// A pulse tells whether a peer's silence may be the tracker's own fault. It may be while the tracker
// is short of CPU, and while it is catching up, when thousands of handshakes come at once.
type stallDetector struct {
	last     time.Time // tick
	stalled  time.Time // the last tick that was late, or that found it overloaded
	unsteady time.Time // the last tick that was stalled, or that found it catching up
}

// beat notes a tick, and reports whether that is late or finds the tracker overloaded.
func (p *stallDetector) noteTick(now time.Time, caughtUp, overloaded bool) (stalled bool) {
	stalled = overloaded || p.overdue(now)
	p.last = now
	if stalled {
		p.stalled = now
	}
	if stalled || !caughtUp {
		p.unsteady = now
	}
	return stalled
}

// steadySince reports whether the tracker has been fit to hear an answer all the time from then until now.
func (p *stallDetector) steadySince(then, now time.Time) bool {
	return p.unsteady.Before(then) && !p.overdue(now)
}

func (p *stallDetector) overdue(now time.Time) bool { return now.Sub(p.last) > stallAfter }
