package trackerclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const (
	// visitTimeout allows for a dial and an answer.
	visitTimeout = 5*time.Second + queryTimeout
	// longestVisit ends a visit whose answer is still arriving. It allows for the longest catalogue at 50 kbit/s.
	longestVisit = 3 * time.Minute
)

// Status asks the trackers how the swarm is doing, without joining it. It prefers the answer of the tracker that most donors follow,
// if that comes promptly. Otherwise it prefers that of a tracker which has caught up with the swarm.
func Status(ctx context.Context, host *network.Host, trackers []wire.Peer) (*wire.Status, error) {
	const grace = time.Second // After the first answer, a better one is waited for this long.
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()

	type result struct {
		status *wire.Status
		err    error
	}
	results := make(chan result, len(trackers))
	for _, tracker := range trackers {
		go func() {
			status, err := visit[*wire.Status](ctx, host, tracker, &wire.GetStatus{})
			results <- result{status, err}
		}()
	}

	var best *wire.Status
	var lastErr error
	for range trackers {
		switch r := <-results; {
		case r.err != nil:
			lastErr = r.err
		case r.status.Ready && 2*r.status.Followers >= r.status.Donors+r.status.Uncounted:
			return r.status, nil
		case best == nil:
			best = r.status
			defer time.AfterFunc(grace, cancel).Stop()
		case r.status.Ready && !best.Ready:
			best = r.status
		}
	}
	if denied, ok := errors.AsType[*wire.Denied](lastErr); ok && best == nil {
		return nil, denied
	}
	if best == nil {
		return nil, fmt.Errorf("%w: %w", ErrNoTracker, lastErr)
	}
	return best, nil
}

// visit sends messages to a tracker without joining the swarm, and returns the tracker's one answer.
func visit[A wire.Message](ctx context.Context, host *network.Host, tracker wire.Peer, messages ...wire.Message) (A, error) {
	return visitWith[A](ctx, host, tracker, visitTimeout, func(wire.Message) bool { return false }, messages...)
}

// visitWith is like visit, but first passes each message from the tracker to take, until that returns false. A tracker
// that is reached within dialTimeout is waited for as long as its answer keeps arriving.
func visitWith[A wire.Message](ctx context.Context, host *network.Host, tracker wire.Peer, dialTimeout time.Duration,
	take func(wire.Message) bool, messages ...wire.Message,
) (none A, _ error) {
	ctx, cancel := context.WithTimeout(ctx, longestVisit)
	defer cancel()
	stalled := time.AfterFunc(visitTimeout, cancel)
	defer stalled.Stop()
	dialling, stopDialling := context.WithTimeout(ctx, dialTimeout)
	defer stopDialling()
	tracker.Role = wire.Tracker
	conn, err := host.Dial(dialling, tracker, network.Tracker, network.DialOptions{})
	if err != nil {
		return none, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := wire.Write(conn, messages...); err != nil {
		return none, err
	}
	r := wire.NewReader(progressReader{conn, stalled})
	r.Weights = wire.RefuseWeights
	m, err := r.Read()
	for err == nil && take(m) {
		m, err = r.Read()
	}
	switch m := m.(type) {
	case nil:
		return none, err
	case *wire.Denied:
		return none, m
	case A:
		return m, nil
	}
	return none, fmt.Errorf("%w: the tracker answered with a message of kind %d, and not with a %T", wire.ErrMalformed, m.Kind(), none)
}

// A progressReader puts off a visit's timeout whenever some bytes arrive.
type progressReader struct {
	io.Reader
	stalled *time.Timer
}

func (r progressReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if n > 0 {
		r.stalled.Reset(visitTimeout)
	}
	return n, err
}
