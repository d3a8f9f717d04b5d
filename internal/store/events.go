package store

import (
	"context"
	"slices"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Kind says whether an Event is about a slice that was stored or one that was dropped.
type Kind uint8

const (
	// Stored means that the slice is whole and safely on disk.
	Stored Kind = iota + 1
	// Dropped means that the slice has left the store. It is also sent for a slice that was never
	// whole.
	Dropped
)

// Event reports that a slice has been added to or removed from a Reader.
type Event struct {
	Hash manifest.Hash
	Kind Kind
}

// watchers delivers a store's events, in order, to the functions that watch it. The goroutine that
// delivers them runs only while events are waiting.
type watchers struct {
	mu sync.Mutex
	// funcs are the watching functions. The slice is replaced and never changed in place, so
	// deliver can use it without the lock.
	funcs []*func(Event)
	queue []Event
	// delivered is closed when every queued event has been delivered. It is nil while there is
	// nothing to deliver.
	delivered chan struct{}
}

// add calls f for each later event, as Reader.Watch describes.
func (w *watchers) add(f func(Event)) (stop func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.funcs = append(slices.Clone(w.funcs), &f)
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.funcs = slices.DeleteFunc(slices.Clone(w.funcs), func(g *func(Event)) bool { return g == &f })
	}
}

// announce queues an event for the watchers, and never blocks. Call it while holding the lock that
// guards the change, so that events are queued in the order in which the changes happened.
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

// awaitDelivery returns once every event so far has been delivered to the watchers, or when ctx
// ends.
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
		events := w.queue
		funcs := w.funcs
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
