package chatter

import (
	"context"
	"errors"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

const (
	// maxQueuedBytes is how far a client may fall behind its reply. No real model's context holds that much.
	maxQueuedBytes = 64 << 20
	// queuedCallBytes is what one waiting call costs, apart from its text.
	queuedCallBytes = 100
)

var errUnread = errors.New("the chat was ended, because its client has stopped reading the reply")

// Queued calls chat in a new goroutine, and passes what that reports to out from the caller's. A model computes one chat
// at a time, so it must never wait for a client that reads slowly or is suspended.
func Queued(ctx context.Context, out Callbacks, chat func(context.Context, Callbacks) (engine.Result, error)) (engine.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var (
		q        = queue{ready: make(chan struct{}, 1)}
		result   engine.Result
		failure  error
		finished = make(chan struct{})
	)
	go func() {
		defer close(finished)
		result, failure = chat(ctx, q.before(out))
	}()
	defer func() { cancel(nil); <-finished }()

	for last := false; !last; {
		select {
		case <-q.ready:
		case <-finished:
			last = true
		}
		for _, call := range q.take() {
			if ctx.Err() != nil {
				return engine.Result{}, context.Cause(ctx)
			}
			if err := call(); err != nil {
				cancel(err)
				return engine.Result{}, err
			}
		}
	}
	return result, failure
}

// queue holds the calls that a client has yet to get.
type queue struct {
	ready chan struct{}

	mu    sync.Mutex
	calls []func() error
	bytes int
}

// before returns callbacks that queue a call of the same one in out.
func (q *queue) before(out Callbacks) (in Callbacks) {
	in.Piece = func(p engine.Piece) error {
		if q.add(len(p.Content)+len(p.Reasoning), func() error { return out.Piece(p) }) > maxQueuedBytes {
			return errUnread
		}
		return nil
	}
	if out.Version != nil {
		in.Version = func(v Version) { q.add(0, func() error { out.Version(v); return nil }) }
	}
	if out.Notice != nil {
		in.Notice = func(text string) { q.add(0, func() error { out.Notice(text); return nil }) }
	}
	return in
}

func (q *queue) add(textBytes int, call func() error) (queuedBytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.calls = append(q.calls, call)
	q.bytes += textBytes + queuedCallBytes
	select {
	case q.ready <- struct{}{}:
	default:
	}
	return q.bytes
}

func (q *queue) take() []func() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	calls := q.calls
	q.calls = nil
	q.bytes = 0
	return calls
}
