package donor_test

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// withdrawnBeforeNewcomers returns a withdrawn model, its only holder, and four later donors, which have never seen its manifest.
// The function change is called before those join, and each gives room for some slices.
func withdrawnBeforeNewcomers(t *testing.T, room int, change func(*trackertest.Swarm)) (*manifest.Manifest, *trackertest.Node, []*trackertest.Node) {
	s := trackertest.New(t, 1)
	holder := s.Donors(1, 200)[0]
	old := s.Publish("old", 5)
	awaitWhole(s, old, []*trackertest.Node{holder})
	withdraw(t, s, holder, "old")
	s.Publish("listed", 2) // A newcomer counts only once it has copied a slice.
	change(s)
	later := s.Donors(4, room)
	signed, err := s.Folder.Catalog()
	must(t, err)
	s.Await("every donor counts, and has the catalogue", func() bool {
		behind := func(n *trackertest.Node) bool {
			return n.Metadata.Catalog().Version != signed.Version || !n.TrackerClient.Current() || n.TrackerClient.Standing() != wire.Keeping
		}
		lists, _ := holder.TrackerClient.PossibleHolders(t.Context(), []manifest.Ref{old.Ref(0)})
		named := slices.DeleteFunc(slices.Concat(lists...), func(p wire.Source) bool { return p.Role != wire.Donor })
		return len(named) == len(later) && !behind(holder) && !slices.ContainsFunc(later, behind)
	})
	return old, holder, later
}

func wantCopies(t *testing.T, m *manifest.Manifest, donors []*trackertest.Node, least, most int) {
	t.Helper()
	for i := range m.Len() {
		holders := slices.DeleteFunc(slices.Clone(donors), func(n *trackertest.Node) bool { return !n.Store.Durable(m.Slice(i).Hash) })
		if len(holders) < least || len(holders) > most {
			t.Fatalf("slice %d has %d copies, want %d to %d", i, len(holders), least, most)
		}
	}
}

func TestAWithdrawnModelIsRepairedAndHandedOn(t *testing.T) {
	t.Parallel()
	old, holder, later := withdrawnBeforeNewcomers(t, 200, func(*trackertest.Swarm) {})
	for range 2 {
		donor.RepairRetired(t.Context(), holder.Donor)
		wantCopies(t, old, later, wire.Floor-1, wire.Floor-1)
	}
	holder.Donor.Resign()
	holder.Donor.Retired.HandOn(t.Context(), donor.Terms{})
	wantCopies(t, old, later, wire.Floor, len(later)) // A slice goes to a second taker if the first is slow.
}

func TestASlowTakerHoldsUpNoLeaver(t *testing.T) {
	t.Parallel()
	old, holder, later := withdrawnBeforeNewcomers(t, 200, func(*trackertest.Swarm) {})
	var hungUpOn atomic.Int32
	for _, slow := range later[1:] {
		slow.Host.Handle(network.RetiredCopy, func(conn network.Conn) {
			defer conn.Close()
			io.Copy(io.Discard, conn)
			if ownFiles(later[0].Store, old) < old.Len() {
				hungUpOn.Add(1)
			}
		})
	}
	holder.Donor.Resign()
	holder.Donor.Retired.HandOn(t.Context(), donor.Terms{})
	wantCopies(t, old, later, 1, 1)
	if hungUpOn.Load() > 0 {
		t.Error("the leaver waited a slow taker out, before it turned to the fast one")
	}
}

func TestSomeRetiredVersionsGetNoMoreCopies(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		room   int
		change func(*testing.T, *trackertest.Swarm)
	}{
		"beyond half a disk": {2, func(*testing.T, *trackertest.Swarm) {}},
		"among strangers":    {200, func(t *testing.T, s *trackertest.Swarm) { distrust(t, s) }},
		"after a discard and another withdrawal": {200, func(t *testing.T, s *trackertest.Swarm) {
			must(t, s.Folder.DiscardRetired())
			s.Publish("another", 2)
			must(t, s.Folder.Withdraw("another"))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			old, holder, later := withdrawnBeforeNewcomers(t, c.room, func(s *trackertest.Swarm) { c.change(t, s) })
			donor.RepairRetired(t.Context(), holder.Donor)
			wantCopies(t, old, later, 0, 0)
		})
	}
}

func TestRetiredVersionsThatAreShortTogetherWaitOnlyOnce(t *testing.T) {
	t.Parallel()
	var second *manifest.Manifest
	old, holder, later := withdrawnBeforeNewcomers(t, 200, func(s *trackertest.Swarm) {
		second = s.Publish("second", 3)
		s.AwaitRest(s.Trackers[0], 1, 2)
		must(t, s.Folder.Withdraw("second"))
	})
	if waits := donor.RepairRetired(t.Context(), holder.Donor); waits != 1 {
		t.Errorf("it waited %d times", waits)
	}
	wantCopies(t, old, later, wire.Floor-1, wire.Floor-1)
	wantCopies(t, second, later, wire.Floor-1, wire.Floor-1)
}
