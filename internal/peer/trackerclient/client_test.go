package trackerclient_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/trackerclient"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// chatter returns a chatter that has the manifest of m, in a swarm whose trackers all
// know that the seed has it.
func chatter(t *testing.T, s *trackertest.Swarm, m *manifest.Manifest) *trackertest.Node {
	t.Helper()
	for _, tracker := range s.Trackers {
		s.Await("the seed has reported", func() bool {
			models := tracker.Tracker.Status().Models
			return len(models) == 1 && len(models[0].ByCause) > 0 && models[0].ByCause[wire.CauseNoSource] == 0
		})
	}
	n := s.Add(wire.Chatter, 50).Start()
	if _, err := n.TrackerClient.Model(t.Context(), m.Name()); err != nil {
		t.Fatal(err)
	}
	s.Await("it has met the trackers", func() bool { return n.TrackerClient.Connected() == len(s.Trackers) })
	return n
}

func sources(t *testing.T, n *trackertest.Node, ref manifest.Ref) (ids []wire.PeerID) {
	t.Helper()
	lists, err := n.TrackerClient.Lookup(t.Context(), []manifest.Ref{ref}, wire.ClassDemand)
	if err != nil {
		t.Fatal(err)
	}
	for _, source := range lists[0] {
		ids = append(ids, source.ID)
	}
	return ids
}

func TestUnknownModel(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := chatter(t, s, s.Publish("m", 5))
	if _, err := n.TrackerClient.Model(t.Context(), "other"); !errors.Is(err, trackerclient.ErrUnknownModel) || strings.Contains(err.Error(), "seed") {
		t.Errorf("got %v", err)
	}
}

func TestAModelPublishedWhileTheSeedIsAwayIsWaitedFor(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := chatter(t, s, s.Publish("m", 5))
	s.Seed.Silence()
	s.Publish("later", 5)
	found := make(chan error, 1)
	go func() {
		_, err := n.TrackerClient.Model(t.Context(), "later")
		found <- err
	}()
	select {
	case err := <-found:
		t.Fatalf("while the seed was away, got %v", err)
	case <-time.After(5 * time.Second): // This is longer than it takes to reject a mistyped name.
	}
	s.Seed.Stop()
	s.Seed.Start()
	if err := <-found; err != nil {
		t.Error(err)
	}
}

func TestKnownModelNeedsNoTracker(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	m := s.Publish("m", 5)
	n := chatter(t, s, m)
	s.Trackers[0].Stop()
	n.Stop()
	n.Start()
	if _, err := n.TrackerClient.Model(t.Context(), "m"); err != nil {
		t.Error(err)
	}
	if _, err := n.TrackerClient.Lookup(t.Context(), []manifest.Ref{m.Ref(0)}, wire.ClassDemand); !errors.Is(err, trackerclient.ErrNoTracker) {
		t.Errorf("a lookup gave %v", err)
	}

	s.Trackers[0].Start()
	s.Await("it rejoins by itself", func() bool { return n.TrackerClient.Connected() == 1 })
}

func TestLookupOutlivesEitherTracker(t *testing.T) {
	t.Parallel()
	for victim := range 2 {
		s := trackertest.New(t, 2)
		m := s.Publish("m", 5)
		n := chatter(t, s, m)
		s.Trackers[victim].Silence()
		for i := range m.Len() {
			if got := sources(t, n, m.Ref(i)); !slices.Equal(got, []wire.PeerID{s.Seed.ID}) {
				t.Errorf("with tracker %d silent, sources are %v", victim, got)
			}
		}
	}
}

func TestASeedThatOnlyOneTrackerKnowsIsFound(t *testing.T) {
	t.Parallel()
	for ignorant := range 2 {
		s := trackertest.New(t, 2)
		m := s.Publish("m", 5)
		n := chatter(t, s, m)
		unsourced := func(tracker int) int {
			return s.Trackers[tracker].Tracker.Status().Models[0].ByCause[wire.CauseNoSource]
		}
		s.Seed.Stop()
		s.Await("the seed is missed", func() bool { return unsourced(0) > 0 && unsourced(1) > 0 })
		s.Seed.CutFrom = s.Trackers[ignorant].ID
		s.Seed.Start()
		s.Await("it is back at one tracker", func() bool { return unsourced(1-ignorant) == 0 })
		if err := n.Exchange.Fetch(t.Context(), wire.ClassDemand, m.Ref(0), m.Ref(3)); err != nil {
			t.Errorf("with tracker %d cut off from the seed: %v", ignorant, err)
		}
	}
}

