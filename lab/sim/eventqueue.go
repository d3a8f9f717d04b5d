package sim

import "time"

const (
	// tick is the resolution of virtual time.
	tick = time.Millisecond
	// wheelTicks is the span of the eventQueue's wheel. A later event waits there for several turns.
	wheelTicks = 1 << 12
)

// An action is what happens at an event.
type action interface{ run() }

// call makes an action of a function.
type call func()

func (c call) run() { c() }

type event struct {
	at time.Duration
	action
}

// eventQueue is the virtual clock and a timing wheel of the events to come. Events of
// one tick happen in the order in which they were added.
type eventQueue struct {
	now   time.Duration
	wheel [wheelTicks][]event
	// due is scratch space, in which advance holds the events of the current tick.
	due []event
}

// at adds an event at the tick nearest to t, and no sooner than the next one.
func (a *eventQueue) at(t time.Duration, act action) {
	t = max(t.Round(tick), a.now+tick)
	slot := &a.wheel[t/tick%wheelTicks]
	*slot = append(*slot, event{t, act})
}

func (a *eventQueue) after(d time.Duration, do func()) { a.at(a.now+d, call(do)) }

// advance moves to the next tick, and runs its events.
func (a *eventQueue) advance() {
	a.now += tick
	slot := &a.wheel[a.now/tick%wheelTicks]
	a.due, *slot = *slot, a.due[:0]
	for _, e := range a.due {
		if e.at == a.now {
			e.run()
		} else {
			*slot = append(*slot, e)
		}
	}
	clear(a.due)
}

// clock returns the time as the product sees it.
func (a *eventQueue) clock() time.Time { return time.Unix(1e9, 0).Add(a.now) }

// seconds converts a scenario's time, which may be plan.Never.
func seconds(s float64) time.Duration { return time.Duration(min(s, 1e9) * float64(time.Second)) }
