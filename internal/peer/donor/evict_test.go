package donor_test

import (
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/knownbug"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// full returns donors that each hold all of a model, and have no tracker.
func full(t *testing.T, n int) (*trackertest.Swarm, *manifest.Manifest, []*trackertest.Node) {
	s := trackertest.New(t, 1)
	donors := s.Donors(n, 50)
	m := s.Publish("m", 5)
	if status := s.AwaitRest(s.Trackers[0], n, 1); status.Models[0].MinCopies != n {
		t.Fatalf("status is %+v", status)
	}
	s.Trackers[0].Stop() // A running tracker would undo the evictions.
	return s, m, donors
}

// leaveNoRoom lowers donors' caps to a model's size, so that their copies are not pinned.
func leaveNoRoom(m *manifest.Manifest, donors []*trackertest.Node) {
	for _, n := range donors {
		n.Store.Room.SetLimits(m.Bytes(), 0)
	}
}

// ranked returns nodes by their rank for a slice, highest first.
func ranked(slice manifest.Slice, nodes []*trackertest.Node) []*trackertest.Node {
	return slices.SortedFunc(slices.Values(nodes), func(a, b *trackertest.Node) int {
		if wire.Outranks(slice.Hash, a.ID, b.ID) {
			return -1
		}
		return 1
	})
}

func evict(t *testing.T, d *trackertest.Node, ref manifest.Ref, witnesses ...*trackertest.Node) {
	e := wire.Eviction{Ref: ref}
	for _, w := range witnesses {
		e.Witnesses = append(e.Witnesses, w.Host.Self())
	}
	donor.Evict(d.Donor, t.Context(), e)
}

func TestDonorDeletesOnlyOnThreeProofsFromAbove(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 5)
	leaveNoRoom(m, donors)
	for i, c := range []struct {
		name    string
		prepare func(r []*trackertest.Node, slice manifest.Slice)
		// evictor and witnesses are positions in the order of rank, where 0 is the highest.
		evictor   int
		witnesses []int
		deleted   bool
	}{
		{name: "three above", evictor: 3, witnesses: []int{0, 1, 2}, deleted: true},
		{name: "two above", evictor: 3, witnesses: []int{0, 1}},
		{name: "one of them below", evictor: 2, witnesses: []int{0, 1, 3, 4}},
		{name: "one named twice", evictor: 4, witnesses: []int{0, 1, 1}},
		{name: "itself", evictor: 4, witnesses: []int{0, 1, 4}},
		{name: "one has lost it", evictor: 4, witnesses: []int{0, 1, 2},
			prepare: func(r []*trackertest.Node, slice manifest.Slice) { storetest.Lose(r[1].Store, slice.Hash) }},
		{name: "a fourth stands in", evictor: 4, witnesses: []int{0, 1, 2, 3}, deleted: true,
			prepare: func(r []*trackertest.Node, slice manifest.Slice) { storetest.Lose(r[1].Store, slice.Hash) }},
		{name: "one is leaving", evictor: 4, witnesses: []int{0, 1, 2},
			prepare: func(r []*trackertest.Node, _ manifest.Slice) { r[2].Donor.HandOver(t.Context()) }},
	} {
		slice := m.Slice(i)
		r := ranked(slice, donors)
		if c.prepare != nil {
			c.prepare(r, slice)
		}
		var witnesses []*trackertest.Node
		for _, rank := range c.witnesses {
			witnesses = append(witnesses, r[rank])
		}
		evict(t, r[c.evictor], m.Ref(i), witnesses...)
		if deleted := !r[c.evictor].Store.Has(slice.Hash); deleted != c.deleted {
			t.Errorf("%s: deleted is %v", c.name, deleted)
		}
	}
}

func TestADonorWithRoomForEverythingIsAWitnessWhateverItsRank(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 4)
	r := ranked(m.Slice(1), donors)
	leaveNoRoom(m, r[:3])
	if evict(t, r[2], m.Ref(1), r[0], r[1], r[3]); r[2].Store.Has(m.Slice(1).Hash) {
		t.Error("the full donor keeps its spare copy")
	}
}

func TestDonorsWithRoomForEverythingThatAllEvictAtOnceKeepTheFloor(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 5)
	for i := range m.Len() {
		var evictions sync.WaitGroup
		for _, d := range donors {
			evictions.Go(func() { evict(t, d, m.Ref(i), donors...) })
		}
		evictions.Wait()
		lacks := func(d *trackertest.Node) bool { return !d.Store.Has(m.Slice(i).Hash) }
		if holders := slices.DeleteFunc(slices.Clone(donors), lacks); len(holders) < wire.Floor {
			t.Errorf("slice %d is left with %d copies", i, len(holders))
		}
	}
}

// A witness that stalls must not hold up the room that a repair is waiting for.
func TestSilentWitnessIsPassedOver(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 5)
	r := ranked(m.Slice(0), donors)
	var asked atomic.Int32
	arrived := make(chan struct{})
	noteArrival := sync.OnceFunc(func() { close(arrived) })
	defer noteArrival()
	// The fourth witness waits until the first has been asked, however slow the machine is.
	keeper := func() bool { <-arrived; return true }
	none := func(manifest.Hash) bool { return false }
	audit.Serve(r[3].Host, r[3].Metadata, r[3].Holdings, audit.Node{Keeper: keeper, Checking: func() bool { return false }, Deleting: none, Dropped: none})
	r[0].Host.Handle(network.Proof, func(conn network.Conn) {
		defer conn.Close()
		if conn.Remote() == r[4].ID { // Only the evicting donor counts, since the tracker's last audit may still be on its way.
			asked.Add(1)
			noteArrival()
		}
		io.Copy(io.Discard, conn)
	})

	evict(t, r[4], m.Ref(0), r[:4]...)
	if r[4].Store.Has(m.Slice(0).Hash) {
		t.Error("a fourth witness did not stand in")
	}
	donor.RememberSilence(r[4].Donor) // On a slow machine, the other evictions may outlast the donor's memory.
	for i := 1; i < m.Len(); i++ {
		evict(t, r[4], m.Ref(i), r[:4]...)
	}
	if asked.Load() != 1 {
		t.Errorf("the silent witness was asked %d times", asked.Load())
	}
}

