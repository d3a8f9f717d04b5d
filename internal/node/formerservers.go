package node

import (
	"context"
	"sync"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// tellFormerServers passes each catalogue on to the addresses that the trackers have moved from. A server that was left
// running there has a tracker's key, and would go on confirming its old catalogue to everyone who has not heard of the move.
func (s *Seed) tellFormerServers() {
	var telling sync.WaitGroup
	defer telling.Wait()
	stop := func() {}
	for c := range s.metadata.Watch(s.ctx) {
		stop()
		ctx, cancel := context.WithCancel(s.ctx)
		stop = cancel
		for _, server := range s.operator.FormerTrackers(c) {
			telling.Go(func() { s.keepTelling(ctx, server) })
		}
	}
	stop()
}

// keepTelling sends the catalogue to a former server until that has it. It gives up after a day, since most are gone for good.
func (s *Seed) keepTelling(ctx context.Context, server wire.Peer) {
	const longestWait = 5 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, 24*time.Hour)
	defer cancel()
	for wait := time.Second; !s.tell(ctx, server) && ctxtime.Sleep(ctx, wait); {
		wait = min(2*wait, longestWait)
	}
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
