package store

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Kind says what happened to a slice.
type Kind uint8

const (
	// Stored means that the slice has become durable.
	Stored Kind = iota + 1
	// Dropped means that it is gone, whether or not it was ever whole.
	Dropped
)

// Event is a change in what a Reader holds.
type Event struct {
	Hash manifest.Hash
	Kind Kind
}

// watchers delivers events in order, on a goroutine that lives only while
// there are some.
type watchers struct {
	mu        sync.Mutex
	funcs     []*func(Event) // replaced, never changed in place
	queue     []Event
	delivered chan struct{} // closed when the queue runs dry; nil while it is
}

// Watch calls f for each later event, in order and with no lock held, so f may
// call the store. It must not block for long, as other events wait behind it.
// Events trail the changes that they tell of, and some may follow stop.
func (w *watchers) Watch(f func(Event)) (stop func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.funcs = append(slices.Clone(w.funcs), &f)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.funcs = slices.DeleteFunc(slices.Clone(w.funcs), func(g *func(Event)) bool { return g == &f })
	}
}

// announce never blocks. Call it under the lock that guards the change, which
// is what keeps events in order.
func (w *watchers) announce(e Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.funcs) == 0 {
		return
	}
	w.queue = append(w.queue, e)
	if w.delivered == nil {
		w.delivered = make(chan struct{})
		go w.deliver()
	}
}

// awaitDelivery returns once the watchers have heard every event so far, or ctx ends.
func (w *watchers) awaitDelivery(ctx context.Context) error {
	w.mu.Lock()
	delivered := w.delivered
	w.mu.Unlock()
	if delivered == nil {
		return nil
	}
	select {
	case <-delivered:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (w *watchers) deliver() {
	for {
		w.mu.Lock()
		events, funcs := w.queue, w.funcs
		w.queue = nil
		if len(events) == 0 {
			close(w.delivered)
			w.delivered = nil
		}
		w.mu.Unlock()
		if len(events) == 0 {
			return
		}
		for _, e := range events {
			for _, f := range funcs {
				(*f)(e)
			}
		}
	}
}