func TestSeedIsNoWitness(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 3)
	for i := range m.Len() {
		for _, d := range donors {
			evict(t, d, m.Ref(i), append([]*trackertest.Node{s.Seed}, donors...)...)
			if !d.Store.Has(m.Slice(i).Hash) {
				t.Fatalf("slice %d was deleted on the strength of the seed's copy", i)
			}
		}
	}
}

// The donors all try to evict at once, as if each followed a tracker of its own that saw a surplus.
func TestEveryoneEvictingAtOnceLeavesTheFloor(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 6)
	leaveNoRoom(m, donors)
	for i := range m.Len() {
		var evicting sync.WaitGroup
		for _, d := range donors {
			evicting.Go(func() { evict(t, d, m.Ref(i), donors...) })
		}
		evicting.Wait()
		left := slices.DeleteFunc(slices.Clone(donors), func(d *trackertest.Node) bool { return !d.Store.Has(m.Slice(i).Hash) })
		if len(left) != wire.Floor {
			t.Errorf("slice %d has %d copies left", i, len(left))
		}
	}
}

func TestAWitnessThatCannotBeDialledIsReachedThroughATracker(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	donors := s.Donors(2, 50)
	m := s.Publish("m", 5)
	s.AwaitRest(s.Trackers[0], 2, 1)
	donors[0].Stop()
	donors[0].CutFrom = donors[1].ID
	donors[0].Start()
	claim := audit.Claim{Peer: donors[1].Host.Self(), Samples: []audit.Sample{{Ref: m.Ref(0), Slice: m.Slice(0)}}, Keeper: true}
	s.Await("the witness has proved its copy", func() bool {
		testimony, _ := donor.ExamineWitness(donors[0].Donor, t.Context(), claim)
		return len(testimony.Proved) == 1
	})
}

func TestACopyForAnEarlierSwarmIsNotEvictedOnThisSwarmsWord(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 4)
	r := ranked(m.Slice(0), donors)
	d := r[3]
	moved := donor.New(donor.Config{Host: d.Host, Trackers: d.TrackerClient, Metadata: d.Metadata, Store: d.Store, OfOtherSwarm: m.Contains})
	donor.Evict(moved, t.Context(), wire.Eviction{Ref: m.Ref(0), Witnesses: []wire.Peer{r[0].Host.Self(), r[1].Host.Self(), r[2].Host.Self()}})
	if !d.Store.Has(m.Slice(0).Hash) {
		t.Error("it has deleted what may be the earlier swarm's last copy")
	}
}

func TestAPinnedCopyOfLowerRankLetsAnotherBeEvicted(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 4)
	leaveNoRoom(m, donors)
	for i, cfg := range []donor.Config{{Mirrors: m.Contains}, {OfOtherSwarm: m.Contains}} {
		r := ranked(m.Slice(i), donors)
		_, files := twin(t, r[3], cfg)
		files.Room.SetLimits(m.Bytes(), 0)
		evict(t, r[2], m.Ref(i), r[0], r[1], r[3])
		if r[2].Store.Has(m.Slice(i).Hash) {
			t.Errorf("case %d: it keeps a fourth copy, although the lowest holder will never evict its own", i)
		}
	}
}

func TestASurplusCopyThatAnEarlierSwarmListsMakesWayForARepair(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 4)
	r := ranked(m.Slice(0), donors)
	d := r[3]
	moved := donor.New(donor.Config{Host: d.Host, Trackers: d.TrackerClient, Metadata: d.Metadata, Store: d.Store, OfOtherSwarm: m.Contains})
	donor.Evict(moved, t.Context(), wire.Eviction{Ref: m.Ref(0), Witnesses: []wire.Peer{r[0].Host.Self(), r[1].Host.Self(), r[2].Host.Self()}})
	var err error
	if d.Store.Has(m.Slice(0).Hash) {
		err = errors.New("it keeps a fourth copy, although three others were proved")
	}
	knownbug.Shows(t, "new-swarm-never-evicts-inherited-copies", err, "it keeps a fourth copy, although three others were proved")
}

func TestAWitnessThatWasOnlyLateIsAskedAgain(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 5)
	r := ranked(m.Slice(0), donors)
	evicted := make(chan struct{})
	keeper := func() bool { <-evicted; return true }
	none := func(manifest.Hash) bool { return false }
	audit.Serve(r[0].Host, r[0].Metadata, r[0].Holdings, audit.Node{Keeper: keeper, Checking: func() bool { return false }, Deleting: none, Dropped: none})
	evict(t, r[4], m.Ref(0), r[:4]...)
	close(evicted)
	// The donor's memory of a silence would end by itself, so that is put off.
	donor.RememberSilence(r[4].Donor)
	s.Await("its answer has come", func() bool { return !donor.TakesForSilent(r[4].Donor, r[0].ID) })
}
