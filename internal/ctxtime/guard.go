package ctxtime

import (
	"errors"
	"io"
	"sync/atomic"
	"time"
)

// ErrStalled means that a call given to Within, or an earlier one with the same Guard, has not returned in time.
var ErrStalled = errors.New("the drive does not answer")

// A Guard bounds the wait for calls that nothing can cancel, such as reads of a network drive whose server is off. While one call is
// overdue, later ones fail at once, so a dead drive costs one wait and few threads. The zero value is ready for concurrent use.
type Guard struct{ overdue atomic.Int32 }

// Stalled reports whether a call is overdue.
func (g *Guard) Stalled() bool { return g.overdue.Load() > 0 }

// Within returns the result of call, or ErrStalled after the limit. The call may then go on running, so it must write to nothing that
// the caller uses. A result that comes too late is closed, if it is an io.Closer.
func Within[T any](g *Guard, limit time.Duration, call func() (T, error)) (none T, _ error) {
	if g.Stalled() {
		return none, ErrStalled
	}
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = call()
	}()
	select {
	case <-done:
		return result, err
	case <-time.After(limit):
	}
	g.overdue.Add(1)
	go func() {
		defer g.overdue.Add(-1)
		<-done
		if closer, ok := any(result).(io.Closer); ok && err == nil {
			closer.Close()
		}
	}()
	return none, ErrStalled
}
