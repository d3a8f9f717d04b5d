package sim

import (
	"math"
	"sync"
	"time"
)

const (
	// tick is the resolution of virtual time.
	tick = time.Millisecond
	// never is later than any event.
	never = time.Duration(math.MaxInt64)
)

// An action is what happens at an event.
type action interface{ run(payload any) }

// call makes an action of a function.
type call func()

func (c call) run(any) { c() }

type event struct {
	at time.Duration
	// order breaks ties. It comes from the event's author, so it does not depend on which core got there first.
	order   uint64
	action  action
	payload any
}

func (e *event) before(f *event) bool { return e.at < f.at || (e.at == f.at && e.order < f.order) }

// author numbers the events that one host, or the world, schedules.
type author struct{ lastOrder uint64 }

// newAuthor returns the author of the host with this ID. The world's is the zero value.
func newAuthor(id int) author { return author{uint64(id+1) << 40} }

func (a *author) event(at time.Duration, act action, payload any) event {
	a.lastOrder++
	return event{at, a.lastOrder, act, payload}
}

// agenda holds the events to come for one host, or for the world. Any core may post to it. Only its owner calls the other methods.
type agenda struct {
	// heap is a binary heap with the earliest event first. Package container/heap would allocate for each event.
	heap []event

	mu     sync.Mutex
	posted []event
	// due points to the time of the earliest event, which is up to date whenever the owner is not running.
	due *time.Duration
}

// post adds an event from outside, which the owner sees when it next collects.
func (a *agenda) post(e event) {
	a.mu.Lock()
	a.posted = append(a.posted, e)
	*a.due = min(*a.due, e.at)
	a.mu.Unlock()
}

// collect takes in the posted events, and sets the due time to that of the earliest event, or to latest if that is sooner.
func (a *agenda) collect(latest time.Duration) {
	a.mu.Lock()
	for _, e := range a.posted {
		a.push(e)
	}
	clear(a.posted)
	a.posted = a.posted[:0]
	*a.due = min(a.next(), latest)
	a.mu.Unlock()
}

// next returns the time of the earliest event that has been collected or pushed.
func (a *agenda) next() time.Duration {
	if len(a.heap) == 0 {
		return never
	}
	return a.heap[0].at
}

func (a *agenda) push(e event) {
	i := len(a.heap)
	a.heap = append(a.heap, e)
	for ; i > 0 && e.before(&a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = e
}

// runNext removes the earliest event, and runs it.
func (a *agenda) runNext() {
	first := a.heap[0]
	size := len(a.heap) - 1
	last := a.heap[size]
	i := 0
	for child := 1; child < size; child = 2*i + 1 {
		if child+1 < size && a.heap[child+1].before(&a.heap[child]) {
			child++
		}
		if !a.heap[child].before(&last) {
			break
		}
		a.heap[i] = a.heap[child]
		i = child
	}
	a.heap[i] = last
	a.heap[size] = event{}
	a.heap = a.heap[:size]
	first.action.run(first.payload)
}

// seconds converts a scenario's time, which may be plan.Never.
func seconds(s float64) time.Duration { return time.Duration(min(s, 1e9) * float64(time.Second)) }
