package lean

import (
	"sync"
	"time"
)

// An alarm rings no later than the earliest time that it has been set for. It is never put off, so it may ring when
// there is nothing to do. Moving a pending timer makes the runtime go over all the others, and a tracker has many.
type alarm struct {
	mu    *sync.Mutex // guards the alarm, and is held while it rings
	ring  func()
	timer *time.Timer
	at    time.Time // zero if it is not set
}

// set does nothing if at is zero.
func (a *alarm) set(at time.Time) {
	switch {
	case at.IsZero(), !a.at.IsZero() && !at.Before(a.at):
		return
	case a.timer == nil:
		a.timer = time.AfterFunc(time.Until(at), a.fire)
	default:
		a.timer.Reset(time.Until(at))
	}
	a.at = at
}

func (a *alarm) fire() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.at = time.Time{}
	a.ring()
}

func (a *alarm) stop() {
	if a.timer != nil {
		a.timer.Stop()
	}
	a.at = time.Time{}
}

// passed reports whether t has come. The zero time never does.
func passed(t, now time.Time) bool { return !t.IsZero() && !now.Before(t) }
