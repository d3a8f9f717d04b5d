package trackerclient_test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestATrackerThatIsNotFollowedHasCopiesEvictedOnlyForASliceThatLacksOne(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 2)
	m := s.Publish("m", 20)
	donors := s.Donors(wire.Floor+1, 100)
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	lowest := func(i int) *trackertest.Node {
		return slices.MinFunc(donors, func(a, b *trackertest.Node) int {
			if wire.Outranks(m.Slice(i).Hash, a.ID, b.ID) {
				return 1
			}
			return -1
		})
	}
	spares := make(map[*trackertest.Node][]int)
	d := donors[0]
	for i := range m.Len() {
		spares[lowest(i)] = append(spares[lowest(i)], i)
		if len(spares[lowest(i)]) > len(spares[d]) {
			d = lowest(i)
		}
	}
	s.Await("it has a session with each tracker", func() bool { return d.TrackerClient.Connected() == 2 })
	others := slices.DeleteFunc(slices.Clone(donors), func(n *trackertest.Node) bool { return n == d })
	clear := func(victim int, reason manifest.Ref) {
		e := wire.Eviction{Ref: m.Ref(victim)}
		for _, w := range others {
			e.Witnesses = append(e.Witnesses, w.Host.Self())
		}
		d.TrackerClient.OrderFrom(s.Trackers[1].ID, &wire.Orders{Evict: []wire.Eviction{e}, Fetch: []wire.Assignment{{Ref: reason, Class: wire.ClassExtra}}})
	}
	ample, short := spares[d][2], spares[d][3]
	for _, w := range others {
		defer w.TrackerClient.Deleting(m.Slice(short).Hash)() // They prove nothing, though the leader still names them.
	}

	// Such orders are checked one after another, so the second shows that the first has been dealt with.
	clear(spares[d][0], m.Ref(ample))
	clear(spares[d][1], m.Ref(short))
	s.Await("it has made room", func() bool { return d.Donor.Stats().Evicted > 0 && d.TrackerClient.Uncleared() == 0 })
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	if evicted := d.Donor.Stats().Evicted; evicted != 1 {
		t.Errorf("it evicted %d copies, want only the one for the slice that lacks a copy", evicted)
	}
}

func TestASecondTrackerCanUseARetiredModelsRoomThoughTheLeaderNamesAWrongVersion(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 2)
	old := s.Publish("old", 5)
	donors := s.Donors(2, old.Len())
	s.AwaitRest(s.Trackers[0], len(donors), 1)
	for _, d := range donors {
		d.Donor.Halt("the leader is to order nothing")
	}
	m := s.PublishAs("new", "old", 5)
	d := donors[0]
	s.Await("every tracker lists the new version", func() bool {
		_, known := d.Metadata.Slice(m.Ref(0))
		version := d.Metadata.Catalog().Version
		listed := func(n *trackertest.Node) bool { return n.Tracker.Status().CatalogVersion == version }
		return known && listed(s.Trackers[0]) && listed(s.Trackers[1]) && d.Store.Room.Space().UsedBytes == 0 && d.TrackerClient.Connected() == 2
	})
	s.Await("it takes a slice of the new version", func() bool {
		d.TrackerClient.Misstate(s.Trackers[0].ID)
		d.Donor.Halt("")
		d.TrackerClient.OrderFrom(s.Trackers[1].ID, &wire.Orders{Fetch: []wire.Assignment{{Ref: m.Ref(1), Class: wire.ClassRepair}}})
		return d.Store.Durable(m.Slice(1).Hash)
	})
}
