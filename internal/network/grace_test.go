package network

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
)

// A laggingContext makes whoever waits on it wake up late, as a shortage of CPU would.
type laggingContext struct {
	context.Context
	lag time.Duration
}

func (c laggingContext) Done() <-chan struct{} {
	time.Sleep(c.lag)
	return c.Context.Done()
}

func TestADialsWaitsGrowWhileTheProcessIsShortOfCPU(t *testing.T) {
	for lag, want := range map[time.Duration]time.Duration{0: dialTimeout, 2 * sleepStep: 2 * dialTimeout, time.Second: maxStretch * dialTimeout} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			<-afterRunning(laggingContext{t.Context(), lag}, dialTimeout)
			if waited := time.Since(began); waited != want {
				t.Errorf("with wake-ups %v late, it waited %v, want %v", lag, waited, want)
			}
		})
	}
}

func TestARunningTimeoutEndsLikeAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for timeout, want := range map[time.Duration]error{time.Second: context.DeadlineExceeded, time.Hour: context.Canceled} {
			parent, cancelParent := withRunningTimeout(t.Context(), timeout)
			ctx, cancel := context.WithCancel(parent)
			time.Sleep(time.Minute)
			cancelParent()
			<-ctx.Done()
			if !errors.Is(ctx.Err(), want) || !errors.Is(context.Cause(ctx), want) {
				t.Errorf("a timeout of %v gave %v, caused by %v", timeout, ctx.Err(), context.Cause(ctx))
			}
			cancel()
		}
	})
}

func TestAPeerWhoseHandshakeIsVerySlowCanBeReached(t *testing.T) {
	w := newWorld(t)
	from, to := w.start(dialable, Config{}), w.start(dialable, Config{})
	w.mu.Lock()
	w.slowness = 20 * time.Second
	w.mu.Unlock()
	c, err := from.Dial(t.Context(), to.Self(), Exchange, DialOptions{})
	if err == nil {
		c.Close()
	}
	knownbug.Shows(t, "9.10-chats-fail-when-short-of-cpu", err, "cannot connect to chatter .*(deadline exceeded|timeout)")
}
