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
	// spare holds emptied slots' memory, the latest last. Reusing that first keeps the wheel in the processor's cache.
	spare [][]event
}

// at adds an event at the tick nearest to t, and no sooner than the next one.
func (a *eventQueue) at(t time.Duration, act action) {
	t = max(t.Round(tick), a.now+tick)
	a.add(event{t, act})
}

func (a *eventQueue) add(e event) {
	slot := &a.wheel[e.at/tick%wheelTicks]
	if last := len(a.spare) - 1; *slot == nil && last >= 0 {
		*slot = a.spare[last]
		a.spare = a.spare[:last]
	}
	*slot = append(*slot, e)
}

func (a *eventQueue) after(d time.Duration, do func()) { a.at(a.now+d, call(do)) }

// advance moves to the next tick, and runs its events.
func (a *eventQueue) advance() {
	a.now += tick
	slot := &a.wheel[a.now/tick%wheelTicks]
	due := *slot
	if due == nil {
		return
	}
	*slot = nil
	for _, e := range due {
		if e.at == a.now {
			e.run()
		} else {
			a.add(e)
		}
	}
	clear(due)
	a.spare = append(a.spare, due[:0])
}

// clock returns the time as the product sees it.
func (a *eventQueue) clock() time.Time { return time.Unix(1e9, 0).Add(a.now) }

// seconds converts a scenario's time, which may be plan.Never.
func seconds(s float64) time.Duration { return time.Duration(min(s, 1e9) * float64(time.Second)) }
