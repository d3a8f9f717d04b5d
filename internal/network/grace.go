package network

import (
	"cmp"
	"context"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
)

// dialTrips is how many round trips a dial may take.
const dialTrips = 3

// SetGrace tells the Host how much longer a round trip may take because the node is short of CPU.
func (h *Host) SetGrace(grace time.Duration) { h.connector.grace.Store(int64(grace)) }

// withGrace lengthens a dial's timeout while the node is short of CPU. Otherwise such a node would start a second
// handshake beside each slow one, give up on both just before they finish, and start again.
func (cn *connector) withGrace(wait time.Duration) time.Duration {
	return wait + dialTrips*time.Duration(cn.grace.Load())
}

// A node that has only just started has not measured its lag, and neither has one that fetches nothing. So a dial's own
// waits are made of short sleeps, each of which ends late if the process must wait for a CPU.
const (
	sleepStep = 50 * time.Millisecond
	// maxStretch is how many times its usual length a wait may so become.
	maxStretch = 3
)

// afterRunning returns a channel that is closed when the process has had the chance to run for some time, or when ctx ends.
func afterRunning(ctx context.Context, wait time.Duration) <-chan struct{} {
	over := make(chan struct{})
	go func() {
		defer close(over)
		latest := time.Now().Add(maxStretch * wait)
		for left := wait; left > 0 && time.Now().Before(latest); left -= sleepStep {
			if !ctxtime.Sleep(ctx, min(left, sleepStep)) {
				return
			}
		}
	}()
	return over
}

// withRunningTimeout is like context.WithTimeout, but leaves out time in which the process was waiting for a CPU.
func withRunningTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	return runningTimeout{Context: ctx, done: afterRunning(ctx, timeout)}, cancel
}

type runningTimeout struct {
	context.Context
	done <-chan struct{}
}

func (c runningTimeout) Done() <-chan struct{} { return c.done }

func (c runningTimeout) Err() error {
	select {
	case <-c.done:
		return cmp.Or(c.Context.Err(), context.DeadlineExceeded)
	default:
		return nil
	}
}
