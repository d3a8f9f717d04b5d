package trackerclient_test

import (
	"context"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestANodeInLineGetsTheManifestFromAVolunteerAndLeavesTheLine(t *testing.T) {
	t.Parallel()
	swarm := trackertest.New(t, 1)
	firstSlice := []manifest.Ref{{Model: swarm.Publish("m", 600).ID()}}
	holder := swarm.Add(wire.Chatter, 1).Start()
	if _, err := holder.TrackerClient.Model(t.Context(), "m"); err != nil {
		t.Fatal(err)
	}
	var askers []*trackertest.Node
	for range 10 {
		askers = append(askers, swarm.Add(wire.Chatter, 1).Start())
	}
	swarm.Await("the holder has looked the first slice up, and knows that it can be dialled", func() bool {
		_, err := holder.TrackerClient.Lookup(t.Context(), firstSlice, wire.ClassDemand)
		return err == nil && holder.Host.Self().Reach == wire.ReachDialable
	})

	// Eight askers get places, in which next to nothing comes. The others are in line.
	swarm.Trackers[0].Upload.SetLimit(1)
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	served := make(chan *trackertest.Node, len(askers))
	for _, n := range askers {
		asking.Go(func() {
			if _, err := n.TrackerClient.Model(ctx, "m"); err == nil {
				served <- n
			}
		})
	}
	swarm.Await("an asker has the manifest", func() bool { return len(served) > 0 })
	n := <-served
	swarm.Await("its queries no longer wait behind the manifest", func() bool {
		lists, err := n.TrackerClient.PossibleHolders(ctx, firstSlice)
		return err == nil && len(lists) == 1
	})
}
