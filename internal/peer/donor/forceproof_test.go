package donor_test

import (
	"errors"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/audit"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// overclaimer says that it has every slice.
type overclaimer struct{ store.Reader }

func (overclaimer) Durable(manifest.Hash) bool { return true }

func TestAForcedCapTakesAStrangersProofButNotItsWord(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	distrust(t, s)
	old := s.Publish("old", 10)
	donors := s.Donors(2, 50)
	awaitWhole(s, old, donors)
	withdraw(t, s, donors[0], "old")
	withdrawn := func() bool { return len(donors[1].Metadata.Retired()) == 1 }
	s.Await("the other donor has heard", withdrawn)
	other := donors[1]
	other.Stop()
	other.Disguise = func(r store.Reader) store.Reader { return overclaimer{r} }
	other.Start()
	for i := 0; i < old.Len(); i += 2 {
		storetest.Lose(other.Store, old.Slice(i).Hash)
	}
	s.AwaitRest(s.Trackers[0], 2, 0)

	d, files := twin(t, donors[0], donor.Config{})
	files.Room.SetLimits(1, 0)
	if err := donor.ForceOnProofs(t.Context(), d); !errors.Is(err, donor.ErrLastCopies) {
		t.Errorf("it ended with %v", err)
	}
	for i := range old.Len() {
		if hash := old.Slice(i).Hash; files.Has(hash) == other.Store.Has(hash) {
			t.Errorf("that each donor has slice %d is %v", i, files.Has(hash))
		}
	}
	last := files.Len()
	must(t, donor.Force(t.Context(), d))
	if files.Len() > 0 || d.Sacrificed() != int64(last) {
		t.Errorf("told to delete its %d last copies, it has kept %d, and admits to %d", last, files.Len(), d.Sacrificed())
	}
}

func TestDonorsThatAreForcedOnProofsKeepOneCopyBetweenThem(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 3)
	s.Seed.Stop()
	var forcing sync.WaitGroup
	for _, n := range donors {
		n.Donor.Halt("no repair is to hide a loss")
		forcing.Go(func() {
			n.Store.Room.SetLimits(1, 0)
			if err := donor.ForceOnProofs(t.Context(), n.Donor); err != nil && !errors.Is(err, donor.ErrLastCopies) {
				t.Error(err)
			}
		})
	}
	forcing.Wait()
	files := 0
	for _, n := range donors {
		files += n.Store.Len()
	}
	if lost := lostSlices(m, donors); lost > 0 || files > m.Len() {
		t.Errorf("%d of %d slices have no copy left, and %d files are left", lost, m.Len(), files)
	}
}

func TestAForcedCapTakesWhatALeaverHasBeforeALastCopy(t *testing.T) {
	t.Parallel()
	s, shared, donors := untrusted(t, 2)
	donors[1].Donor.Resign()
	sole := s.Publish("sole", 5)
	awaitWhole(s, sole, donors[:1])
	s.Seed.Stop()
	d, files := twin(t, donors[0], donor.Config{})
	files.Room.SetLimits(sole.Bytes(), 0)
	must(t, donor.ForceOnProofs(t.Context(), d))
	wantOnly(t, files, sole, shared)
}

func TestAnInventoryPromisesNoUncheckedSlice(t *testing.T) {
	t.Parallel()
	_, m, donors := full(t, 2)
	donors[1].TrackerClient.Unchecked(m.Slice(2).Hash)
	said, err := audit.AskInventory(t.Context(), donors[0].Host, donors[1].Host.Self(), m)
	if err != nil || len(said.Kept) != m.Len()-1 || !slices.Equal(said.Undecided, []uint32{2}) {
		t.Errorf("it said %+v: %v", said, err)
	}
}

func TestWithNoTrackerAForcedCapTakesSpareRetiredCopiesBeforeWhatOnlyTheSeedHas(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := s.Donors(1, 50)[0]
	old := s.Publish("old", 5)
	awaitWhole(s, old, []*trackertest.Node{n})
	later := s.Donors(1, 50)[0]
	awaitWhole(s, old, []*trackertest.Node{later})
	s.Await("it has heard of the later donor", func() bool {
		return slices.ContainsFunc(n.TrackerClient.Remembered(), func(p wire.Source) bool { return p.ID == later.ID })
	})
	withdraw(t, s, later, "old")
	later.Donor.Halt("it is to have only one model")
	current := s.Publish("current", 5)
	awaitWhole(s, current, []*trackertest.Node{n})
	s.Trackers[0].Stop()
	d, files := twin(t, n, donor.Config{})
	files.Room.SetLimits(current.Bytes(), 0)
	must(t, donor.ForceOnProofs(t.Context(), d))
	wantOnly(t, files, current, old)
}

func TestADonorChecksItsOwnFilesBeforeItGivesUpLastCopies(t *testing.T) {
	t.Parallel()
	s, m, donors := full(t, 1)
	s.Seed.Stop()
	d, files := twin(t, donors[0], donor.Config{})
	var sound []manifest.Hash
	var soundBytes int64
	for i := range m.Len() {
		if slice := m.Slice(i); i%2 == 0 {
			sound = append(sound, slice.Hash)
			soundBytes += int64(slice.Bytes)
		} else {
			spoil(t, files, slice)
		}
	}
	donors[0].TrackerClient.Unchecked(files.List()...)
	files.Room.SetLimits(soundBytes, 0)
	must(t, donor.Force(t.Context(), d))
	if i := slices.IndexFunc(sound, func(hash manifest.Hash) bool { return !files.Has(hash) }); i >= 0 {
		t.Errorf("it has deleted the sound slice %d, although all of those would have fitted", 2*i)
	}
}

// spoil changes a slice's first byte, and leaves its file's time as it was.
func spoil(t *testing.T, files *store.Store, slice manifest.Slice) {
	t.Helper()
	path := store.FileOf(files.Dir(), slice).Path
	info, err := os.Stat(path)
	must(t, err)
	data, err := os.ReadFile(path)
	must(t, err)
	data[0]++
	must(t, os.WriteFile(path, data, 0o600))
	must(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
}
