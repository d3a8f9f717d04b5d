package tracker

import "time"

// stallAfter is the gap between two ticks at which a tracker counts as stalled.
const stallAfter = 4 * tick

// A stallDetector tells whether the tracker may have missed a peer's messages. It may have while it was
// short of CPU, or just after it started, when thousands of handshakes come at once.
type stallDetector struct {
	// last is the time of the latest tick.
	last time.Time
	// stalled is the time of the latest tick that came late or found the tracker overloaded.
	stalled time.Time
	// unsteady is the time of the latest tick at which the tracker was stalled or still catching up.
	unsteady time.Time
}

// noteTick records a tick, and reports whether it came late or found the tracker overloaded.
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

// steadySince reports whether the tracker was keeping up with its messages for the whole time from then until now.
func (p *stallDetector) steadySince(then, now time.Time) bool {
	return p.unsteady.Before(then) && !p.overdue(now)
}

func (p *stallDetector) overdue(now time.Time) bool { return now.Sub(p.last) > stallAfter }
