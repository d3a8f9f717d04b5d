package trackerclient_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// untrusted starts a swarm of two trackers in which nothing is evicted. Three donors have all of a model. One more has room for all
// of it, and has filled only the half that spare copies may.
func untrusted(t *testing.T) (s *trackertest.Swarm, m *manifest.Manifest, holders []*trackertest.Node, d *trackertest.Node) {
	s = trackertest.New(t, 2)
	if err := s.Folder.TrustEveryone(false); err != nil {
		t.Fatal(err)
	}
	holders = s.Donors(wire.Floor, 50)
	m = s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], wire.Floor, 1)
	d = s.Donors(1, m.Len())[0]
	s.AwaitRest(s.Trackers[0], wire.Floor+1, 1)
	s.Await("it has a session with each tracker", func() bool { return d.TrackerClient.Connected() == 2 })
	return s, m, holders, d
}

func repairsOf(m *manifest.Manifest, d *trackertest.Node) *wire.Orders {
	orders := new(wire.Orders)
	for i := range m.Len() {
		if !d.Store.Has(m.Slice(i).Hash) {
			orders.Fetch = append(orders.Fetch, wire.Assignment{Ref: m.Ref(i), Class: wire.ClassRepair})
		}
	}
	return orders
}

func TestADonorTakesNoNeedlessRepairFromATrackerThatItDoesNotFollow(t *testing.T) {
	t.Parallel()
	s, m, _, d := untrusted(t)
	orders := repairsOf(m, d)
	if len(orders.Fetch) == 0 {
		t.Fatal("the donor has everything already")
	}
	before := len(d.Store.List())
	d.TrackerClient.OrderFrom(s.Trackers[1].ID, orders)
	s.Await("it has weighed the orders", func() bool { return d.TrackerClient.Doubted() == 0 })
	time.Sleep(time.Second / 4) // An order is not counted for the moment in which it is handed over.
	s.Await("it has no orders", func() bool { return d.Donor.Stats().Orders == 0 })
	if held := len(d.Store.List()); held != before {
		t.Errorf("it took %d fourth copies", held-before)
	}
}

func TestADonorTakesARepairThatItsLeaderFalselyCallsNeedless(t *testing.T) {
	t.Parallel()
	s, m, holders, d := untrusted(t)
	orders := repairsOf(m, d)
	orders.Fetch = orders.Fetch[:1]
	wanted := m.Slice(int(orders.Fetch[0].Ref.Index)).Hash
	defer holders[0].TrackerClient.Deleting(wanted)() // It proves nothing, though the leader still names it.
	d.TrackerClient.OrderFrom(s.Trackers[1].ID, orders)
	s.Await("it has the slice, of which only two copies can be proved", func() bool { return d.Store.Durable(wanted) })
}

func TestAHolderThatOnlyMakesExcusesStopsNoRepair(t *testing.T) {
	t.Parallel()
	s, m, holders, d := untrusted(t)
	holders[0].Host.Handle(network.Proof, func(conn network.Conn) {
		defer conn.Close()
		r := wire.NewReader(conn)
		asked, _ := r.Read()
		if c, ok := asked.(*wire.Challenge); ok && wire.Write(conn, &wire.Refuse{Ref: c.Spots[0].Ref, Busy: true}) == nil {
			_, _ = r.Read()
		}
	})
	orders := repairsOf(m, d)
	orders.Fetch = orders.Fetch[:1]
	wanted := m.Slice(int(orders.Fetch[0].Ref.Index)).Hash
	d.TrackerClient.OrderFrom(s.Trackers[1].ID, orders)
	s.Await("it has the slice, of which only two copies can be proved", func() bool { return d.Store.Durable(wanted) })
}

func TestALyingLeaderFillsNoDiskWithNeedlessCopies(t *testing.T) {
	t.Parallel()
	s, m, _, d := untrusted(t)
	orders := repairsOf(m, d)
	orders.Fetch = orders.Fetch[:1]
	d.TrackerClient.OrderFrom(s.Trackers[0].ID, orders)
	needless := m.Slice(int(orders.Fetch[0].Ref.Index)).Hash
	s.Await("it has obeyed", func() bool { return d.Store.Durable(needless) })
	knownbug.Shows(t, "lying-tracker-wastes-room", fmt.Errorf("it took a fourth copy of slice %v into the second half of its disk", orders.Fetch[0].Ref), "into the second half of its disk")
}

func TestALyingLeaderDisplacesNoWithdrawnModel(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	old := s.Publish("old", 5)
	d := s.Donors(1, old.Len())[0]
	s.AwaitRest(s.Trackers[0], 1, 1)
	d.Donor.Halt("the other model is to get its copies elsewhere")
	// With its file, the seed would have a copy too.
	if err := errors.Join(os.Remove(s.Files[0]), s.Folder.Withdraw("old")); err != nil {
		t.Fatal(err)
	}
	s.Await("the tracker has heard", func() bool { return len(s.Trackers[0].Tracker.Status().Models) == 0 })
	s.Donors(wire.Floor, 50)
	m := s.Publish("m", 10)
	s.Await("the other model has three copies", func() bool {
		models := s.Trackers[0].Tracker.Status().Models
		_, known := d.Metadata.Slice(m.Ref(0))
		return len(models) == 1 && models[0].Slices == m.Len() && models[0].MinCopies >= wire.Floor && known && d.Store.Room.Space().UsedBytes == 0
	})
	before := d.Store.List()
	failedBefore := d.Donor.Stats().Failed
	d.Donor.Halt("")
	d.TrackerClient.OrderFrom(s.Trackers[0].ID, repairsOf(m, d))
	s.Await("it has dealt with the orders", func() bool {
		stats := d.Donor.Stats()
		return stats.Orders == 0 && (stats.Failed > failedBefore || d.Store.Room.Space().UsedBytes > 0)
	})
	if lost := slices.DeleteFunc(before, d.Store.Has); len(lost) > 0 {
		t.Errorf("%d last copies of the withdrawn model made way for fourth copies", len(lost))
	}
}
