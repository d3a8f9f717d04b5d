package network

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
)

// A try is one way of getting a stream.
type try struct {
	wait time.Duration // after the try before it has started, unless all before it fail sooner
	run  func(context.Context) (*transport.Stream, error)
}

// final marks an error after which the other tries of the same race are pointless.
type final struct{ error }

func (f final) Unwrap() error { return f.error }

// race starts the tries one after another, and returns the first stream that any of
// them gets, and that try's index. The losers' streams are closed unopened, so the
// peer never takes them for a Conn.
func race(ctx context.Context, tries ...try) (*transport.Stream, int, error) {
	if len(tries) == 0 {
		return nil, 0, ErrNoPath
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type result struct {
		stream *transport.Stream
		index  int
		err    error
	}
	results := make(chan result)
	over := make(chan struct{})
	defer close(over)
	start := func(i int) {
		p, err := tries[i].run(ctx)
		select {
		case results <- result{p, i, err}:
		case <-over:
			if err == nil {
				p.Abort()
			}
		}
	}

	var errs []error
	var due <-chan time.Time
	for started, startNext := 0, true; len(errs) < len(tries); {
		if startNext && started < len(tries) {
			go start(started)
			started++
			if started < len(tries) {
				due = time.After(tries[started].wait)
			}
		}
		select {
		case <-due:
			startNext = true
		case r := <-results:
			if r.err == nil {
				return r.stream, r.index, nil
			}
			if f, ok := errors.AsType[final](r.err); ok {
				return nil, 0, f.error
			}
			errs = append(errs, r.err)
			if ctx.Err() != nil {
				return nil, 0, errs[0]
			}
			startNext = len(errs) == started
		}
	}
	return nil, 0, errs[0] // the first failure is usually the telling one
}

// sleep waits for d, or until ctx ends.
func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
}

// first is race, for a caller who does not care which try won.
func first(ctx context.Context, tries ...try) (*transport.Stream, error) {
	if len(tries) == 1 { // the usual case needs no goroutine
		return tries[0].run(ctx)
	}
	p, _, err := race(ctx, tries...)
	return p, err
}
