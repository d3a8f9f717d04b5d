package network

import (
	"context"
	"errors"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network/transport"
)

// A try is one attempt to connect to a peer, which races against other attempts.
type try struct {
	// wait is how long after the previous try this one starts. It starts sooner if all earlier tries have failed.
	wait time.Duration
	run  func(context.Context) (*transport.Stream, error)
}

// final marks an error after which there is no point in the other, concurrent attempts to connect to the same
// peer.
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
	var due <-chan struct{}
	startNext := true
	for started := 0; len(errs) < len(tries); {
		if startNext && started < len(tries) {
			go start(started)
			started++
			if started < len(tries) {
				due = afterRunning(ctx, tries[started].wait)
			}
		}
		select {
		case <-due:
			due = nil
			startNext = ctx.Err() == nil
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
	// The first error is reported, because it comes from the preferred way of connecting.
	return nil, 0, errs[0]
}

// first runs a race of connection attempts and returns the winning stream, without saying which attempt won.
func first(ctx context.Context, tries ...try) (*transport.Stream, error) {
	// A single try, which is the usual case, needs no goroutine.
	if len(tries) == 1 {
		return tries[0].run(ctx)
	}
	p, _, err := race(ctx, tries...)
	return p, err
}
