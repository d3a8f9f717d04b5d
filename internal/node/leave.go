package node

import (
	"context"
	"time"
)

// Leave has a donor hand its copies on and delete them, and returns how many bytes are left: those of slices for
// which no other copy was found within patience of the last deletion.
func (n *Node) Leave(ctx context.Context, patience time.Duration) (leftBytes int64, _ error) {
	n.donor.Resign()
	if n.awaitLeader(ctx, patience) {
		n.donor.HandOver(ctx)
	}
	if ctx.Err() != nil {
		return 0, context.Cause(ctx)
	}
	const noRoom = 1 // since a cap of zero is none
	n.store.SetLimits(noRoom, 0)

	leftBytes, _ = n.store.Usage()
	for shrank := time.Now(); leftBytes > 0 && time.Since(shrank) < patience; {
		if err := pause(ctx); err != nil {
			return leftBytes, err
		}
		if usedBytes, _ := n.store.Usage(); usedBytes < leftBytes {
			leftBytes, shrank = usedBytes, time.Now()
		}
	}
	return leftBytes, nil
}

// awaitLeader reports whether a tracker is ready to give orders within patience.
func (n *Node) awaitLeader(ctx context.Context, patience time.Duration) bool {
	for began := time.Now(); !n.trackers.Led(); {
		if pause(ctx) != nil || time.Since(began) > patience {
			return false
		}
	}
	return true
}

// pause is the wait between two looks at something that takes seconds.
func pause(ctx context.Context) error {
	select {
	case <-time.After(100 * time.Millisecond):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
