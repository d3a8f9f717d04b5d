package exchange_test

import (
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAChatOutlastsAPauseWhoseSeedHasDied(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	s.Donors(1, 50)
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	s.Seed.Stop()
	n := s.Add(wire.Chatter, 50).Start()
	if _, err := n.TrackerClient.Model(t.Context(), "m"); err != nil {
		t.Fatal(err)
	}
	pauses := &n.TrackerClient.Pauses
	for _, query := range []wire.Message{&wire.Lookup{Refs: []manifest.Ref{m.Ref(1)}}, &wire.FindNeighbours{Model: m.ID()}} {
		pauses.Note(s.Trackers[0].ID, trackerclient.TopicOf(query), &wire.Sources{PauseMs: int(wire.MaxPause.Milliseconds())})
	}

	x := exchange.New(exchange.Config{
		Host: n.Host, Trackers: n.TrackerClient, Metadata: n.Metadata, Reader: n.Store, Store: n.Store,
		Patience: 15 * time.Second, AllowLookup: pauses.AllowLookup,
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { x.Run(t.Context()) })
	if err := x.Fetch(t.Context(), wire.ClassDemand, m.Ref(1)); err != nil {
		t.Error(err)
	}
}

func TestOnlyASeedsSlowChunkExtendsPatience(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := s.Add(wire.Chatter, 50).Start()
	s.Await("the node has the catalogue", func() bool { return len(n.Metadata.Catalog().Seeds) > 0 })
	for from, extends := range map[wire.PeerID]bool{s.Seed.ID: true, {1}: false} {
		if got := n.Exchange.SlowChunkExtendsPatience(from); got != extends {
			t.Errorf("the sender is the seed: %v. Patience is extended: %v", extends, got)
		}
	}
}
