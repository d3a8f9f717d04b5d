package node

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/tracker"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// trackerDiskPatience is how long a tracker waits for its disk. It saves a catalogue or a manifest on the session of the peer that
// sent it, and does not hear that peer's heartbeats meanwhile.
const trackerDiskPatience = 5 * time.Second

// Tracker is a node that tells peers who holds which slices, and tells donors which slices to keep.
type Tracker struct {
	*Node
	tracker     *tracker.Tracker
	inviteNames atomic.Pointer[inviteNames]

	// mu orders the changes of the pause.
	mu sync.Mutex
	// replaced ends once another server has taken this one's place. See YieldToSuccessor.
	replaced     context.Context
	markReplaced func()
}

// StartTracker starts a tracker.
func StartTracker(ctx context.Context, cfg Config) (*Tracker, error) {
	return start(ctx, wire.Tracker, cfg, func(n *Node) (*Tracker, error) {
		n.metadata.SetDiskPatience(trackerDiskPatience)
		t := &Tracker{Node: n}
		replaced, cancel := context.WithCancelCause(context.Background())
		t.replaced = replaced
		t.markReplaced = func() { cancel(ErrReplaced) }
		t.tracker = tracker.New(tracker.Config{
			Build: cfg.Build, Host: n.host, Key: n.key, Metadata: n.metadata, Uplink: n.relayCap, Log: n.log,
			NewSwarm: cfg.NewSwarm, Restored: cfg.Restored, SharesLink: cfg.Hosting.OnThisMachine,
		})
		t.rememberSpreading()
		n.tasks.Go(t.keepHistory)
		n.run("tracker", t.tracker.Run)
		n.forgetRetired()
		return t, nil
	})
}

// keepHistory saves each catalogue that the tracker takes, and the last version that it has confirmed, until it stops. Those show
// what each side of a fork has changed, and which changes people have been told were final.
func (t *Tracker) keepHistory() {
	history := publish.HistoryIn(t.swarmDir)
	confirmations := t.tracker.Confirmations()
	var saved []byte
	for {
		changed := t.metadata.Changed()
		if envelope := t.metadata.Envelope(); envelope != nil && !bytes.Equal(envelope, saved) {
			saved = envelope
			c, _ := catalog.Inspect(envelope) // The Store has verified it.
			history.Keep(c.Stamp(), envelope, c.Lineage())
		}
		select {
		case <-t.ctx.Done():
			return
		case <-changed:
		case version := <-confirmations:
			history.NoteConfirmed(version)
		}
	}
}

// Tracker returns the node's tracker server, which indexes who holds what, and gives orders to
// donors.
func (t *Tracker) Tracker() *tracker.Tracker { return t.tracker }

// RelayedBytes returns how many bytes the tracker has relayed between peers that have no direct path.
func (t *Tracker) RelayedBytes() int64 { return t.host.RelayedBytes() }

// SetLimits applies a new limit on the rate at which the tracker relays, and sends manifests.
func (t *Tracker) SetLimits(l Limits) { setRate(t.up, l.UpBytesPerS) }

// SetPaused stops all of the tracker's traffic at once, or resumes it if the reason is empty. A tracker that has
// been replaced stays paused.
func (t *Tracker) SetPaused(reason string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	paused := reason != "" || t.replaced.Err() != nil
	t.host.SetPaused(paused)
	if paused {
		t.tracker.NotePause()
	}
}

// Traffic returns how many bytes the tracker has sent and received since it started.
func (t *Tracker) Traffic() (sentBytes, receivedBytes int64) { return t.host.WireBytes() }

// Listed reports whether the swarm's peers know of this tracker, as far as it can tell.
func (t *Tracker) Listed() bool {
	return slices.ContainsFunc(t.metadata.Trackers(), func(p wire.Peer) bool { return p.ID == t.Self().ID })
}
