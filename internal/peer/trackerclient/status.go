package trackerclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// visitTimeout allows for a dial and an answer.
const visitTimeout = 5*time.Second + queryTimeout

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
	return visitWith[A](ctx, host, tracker, func(wire.Message) bool { return false }, messages...)
}

// visitWith is like visit, but first passes each message from the tracker to take, until that returns false.
func visitWith[A wire.Message](ctx context.Context, host *network.Host, tracker wire.Peer, take func(wire.Message) bool, messages ...wire.Message) (none A, _ error) {
	ctx, cancel := context.WithTimeout(ctx, visitTimeout)
	defer cancel()
	tracker.Role = wire.Tracker
	conn, err := host.Dial(ctx, tracker, network.Tracker, network.DialOptions{})
	if err != nil {
		return none, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := wire.Write(conn, messages...); err != nil {
		return none, err
	}
	r := wire.NewReader(conn)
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
