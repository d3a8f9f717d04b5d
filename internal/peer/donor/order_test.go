package donor_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/ctxtime"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/network/httprange"
	"github.com/kestrel-commons/kestrel/internal/peer/donor"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/tracker/trackertest"
	"github.com/kestrel-commons/kestrel/internal/wire"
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
	donor.Force(t.Context(), d)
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

func TestALargeDonorShedsInTheSameOrder(t *testing.T) {
	t.Parallel()
	_, mirrored, other, n := twoModels(t)
	d, files := twin(t, n, donor.Config{Mirrors: mirrored.Contains})
	files.Room.SetLimits(mirrored.Bytes(), 0)
	donor.ShedInParts(t.Context(), d, 1)
	wantOnly(t, files, mirrored, other)
}

func TestALargeDonorShedsPastTheSlicesThatNobodyProves(t *testing.T) {
	t.Parallel()
	s, old, live, n := twoModels(t)
	deleteSeedsFile(t, s, "m")
	d, files := twin(t, n, donor.Config{Mirrors: live.Contains})
	files.Room.SetLimits(old.Bytes(), 0)
	donor.ShedInParts(t.Context(), d, 10)
	wantOnly(t, files, old, live)
}

func TestALoweredCapTakesTheDoublesOfAnImportFirst(t *testing.T) {
	t.Parallel()
	s, imported, other, n := twoModels(t)
	d, files := twin(t, n, donor.Config{})
	importFirst(t, s, imported, files)
	files.Room.SetLimits(other.Bytes(), 0)
	donor.Shed(t.Context(), d)
	wantOnly(t, files, other, imported)
}

// goneWeb is a web server that has taken its model down.
type goneWeb struct{}

func (goneWeb) VerifyOnWeb(context.Context, *manifest.Manifest, string, []int, func(int, time.Time) bool) error {
	return os.ErrNotExist
}

func TestAnImportIsHandedOnOnlyToASourceThatAnswers(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	n := donors[0]
	d, files := twin(t, n, donor.Config{Web: goneWeb{}})
	importFirst(t, s, m, files)
	for _, hash := range files.List() {
		storetest.Lose(files, hash)
	}
	must(t, d.CheckImportsHandedOn(t.Context()))
	wantLast := func(when string) {
		t.Helper()
		if err := d.CheckImportsHandedOn(t.Context()); !errors.Is(err, donor.ErrLastImport) {
			t.Errorf("%s, the check gives %v", when, err)
		}
	}
	rotAtSeed(t, s, m)
	wantLast("with one slice rotten at the seed")
	deleteSeedsFile(t, s, "m")
	wantLast("with the seed's file deleted")
	must(t, s.Folder.AddURL(m, "http://site.invalid/m.gguf"))
	s.Await("it has the address", func() bool { return n.Metadata.Catalog().All()[0].URL != "" })
	wantLast("with a dead web address")
	must(t, s.Folder.Withdraw("m"))
	s.Await("it has heard", func() bool { return len(n.Metadata.Retired()) > 0 })
	wantLast("with the model withdrawn")
	must(t, s.Folder.DiscardRetired())
	d.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	s.Await("a discard frees it", func() bool { return d.CheckImportsHandedOn(t.Context()) == nil })
}

