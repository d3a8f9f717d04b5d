package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// tellFormerServers passes each catalogue on to the addresses that the trackers have moved from. A server that was left
// running there has a tracker's key, and would go on confirming its old catalogue to everyone who has not heard of the move.
func (s *Seed) tellFormerServers() { keepTelling(s.Node, s.operator.History.FormerTrackers, s.tell) }

// tellRivalsTrackers passes the donor's catalogue on to the trackers that only a later, conflicting one lists. A successor or a
// restored server that began from an old catalogue would otherwise never hear what it has undone, since no member follows it.
func (d *Donor) tellRivalsTrackers() {
	unknown := func(own catalog.Catalog) (trackers []wire.Peer) {
		for _, rival := range d.metadata.RivalsInForce() {
			if rival.Epoch > own.Epoch {
				trackers = append(trackers, rival.Trackers...)
			}
		}
		return slices.DeleteFunc(trackers, func(t wire.Peer) bool { return own.IsOperator(t.ID) })
	}
	keepTelling(d.Node, unknown, func(ctx context.Context, tracker wire.Peer) bool {
		envelopes, _, err := trackerclient.Catalogs(ctx, d.host, tracker, visitDialTimeout)
		if _, denied := errors.AsType[*wire.Denied](err); envelopes == nil && !denied {
			return false
		}
		// The tracker keeps its own catalogue, which Announce takes for an error.
		_ = trackerclient.Announce(ctx, d.host, []wire.Peer{tracker}, d.metadata.Envelope(), d.metadata.Catalog().Version)
		return true
	})
}

// keepTelling calls tell for each server that whom returns, until tell succeeds, and begins again at each change of the node's
// catalogue. It gives a server up after a day, since most are gone for good.
func keepTelling(n *Node, whom func(catalog.Catalog) []wire.Peer, tell func(context.Context, wire.Peer) bool) {
	const longestWait = 5 * time.Minute
	var telling sync.WaitGroup
	defer telling.Wait()
	stop := func() {}
	for c := range n.metadata.Watch(n.ctx) {
		stop()
		ctx, cancel := context.WithTimeout(n.ctx, 24*time.Hour)
		stop = cancel
		for _, server := range whom(c) {
			telling.Go(func() {
				for wait := time.Second; !tell(ctx, server) && ctxtime.Sleep(ctx, wait); {
					wait = min(2*wait, longestWait)
				}
			})
		}
	}
	stop()
}

// tell reports whether a server has taken the catalogue. It uses a host of its own, since the seed's has a link to the
// tracker with that id.
func (s *Seed) tell(ctx context.Context, server wire.Peer) bool {
	if s.host.Paused() {
		return false
	}
	host, _, err := operatorHost(s.operator)
	if err != nil {
		return false
	}
	defer host.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go cancelAtPause(ctx, cancel, s.host)
	version := s.metadata.Catalog().Version
	if trackerclient.Announce(ctx, host, []wire.Peer{server}, s.metadata.Envelope(), version) == nil {
		return true
	}
	// The server may have changes that this one's backup lacked. The seed then reports the folder as behind.
	envelopes, _, _ := trackerclient.Catalogs(ctx, host, server, visitDialTimeout) // A server that does not answer has sent none.
	for _, envelope := range envelopes {
		_, _ = s.metadata.Offer(envelope) // One that conflicts is kept as the rival, and a forged one is dropped.
	}
	return false
}

// cancelAtPause calls cancel once the node's own host is paused, for a visit that uses another. It returns when ctx ends.
func cancelAtPause(ctx context.Context, cancel context.CancelFunc, own *network.Host) {
	for !own.Paused() && ctxtime.Sleep(ctx, 50*time.Millisecond) {
	}
	cancel()
}
