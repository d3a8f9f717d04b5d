package donor_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
)

// twin returns a donor that does nothing by itself. It has a copy of a node's slices, and speaks through that node.
func twin(t *testing.T, n *trackertest.Node, cfg donor.Config) (*donor.Donor, *store.Store) {
	t.Helper()
	files, err := store.Open(t.TempDir(), store.Options{})
	must(t, err)
	t.Cleanup(func() { files.Close() })
	for _, hash := range n.Store.List() {
		slice, _ := n.Store.Find(hash)
		data, err := n.Store.Read(slice, nil)
		must(t, err)
		must(t, files.Add(slice, data))
	}
	must(t, files.Sync(t.Context()))
	for _, hash := range files.List() {
		files.Room.SetObsolete(hash, len(n.Metadata.Refs(hash)) == 0)
	}
	cfg.Host = n.Host
	cfg.Trackers = n.TrackerClient
	cfg.Metadata = n.Metadata
	cfg.Store = files
	return donor.New(cfg), files
}

// twoModels returns a donor that has all of two models, in a swarm that trusts nobody.
func twoModels(t *testing.T) (s *trackertest.Swarm, first, second *manifest.Manifest, n *trackertest.Node) {
	s, first, donors := untrusted(t, 1)
	second = s.Publish("second", 5)
	awaitWhole(s, second, donors)
	s.AwaitRest(s.Trackers[0], 1, 2)
	return s, first, second, donors[0]
}

func ownFiles(files *store.Store, m *manifest.Manifest) (n int) {
	for i := range m.Len() {
		if hash := m.Slice(i).Hash; files.Has(hash) && !files.Imports.Linked(hash) {
			n++
		}
	}
	return n
}

func wantOnly(t *testing.T, files *store.Store, kept, gone *manifest.Manifest) {
	t.Helper()
	if ownFiles(files, kept) < kept.Len() || ownFiles(files, gone) > 0 {
		t.Errorf("it has %d of the %d slices that should stay, and %d that should go", ownFiles(files, kept), kept.Len(), ownFiles(files, gone))
	}
}

func TestAForcedCapTakesWhatTheSeedHasBeforeALastCopy(t *testing.T) {
	t.Parallel()
	s, old, live, n := twoModels(t)
	deleteSeedsFile(t, s, "m")
	must(t, s.Folder.Withdraw("m"))
	s.Await("it has heard", func() bool { return n.Store.Room.ObsoleteBytes() == old.Bytes() })
	d, files := twin(t, n, donor.Config{})
	files.Room.SetLimits(old.Bytes(), 0)
	d.Force(t.Context())
	wantOnly(t, files, old, live)
}

func TestALoweredCapSparesAMirroredModel(t *testing.T) {
	t.Parallel()
	_, mirrored, other, n := twoModels(t)
	d, files := twin(t, n, donor.Config{Mirrors: mirrored.Contains})
	files.Room.SetLimits(mirrored.Bytes(), 0)
	donor.Shed(t.Context(), d)
	wantOnly(t, files, mirrored, other)
}

func TestALoweredCapTakesTheDoublesOfAnImportFirst(t *testing.T) {
	t.Parallel()
	s, imported, other, n := twoModels(t)
	d, files := twin(t, n, donor.Config{})
	data, err := os.ReadFile(s.Files[0])
	must(t, err)
	own := filepath.Join(t.TempDir(), "own.gguf")
	must(t, os.WriteFile(own, data, 0o600))
	var links []store.Link
	for i := range imported.Len() {
		hashes, err := files.Hashes(imported.Slice(i))
		must(t, err)
		links = append(links, store.Link{Hashes: hashes, Extents: imported.Extents(i)})
	}
	checked, err := os.Stat(own)
	must(t, err)
	must(t, files.Imports.Link([]string{own}, []os.FileInfo{checked}, links))
	files.Room.SetLimits(other.Bytes(), 0)
	donor.Shed(t.Context(), d)
	wantOnly(t, files, other, imported)
}

func TestACapThatAnotherSwarmsSlicesExceedDeletesNothingInVain(t *testing.T) {
	t.Parallel()
	_, earlier, present, n := twoModels(t)
	d, files := twin(t, n, donor.Config{OfOtherSwarm: earlier.Contains})
	files.Room.SetLimits(earlier.Bytes()/2, 0)
	donor.Shed(t.Context(), d)
	if ownFiles(files, present) < present.Len() || d.Obstacle() == nil {
		t.Errorf("it has %d of %d slices, and says %v", ownFiles(files, present), present.Len(), d.Obstacle())
	}
}

func TestALoweredCapIsMetWithNoTracker(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 2)
	d, other := donors[0], donors[1]
	_, err := d.TrackerClient.Holders(t.Context(), []manifest.Ref{m.Ref(0)})
	must(t, err)
	s.Trackers[0].Stop()
	for i := 0; i < m.Len(); i += 2 {
		storetest.Lose(other.Store, m.Slice(i).Hash)
	}
	d.Store.Room.SetLimits(m.Bytes()-int64(m.Len()/2)*trackertest.SliceBytes, 0)
	s.Await("it is within its cap", func() bool { return d.Donor.ExcessBytes() == 0 })
	if lost := lostSlices(m, donors); lost > 0 {
		t.Errorf("%d slices are left only at the seed", lost)
	}
}

func TestWithheldRoomIsOfferedAgainWhenTheSeedReturns(t *testing.T) {
	t.Parallel()
	for name, notice := range map[string]func(*donor.Donor, manifest.Hash){
		"by watching": func(d *donor.Donor, retired manifest.Hash) { donor.TryNewAnchor(d, t.Context(), retired) },
		"by shedding": func(d *donor.Donor, _ manifest.Hash) { donor.Shed(t.Context(), d) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, old, live, n := twoModels(t)
			must(t, s.Folder.Withdraw("m"))
			s.Await("it has heard", func() bool { return n.Store.Room.ObsoleteBytes() == old.Bytes() })
			d, files := twin(t, n, donor.Config{})
			files.Room.SetLimits(live.Bytes(), 0)
			donor.WithholdForLong(d)
			s.Await("it offers the room", func() bool {
				notice(d, old.Slice(1).Hash)
				return donor.Space(d).ObsoleteBytes > 0
			})
			if held := ownFiles(files, live); held < live.Len() {
				t.Errorf("it has only %d of the listed model's %d slices", held, live.Len())
			}
		})
	}
}

func TestASliceThatHasBecomeScarceSinceThePlanIsSpared(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 2)
	d, files := twin(t, donors[0], donor.Config{})
	other := donors[1]
	carryOut := donor.PlanToShedAll(t.Context(), d, s.Seed.Host.Self())
	other.Donor.Halt("it is not to fetch again what it loses")
	storetest.Lose(other.Store, m.Slice(3).Hash)
	s.Await("the tracker has heard", func() bool { return s.Trackers[0].Tracker.Status().Models[0].ByCopies[1] == 1 })
	files.Room.SetLimits(1, 0)
	carryOut()
	if left := files.List(); len(left) != 1 || left[0] != m.Slice(3).Hash {
		t.Errorf("it kept %d slices, and not just the one that the other donor has lost", len(left))
	}
}