// importFirst links a copy of the file of the swarm's first model into a store.
func importFirst(t *testing.T, s *trackertest.Swarm, imported *manifest.Manifest, files *store.Store) {
	t.Helper()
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

func TestWithTheServerLostAForcedCapKeepsTheListedModel(t *testing.T) {
	t.Parallel()
	s, old, live, n := twoModels(t)
	must(t, s.Folder.Withdraw("m"))
	s.Await("it has heard", func() bool { return n.Store.Room.ObsoleteBytes() == old.Bytes() })
	s.Seed.Stop()
	s.Trackers[0].Stop()
	d, files := twin(t, n, donor.Config{})
	files.Room.SetLimits(live.Bytes(), 0)
	donor.Force(t.Context(), d)
	wantOnly(t, files, live, old)
}

func TestACapIsMetFromTheModelWhoseFileTheSeedStillHas(t *testing.T) {
	t.Parallel()
	s, lost, seeded, n := twoModels(t)
	deleteSeedsFile(t, s, "m")
	for _, meet := range []func(*donor.Donor, context.Context){func(d *donor.Donor, ctx context.Context) { donor.Force(ctx, d) }, func(d *donor.Donor, ctx context.Context) { donor.Shed(ctx, d) }} {
		d, files := twin(t, n, donor.Config{Mirrors: seeded.Contains}) // So the lost model comes first in the order.
		files.Room.SetLimits(lost.Bytes(), 0)
		meet(d, t.Context())
		wantOnly(t, files, lost, seeded)
	}
}

func TestAForcedCapKeepsTheOneSliceThatHasRottedAtTheSeed(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	must(t, s.Folder.Withdraw("m"))
	s.Await("it has heard", func() bool { return donors[0].Store.Room.ObsoleteBytes() == m.Bytes() })
	s.Trackers[0].Stop()
	wantForceToKeepWhatHasRotted(t, s, m, donors[0])
}

func TestAForcedCapKeepsAListedSliceThatHasRottedAtTheSeed(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	wantForceToKeepWhatHasRotted(t, s, m, donors[0])
}

const rotten = 4

func rotAtSeed(t *testing.T, s *trackertest.Swarm, m *manifest.Manifest) {
	t.Helper()
	f, err := os.OpenFile(s.Files[0], os.O_WRONLY, 0)
	must(t, err)
	defer f.Close()
	_, err = f.WriteAt([]byte("rotten"), m.Extents(rotten)[0].Offset)
	must(t, err)
}

func wantForceToKeepWhatHasRotted(t *testing.T, s *trackertest.Swarm, m *manifest.Manifest, n *trackertest.Node) {
	t.Helper()
	rotAtSeed(t, s, m)
	d, files := twin(t, n, donor.Config{})
	files.Room.SetLimits(trackertest.SliceBytes, 0)
	donor.Force(t.Context(), d)
	if left := files.List(); len(left) != 1 || left[0] != m.Slice(rotten).Hash {
		t.Errorf("it kept %d slices, and not just the last copy", len(left))
	}
}

func TestAForcedCapDeletesNoCopyForADownload(t *testing.T) {
	t.Parallel()
	_, m, donors := untrusted(t, 1)
	d, files := twin(t, donors[0], donor.Config{})
	hashes, err := files.Hashes(m.Slice(3))
	must(t, err)
	storetest.Lose(files, m.Slice(3).Hash)
	_, err = files.Begin(hashes, false)
	must(t, err)
	files.Room.SetLimits(m.Bytes()-1, 0)
	donor.Force(t.Context(), d)
	if held := len(files.List()); held < m.Len()-1 {
		t.Errorf("it kept only %d of %d slices, which all fit", held, m.Len()-1)
	}
}

// A sluggishDisk takes longer over each proof than a witness is given at first.
type sluggishDisk struct {
	store.Reader
	ctx context.Context
}

func (d sluggishDisk) VerifyOnDisk(h manifest.Hash) error {
	ctxtime.Sleep(d.ctx, 9*time.Second)
	return d.Reader.VerifyOnDisk(h)
}

func TestALeaverWaitsLongerForAGuessedHolderThatWasSlow(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	n := s.Donors(1, 50)[0]
	slow := s.Add(wire.Donor, 50)
	slow.Disguise = func(r store.Reader) store.Reader { return sluggishDisk{r, t.Context()} }
	m := s.Publish("m", 5)
	awaitWhole(s, m, []*trackertest.Node{n, slow.Start()})
	s.AwaitRest(s.Trackers[0], 2, 1)
	withdraw(t, s, n, "m")
	d, files := twin(t, n, donor.Config{})
	for _, hash := range files.List()[1:] {
		storetest.Lose(files, hash)
	}
	files.Room.SetObsolete(files.List()[0], false)
	d.Vacate(donor.Terms{StillNeeded: func(manifest.Hash) bool { return false }})
	donor.CanvassTwice(t.Context(), d)
	if len(files.List()) > 0 {
		t.Error("it keeps a slice that another donor has")
	}
}

func TestWithheldRoomIsOfferedAgainWhenTheSeedsFileReturns(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	must(t, s.Folder.Withdraw("m"))
	s.Await("it has heard", func() bool { return donors[0].Store.Room.ObsoleteBytes() == m.Bytes() })
	d, _ := twin(t, donors[0], donor.Config{})
	donor.WithholdForLong(d, s.Seed.ID)
	s.Await("it offers the room", func() bool {
		donor.TryNewAnchor(d, t.Context(), m.Slice(1).Hash)
		return donor.Space(d).ObsoleteBytes > 0
	})
}

func TestADonorLetsGoOfARetiredFileThatItsOwnersCacheShares(t *testing.T) {
	t.Parallel()
	s, m, donors := untrusted(t, 1)
	n := donors[0]
	must(t, s.Folder.Withdraw("m"))
	files, err := store.Open(t.TempDir(), store.Options{SiblingDir: n.Store.Dir()})
	must(t, err)
	defer files.Close()
	for i := range m.Len() {
		if !files.Sibling.Adopt(m.Slice(i), false) {
			t.Fatal("a file could not be shared")
		}
	}
	must(t, files.Sync(t.Context()))
	d := donor.New(donor.Config{Host: n.Host, Trackers: n.TrackerClient, Metadata: n.Metadata, Store: files})
	files.Room.SetLimits(0, 1<<60)
	s.Await("it has let go", func() bool {
		donor.Sweep(d)
		donor.TrimObsolete(d, t.Context())
		return len(files.List()) == 0
	})
}

// A deadDisk has nothing once it is set to, and tells no tracker.
type deadDisk struct {
	store.Reader
	dead *atomic.Bool
}

func (d deadDisk) Durable(h manifest.Hash) bool { return !d.dead.Load() && d.Reader.Durable(h) }

func TestAForcedCapReliesOnlyOnDonorsThatAnswer(t *testing.T) {
	t.Parallel()
	s := trackertest.New(t, 1)
	lost := s.Publish("m", 20)
	var dead atomic.Bool
	other := s.Add(wire.Donor, lost.Len())
	other.Disguise = func(r store.Reader) store.Reader { return deadDisk{r, &dead} }
	n := s.Donors(1, 100)[0]
	awaitWhole(s, lost, []*trackertest.Node{n, other.Start()})
	other.Donor.Halt("it is to take none of the second model")
	seeded := s.Publish("second", 5)
	awaitWhole(s, seeded, []*trackertest.Node{n})
	s.Await("its copies are saved", func() bool { return len(n.Store.List()) == lost.Len()+seeded.Len() })
	d, files := twin(t, n, donor.Config{})
	deleteSeedsFile(t, s, "m")
	dead.Store(true)
	files.Room.SetLimits(lost.Bytes(), 0)
	donor.Force(t.Context(), d)
	wantOnly(t, files, lost, seeded)
}

// A slowWeb has lost one model, and has time to prove only one slice of the other.
type slowWeb struct{ lost *manifest.Manifest }

func (w slowWeb) VerifyOnWeb(_ context.Context, m *manifest.Manifest, _ string, indexes []int, sound func(int, time.Time) bool) error {
	if m.ID() == w.lost.ID() {
		return httprange.ErrRefused
	}
	sound(indexes[0], time.Now())
	return context.DeadlineExceeded
}

func TestAForcedCapTakesWhatASlowWebServerHasBeforeWhatItHasLost(t *testing.T) {
	t.Parallel()
	s, lost, served, n := twoModels(t)
	s.Seed.Stop()
	for _, m := range []*manifest.Manifest{lost, served} {
		must(t, s.Folder.AddURL(m, "http://site.invalid/"+m.Name()+".gguf"))
	}
	distrust(t, s, n)
	d, files := twin(t, n, donor.Config{Web: slowWeb{lost}})
	files.Room.SetLimits(lost.Bytes(), 0)
	donor.Force(t.Context(), d)
	wantOnly(t, files, lost, served)
}
