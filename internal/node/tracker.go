package node

import (
	"context"

	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// Tracker is a node that tells peers who holds which slices, and tells donors which slices to keep.
type Tracker struct {
	*Node
	tracker *tracker.Tracker
}

// StartTracker starts a tracker.
func StartTracker(ctx context.Context, cfg Config) (*Tracker, error) {
	return start(ctx, wire.Tracker, cfg, func(n *Node) (*Tracker, error) {
		t := &Tracker{Node: n}
		t.tracker = tracker.New(tracker.Config{
			Build: cfg.Build, Host: n.host, Key: n.key, Metadata: n.metadata, NewSwarm: cfg.NewSwarm, Uplink: n.relayCap, Log: n.log,
		})
		n.run("tracker", t.tracker.Run)
		n.forgetRetired(keepNone)
		return t, nil
	})
}

// Tracker returns the node's tracker server, which indexes who holds what, and gives orders to
// donors.
func (t *Tracker) Tracker() *tracker.Tracker { return t.tracker }

// RelayedBytes returns how many bytes the tracker has relayed between peers that have no direct path.
func (t *Tracker) RelayedBytes() int64 { return t.host.RelayedBytes() }
