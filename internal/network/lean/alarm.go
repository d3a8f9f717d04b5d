package lean

import (
	"math/bits"
	"sync"
	"time"
)

// A clock rings the alarms of one Endpoint. A tracker sets tens of thousands a second, and nearly all find
// nothing left to do. With a timer each, every one would cost a goroutine. So the more alarms there
// are, the more coarsely their times are rounded up, and those that fall together share a timer.
type clock struct {
	epoch time.Time

	mu      sync.Mutex
	batches map[time.Duration][]*alarm // by when they ring; nil for one that has been taken back
	pending int
}

const (
	grainPerAlarm = 16 * time.Nanosecond
	coarsestGrain = 1 << 22 * time.Nanosecond // about 4 ms
)

func newClock() *clock {
	return &clock{epoch: time.Now(), batches: make(map[time.Duration][]*alarm)}
}

func (c *clock) add(a *alarm) {
	c.mu.Lock()
	defer c.mu.Unlock()
	grain := min(grainPerAlarm<<bits.Len(uint(c.pending)), coarsestGrain)
	due := a.at.Truncate(grain) + grain
	batch := c.batches[due]
	if batch == nil {
		time.AfterFunc(due-time.Since(c.epoch), func() { c.ring(due) })
	}
	a.due, a.place, c.batches[due] = due, len(batch), append(batch, a)
	c.pending++
}

func (c *clock) remove(a *alarm) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if batch := c.batches[a.due]; a.place < len(batch) && batch[a.place] == a { // or else it is ringing
		batch[a.place] = nil
	}
}

func (c *clock) ring(due time.Duration) {
	c.mu.Lock()
	batch := c.batches[due]
	delete(c.batches, due)
	c.pending -= len(batch)
	c.mu.Unlock()
	for _, a := range batch {
		if a != nil {
			a.fire(due)
		}
	}
}

// An alarm rings at the earliest time that it has been set for, or a moment later. It is never put off, so it may ring
// when there is nothing to do. Its Link's lock guards it, and is held while it rings.
type alarm struct {
	link *Link
	ring func()

	at    time.Duration // since the clock's epoch; zero if it is not set
	due   time.Duration // of its batch
	place int           // in that
}

// set does nothing if t is zero.
func (a *alarm) set(t time.Time) {
	if t.IsZero() {
		return
	}
	clock := a.link.endpoint.clock
	if at := max(t.Sub(clock.epoch), 1); a.at == 0 || at < a.at {
		a.stop()
		a.at = at
		clock.add(a)
	}
}

func (a *alarm) stop() {
	if a.at != 0 {
		a.link.endpoint.clock.remove(a)
		a.at = 0
	}
}

func (a *alarm) fire(due time.Duration) {
	a.link.mu.Lock()
	defer a.link.mu.Unlock()
	if a.at != 0 && a.due == due { // or else it has been changed meanwhile
		a.at = 0
		a.ring()
	}
}

// passed reports whether t has come. The zero time never does.
func passed(t, now time.Time) bool { return !t.IsZero() && !now.Before(t) }
