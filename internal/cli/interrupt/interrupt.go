// Package interrupt decides whether Ctrl-C ends the whole program, or only its current task, such as one reply.
package interrupt

import (
	"context"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
)

type catcherKey struct{}

// A catcher holds the cancel function that the next Ctrl-C calls. It holds nil when Ctrl-C should end the program.
type catcher = atomic.Pointer[context.CancelFunc]

// A Reason says why the program was asked to stop. As the cause of a context, it matches context.Canceled.
type Reason string

func (r Reason) Error() string { return string(r) }

// Unwrap returns context.Canceled.
func (Reason) Unwrap() error { return context.Canceled }

var reasons = map[os.Signal]Reason{
	os.Interrupt:    "stopped by Ctrl-C (SIGINT)",
	syscall.SIGTERM: "stopped by another program (SIGTERM)",
	syscall.SIGHUP:  "stopped because its terminal or shell has closed (SIGHUP)",
}

// Context returns a context that ends on SIGTERM, when the terminal closes, or on a Ctrl-C that no call of Catch has
// claimed. Its cause is a Reason that names the signal. A second SIGTERM or Ctrl-C then kills the program at once.
//
// From then on a write to a closed pipe returns an error, so that the command can end cleanly instead of being killed.
func Context() context.Context {
	next := new(catcher)
	ctx, cancel := context.WithCancelCause(context.WithValue(context.Background(), catcherKey{}, next))
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, os.Interrupt, syscall.SIGTERM)
	unheeded := make(chan os.Signal, 1)
	signal.Notify(unheeded, syscall.SIGPIPE)
	if !signal.Ignored(syscall.SIGHUP) { // Under nohup, the program must outlive its terminal.
		signal.Notify(signals, syscall.SIGHUP)
		signal.Notify(unheeded, syscall.SIGHUP) // A closing terminal and its shell each send one.
	}
	go func() {
		got := <-signals
		for ; got == os.Interrupt; got = <-signals {
			catch := next.Swap(nil)
			if catch == nil {
				break
			}
			(*catch)()
		}
		signal.Stop(signals)
		cancel(reasons[got])
	}()
	return ctx
}

// Catch claims the next Ctrl-C until release is called. That Ctrl-C ends only the returned context, and the program goes on.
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

// Read calls read and returns its result, or returns early when ctx ends. In that case read is left blocked, because a read
// of standard input cannot be cancelled.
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
