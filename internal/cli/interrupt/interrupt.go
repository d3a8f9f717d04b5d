// Package interrupt decides what Ctrl-C ends: the program, or just what it is doing.
package interrupt

import (
	"context"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
)

type catcherKey struct{}

// A catcher holds the function that takes the next Ctrl-C, if there is one.
type catcher = atomic.Pointer[context.CancelFunc]

// Context returns a context that ends on SIGTERM, or on a Ctrl-C that nothing catches.
// A second signal then kills the program at once.
func Context() context.Context {
	next := new(catcher)
	ctx, cancel := context.WithCancel(context.WithValue(context.Background(), catcherKey{}, next))
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	go func() {
		defer cancel()
		defer signal.Stop(signals)
		for <-signals == os.Interrupt {
			catch := next.Swap(nil)
			if catch == nil {
				return
			}
			(*catch)()
		}
	}()
	return ctx
}

// Catch returns a context that the next Ctrl-C ends in place of its parent, until release is called.
func Catch(parent context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(parent)
	next, ok := parent.Value(catcherKey{}).(*catcher)
	if !ok {
		return ctx, cancel
	}
	next.Store(&cancel)
	return ctx, func() {
		next.Store(nil)
		cancel()
	}
}

// Read returns what read does, or gives up on it when ctx ends. Nothing can cancel a read of standard input.
func Read[T any](ctx context.Context, read func() (T, error)) (T, error) {
	var (
		value, none T
		done        = make(chan error, 1)
	)
	go func() {
		var err error
		value, err = read()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}
