package donor_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// withUncheckedDisk returns a model that the first donor has found on its disk, and that the second has none of.
func withUncheckedDisk(t *testing.T) (*trackertest.Swarm, *manifest.Manifest, []*trackertest.Node) {
	s := trackertest.New(t, 1)
	donors := s.Donors(2, 50)
	awaitWhole(s, s.Publish("trial", 5), donors)
	s.AwaitRest(s.Trackers[0], 2, 1)
	for _, d := range donors {
		d.Donor.Halt("the test puts its files in place")
	}
	m := s.Publish("m", 5)
	s.Await("all have the manifest", func() bool {
		first := m.Slice(0).Hash
		return s.Seed.Holdings.Has(first) && len(donors[0].Metadata.Refs(first)) > 0 && len(donors[1].Metadata.Refs(first)) > 0
	})
	donors[0].TrackerClient.Unchecked(allHashes(m)...)
	for i := range m.Len() {
		copyFromSeed(t, s, donors[0], m.Slice(i))
	}
	return s, m, donors
}

func allHashes(m *manifest.Manifest) (hashes []manifest.Hash) {
	for i := range m.Len() {
		hashes = append(hashes, m.Slice(i).Hash)
	}
	return hashes
}

func copyFromSeed(t *testing.T, s *trackertest.Swarm, to *trackertest.Node, slice manifest.Slice) {
	data, err := s.Seed.Holdings.ReadChunks(slice, 0, slice.Chunks(), nil)
	must(t, err)
	must(t, to.Store.Add(slice, data))
	must(t, to.Store.Sync(t.Context()))
}

// awaitCounted waits until so many slices of the model "m" have no copy, one and two.
func awaitCounted(s *trackertest.Swarm, none, one, two int) {
	s.Await("the tracker counts the checked copies, and no more", func() bool {
		return slices.ContainsFunc(s.Trackers[0].Tracker.Status().Models, func(m wire.ModelStatus) bool {
			return m.Name == "m" && slices.Equal(slices.Concat(m.ByCopies, []int{0, 0, 0})[:3], []int{none, one, two})
		})
	})
}

func TestAnOrderForAnUncheckedSliceHasItCheckedAtOnce(t *testing.T) {
	t.Parallel()
	s, m, donors := withUncheckedDisk(t)
	var running sync.WaitGroup
	donor.Obey(donors[0].Donor, t.Context(), &wire.Orders{Fetch: []wire.Assignment{{Ref: m.Ref(3), Class: wire.ClassRepair}}}, &running)
	running.Wait()
	awaitCounted(s, m.Len()-1, 1, 0)
}

func TestEachSliceCountsOnceItIsCheckedAndTheRarestFirst(t *testing.T) {
	t.Parallel()
	s, m, donors := withUncheckedDisk(t)
	d, other := donors[0], donors[1]
	const rare = 3
	for i := range m.Len() - rare {
		copyFromSeed(t, s, other, m.Slice(i))
	}
	awaitCounted(s, rare, m.Len()-rare, 0)
	s.Await("the donor is named as a source", func() bool {
		lists, _ := other.TrackerClient.Lookup(t.Context(), []manifest.Ref{m.Ref(m.Len() - 1)}, wire.ClassDemand)
		return slices.ContainsFunc(slices.Concat(lists...), func(source wire.Source) bool { return source.ID == d.ID && source.Whole })
	})

	ranked := make(chan donor.Ranking, 1)
	ranked <- donor.Scarcities(d.Donor, t.Context())
	checked := 0
	donor.CheckInBatches(d.Donor, t.Context(), allHashes(m), 1, ranked, func(ctx context.Context, batch []manifest.Hash) error {
		none, two := max(rare-checked, 0), max(checked-rare, 0)
		awaitCounted(s, none, m.Len()-none-two, two)
		if standing := d.Donor.Stats().Standing; standing != wire.Checking {
			t.Errorf("it tells its owner that it is %v", standing)
		}
		checked += len(batch)
		return d.Store.Checker.CheckOnly(ctx, batch)
	})
	awaitCounted(s, 0, rare, m.Len()-rare)
}

func TestADonorTakesOrdersWhileItChecksItsDisk(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	d := s.Donors(1, 50)[0]
	s.Publish("trial", 5)
	s.AwaitRest(s.Trackers[0], 1, 1)
	d.TrackerClient.Unchecked(manifest.Hash{1}) // This check never ends.
	m := s.Publish("m", 5)
	s.Await("it follows its tracker, and holds the new model", func() bool {
		return s.Trackers[0].Tracker.Status().Followers == 1 && !slices.ContainsFunc(allHashes(m), func(h manifest.Hash) bool { return !d.Store.Has(h) })
	})
	if standing := d.Donor.Stats().Standing; standing != wire.Checking {
		t.Errorf("it tells its owner that it is %v", standing)
	}
}

func TestOneUnreadableFileKeepsNoOtherFromCounting(t *testing.T) {
	t.Parallel()
	_, m, donors := withUncheckedDisk(t)
	d := donors[0]
	busy := m.Slice(2).Hash
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	tries := 0
	donor.CheckInBatches(d.Donor, ctx, allHashes(m), int(m.Bytes()), nil, func(_ context.Context, batch []manifest.Hash) error {
		if !slices.Contains(batch, busy) {
			return nil
		}
		if tries++; tries == 3 {
			cancel()
		}
		return context.DeadlineExceeded
	})
	for _, hash := range allHashes(m) {
		if awaits := d.TrackerClient.AwaitsCheck(hash); awaits != (hash == busy) {
			t.Errorf("that slice %v has yet to be checked is %v", hash, awaits)
		}
	}
}
