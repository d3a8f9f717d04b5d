package exchange_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/peer/exchange"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestAChatThatWaitsInVainForAReplacedVersionIsToldThatItWasReplaced(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := s.Add(wire.Donor, 50)
	n.Gate = make(chan struct{})
	n.Start()
	old := s.Publish("m", 5)
	s.Await("the node has the manifest", func() bool {
		_, listed := n.Metadata.Model(old.ID())
		return listed
	})
	s.PublishAs("other weights", "m", 6)
	s.Await("it has heard of the next version", func() bool {
		_, replaced := n.Metadata.Replaced(old.ID())
		return replaced
	})
	s.Seed.Stop()

	x := exchange.New(exchange.Config{Host: n.Host, Trackers: n.TrackerClient, Metadata: n.Metadata, Reader: n.Store, Store: n.Store, Patience: time.Second})
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	running.Go(func() { x.Run(ctx) })
	x.DeliverUnlistedUntil(time.Now().Add(time.Hour))
	if err := x.Fetch(ctx, wire.ClassDemand, old.Ref(1)); err == nil || !strings.Contains(err.Error(), "replaced") {
		t.Errorf("the fetch ended with: %v", err)
	}
}

type cutOffTrackers struct{ exchange.Trackers }

func (cutOffTrackers) Trouble() error { return errors.New("no tracker answers") }

func TestAChatThatIsCutOffDoesNotBlameAReplacement(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := s.Add(wire.Donor, 50)
	n.Gate = make(chan struct{})
	n.Start()
	old := s.Publish("m", 5)
	s.Await("the node has the manifest", func() bool { return len(n.Metadata.Models()) > 0 })
	s.PublishAs("other weights", "m", 6)
	s.Await("it has heard of the next version", func() bool { return len(n.Metadata.Retired()) > 0 })
	s.Seed.Stop()

	x := exchange.New(exchange.Config{Host: n.Host, Trackers: cutOffTrackers{n.TrackerClient}, Metadata: n.Metadata, Reader: n.Store, Store: n.Store, Patience: time.Second})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { x.Run(t.Context()) })
	err := x.Fetch(t.Context(), wire.ClassDemand, old.Ref(1))
	if _, waitedItOut := errors.AsType[*exchange.NoHolderError](err); !waitedItOut {
		t.Errorf("the fetch ended with: %v", err)
	}
}
