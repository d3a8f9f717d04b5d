package pager

import (
	"context"
	"sync/atomic"
	"time"
)

// A Wait is the time that a turn has spent queued for room.
type Wait struct{ From, To time.Time }

type waitKey struct{}

// NotingWait returns a context in which Pager.Admit leaves a Wait for TakeWait.
func NotingWait(ctx context.Context) context.Context {
	return context.WithValue(ctx, waitKey{}, new(atomic.Pointer[Wait]))
}

func noteWait(ctx context.Context, from time.Time) {
	if noted, ok := ctx.Value(waitKey{}).(*atomic.Pointer[Wait]); ok {
		noted.Store(&Wait{from, time.Now()})
	}
}

// TakeWait returns a turn's Wait to its first caller, and nil to any other.
func TakeWait(ctx context.Context) *Wait {
	if noted, ok := ctx.Value(waitKey{}).(*atomic.Pointer[Wait]); ok {
		return noted.Swap(nil)
	}
	return nil
}
