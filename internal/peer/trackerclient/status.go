package trackerclient

import (
	"context"
	"fmt"
	"time"

	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Status asks the trackers how the swarm is doing, without joining it. It
// returns the view of the tracker that donors follow if that comes promptly,
// and otherwise that of one that has caught up, if any has.
func Status(ctx context.Context, host *network.Host, trackers []wire.Peer) (*wire.Status, error) {
	const grace = time.Second // for a better answer than the first
	ctx, cancel := context.WithTimeout(ctx, dialTimeout+queryTimeout)
	defer cancel()

	type result struct {
		status *wire.Status
		err    error
	}
	results := make(chan result, len(trackers))
	for _, tracker := range trackers {
		go func() {
			status, err := askStatus(ctx, host, tracker)
			results <- result{status, err}
		}()
	}

	var best *wire.Status
	var lastErr error
	for range trackers {
		switch r := <-results; {
		case r.err != nil:
			lastErr = r.err
		case r.status.Ready && 2*r.status.Followers >= r.status.Donors:
			return r.status, nil
		case best == nil:
			best = r.status
			defer time.AfterFunc(grace, cancel).Stop()
		case r.status.Ready && !best.Ready:
			best = r.status
		}
	}
	if best == nil {
		return nil, fmt.Errorf("%w: %w", ErrNoTracker, lastErr)
	}
	return best, nil
}

func askStatus(ctx context.Context, host *network.Host, tracker wire.Peer) (*wire.Status, error) {
	conn, err := dial(ctx, host, tracker)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := wire.Write(conn, &wire.GetStatus{}); err != nil {
		return nil, err
	}
	return wire.ReadOne[*wire.Status](conn, wire.MaxFieldBytes)
}