func TestATrackerThatNamesOnlyFalseHoldersIsPassedOver(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 2)
	m := s.Publish("m", 5)
	n := chatter(t, s, m)
	usual := s.Trackers[m.ID()%2]
	other := s.Trackers[1-m.ID()%2]
	unsourced := func(tracker *trackertest.Node) int {
		return tracker.Tracker.Status().Models[0].ByCause[wire.CauseNoSource]
	}
	s.Seed.Stop()
	s.Await("the seed is missed", func() bool { return unsourced(usual) > 0 && unsourced(other) > 0 })
	s.Seed.CutFrom = usual.ID
	s.Seed.Start()
	liar := s.Add(wire.Chatter, 1)
	liar.CutFrom = other.ID
	liar.Disguise = trackertest.Boast(m)
	if _, err := liar.Start().TrackerClient.Model(t.Context(), "m"); err != nil {
		t.Fatal(err)
	}
	s.Await("each tracker knows a holder", func() bool { return unsourced(usual) == 0 && unsourced(other) == 0 })
	if err := n.Exchange.Fetch(t.Context(), wire.ClassDemand, m.Ref(3)); err != nil {
		t.Error(err)
	}
}

func TestLongLookupIsSplit(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	m := s.Publish("m", 5)
	refs := append(slices.Repeat([]manifest.Ref{m.Ref(1)}, 2*wire.MaxLookupRefs), manifest.Ref{Model: m.ID(), Index: 1 << 30})
	lists, err := chatter(t, s, m).TrackerClient.Lookup(t.Context(), refs, wire.ClassPrefetch)
	if err != nil || len(lists) != len(refs) || len(lists[len(refs)-2]) != 1 || len(lists[len(refs)-1]) != 0 {
		t.Errorf("got %d lists for %d slices: %v", len(lists), len(refs), err)
	}
}

func TestHoldingsAndUseReachOthers(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 2)
	m := s.Publish("m", 5)
	first := chatter(t, s, m)
	second := chatter(t, s, m)
	if err := first.Exchange.Fetch(t.Context(), wire.ClassDemand, m.Ref(2)); err != nil {
		t.Fatal(err)
	}
	first.TrackerClient.Used(m.Ref(2), m.Ref(2))
	s.Await("the slice is in demand", func() bool {
		demand, _ := second.TrackerClient.Demand(t.Context(), m.ID())
		return slices.Equal(demand, []wire.Demand{{Index: 2, Asked: 1, Of: 1}})
	})
	whole := func() bool {
		found, _ := second.TrackerClient.Neighbours(t.Context(), m.ID(), 4)
		return len(found) == 1 && found[0].ID == first.ID && found[0].Whole
	}
	s.Await("the first is a neighbour that has it", whole)
	storetest.Lose(first.Store, m.Slice(2).Hash)
	s.Await("it no longer does", func() bool { return !whole() })
}

func TestTrackerAndKeyChangeWithoutANewInvite(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	m := s.Publish("m", 5)
	n := chatter(t, s, m)

	next := s.Add(wire.Tracker, 0).Start()
	if err := errors.Join(s.Folder.RotateKey(), s.Folder.SetTrackers([]wire.Peer{next.Host.Self()})); err != nil {
		t.Fatal(err)
	}
	s.Await("the chatter has heard", func() bool { return n.Metadata.Trackers()[0].ID == next.ID })
	s.Trackers[0].Stop()
	n.Stop()
	n.Start() // The node starts again with its old invite.
	s.Publish("later", 5)
	s.Await("the new tracker has both models", func() bool { return len(next.Metadata.Models()) == 2 })
	if _, err := n.TrackerClient.Model(t.Context(), "later"); err != nil {
		t.Error(err)
	}
}
