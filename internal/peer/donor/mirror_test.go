package donor_test

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

// runStuckMirror returns once a mirror is in a batch of fetches that never ends.
func runStuckMirror(t *testing.T, s *trackertest.Swarm, d *donor.Donor, fetches stuckFetcher, names ...string) {
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { donor.NewMirror(d, donor.Mirrored{Names: names}).Run(t.Context()) })
	s.Await("the mirror is fetching", func() bool { return len(fetches) > 0 })
}

// withheldBytes returns the room that a donor does not offer to the trackers.
func withheldBytes(d *donor.Donor) int64 {
	return donor.Space(d).LimitBytes - donor.OfferedSpace(d).LimitBytes
}

func TestAMirrorKeepsItsRoomBeforeItsFirstBatch(t *testing.T) {
	t.Parallel()
	_, m, d, _ := withSourcelessModel(t)
	donor.NewMirror(d, donor.Mirrored{Names: []string{m.Name()}})
	if got := withheldBytes(d); got != m.Bytes() {
		t.Errorf("it keeps %d bytes, want %d", got, m.Bytes())
	}
}

func TestAMirrorKeepsItsRoomWhenAManifestComesDuringABatch(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := s.Donors(1, 50)[0]
	n.Donor.Halt("only its twin is to fetch")
	publish := func(name string) *manifest.Manifest {
		m := s.Publish(name, 5)
		s.Await("it has the manifest", func() bool { _, ok := n.Metadata.Model(m.ID()); return ok })
		return m
	}
	first := publish("first")
	fetches := make(stuckFetcher, first.Len())
	d, files := twin(t, n, donor.Config{Fetcher: fetches})
	files.Room.SetLimits(3*first.Bytes(), 0)
	runStuckMirror(t, s, d, fetches, "first", "second")
	if got := withheldBytes(d); got != 0 {
		t.Errorf("it keeps %d bytes, although no other model could take them", got)
	}

	publish("other")
	s.Await("it keeps the room for its model", func() bool { return withheldBytes(d) == first.Bytes() })
	second := publish("second")
	s.Await("it keeps the room for both", func() bool { return withheldBytes(d) == first.Bytes()+second.Bytes() })
}

func TestAMirrorKeepsTheRoomOfASliceThatItLosesDuringABatch(t *testing.T) {
	t.Parallel()
	s, mirrored, other, n := twoModels(t)
	fetches := make(stuckFetcher, mirrored.Len())
	d, files := twin(t, n, donor.Config{Fetcher: fetches})
	files.Room.SetLimits(2*(mirrored.Bytes()+other.Bytes()), 0)
	var lostBytes int64
	lose := func(slice manifest.Slice) {
		must(t, os.Remove(store.FileOf(files.Dir(), slice).Path))
		if files.Verify(slice.Hash) == nil {
			t.Fatal("the store has not noticed the loss")
		}
		lostBytes += int64(slice.Bytes)
	}
	lose(mirrored.Slice(1))
	runStuckMirror(t, s, d, fetches, mirrored.Name())
	lose(mirrored.Slice(2))
	s.Await("it keeps the room for both slices", func() bool { return withheldBytes(d) == lostBytes })
}

func TestAMirrorOfEverythingFetchesOnlyAfterItsTrial(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := s.Donors(1, 50)[0]
	n.Donor.Halt("only its twin is to fetch")
	m := s.Publish("only", 5)
	s.Await("it has the manifest", func() bool { _, ok := n.Metadata.Model(m.ID()); return ok })
	fetches := make(stuckFetcher, m.Len())
	d, files := twin(t, n, donor.Config{Fetcher: fetches})
	files.Room.SetLimits(2*m.Bytes(), 0)
	mirror := donor.NewMirror(d, donor.Mirrored{All: true})
	var waitedFirst atomic.Bool
	mirror.AwaitTrial = func(context.Context) { waitedFirst.Store(len(fetches) == 0) }
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { mirror.Run(t.Context()) })
	s.Await("the mirror is fetching", func() bool { return len(fetches) > 0 })
	if !waitedFirst.Load() {
		t.Error("it has not waited, and so may have every slice before a tracker can order one")
	}
}
