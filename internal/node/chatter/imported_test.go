package chatter_test

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
)

// overwrite gives a file other bytes and a later time.
func overwrite(t *testing.T, path string) {
	info := must(os.Stat(path))(t)
	must(0, os.WriteFile(path, []byte(strings.Repeat("?", int(info.Size()))), 0o600))(t)
	must(0, os.Chtimes(path, time.Time{}, info.ModTime().Add(time.Minute)))(t)
}

func TestAnOverwrittenImportMakesNoCopyASpare(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	_, file := copyInto(t, "downloads", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	first := s.Model.Slice(0).Hash
	if !store.SurveyImports(u.Store().Dir())[first] {
		t.Error("a running chatter's import is not found")
	}
	overwrite(t, file)
	u.pull(u.model)
	u.restart()
	if store.SurveyImports(u.Store().Dir())[first] {
		t.Error("the overwritten file still counts")
	}
	u.SetLimits(node.Limits{DiskBytes: 50})
	u.SetLimits(node.Limits{})
	u.wantOffline(u.model, s.File)
}

func TestAnImportThatWasOnlyTouchedStillNeedsNoCache(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: 50})
	_, file := copyInto(t, "downloads", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	must(0, os.Chtimes(file, time.Time{}, time.Now().Add(time.Minute)))(t)
	u.restart()
	u.pull(u.model)
	u.wantOffline(u.model, s.File)
}

func TestAnOverwrittenImportEvictsNoOtherModel(t *testing.T) {
	t.Parallel()
	for name, use := range map[string]func(u *user){
		"a pull":    func(u *user) { u.Pull(u.t.Context(), u.model, true) },
		"an export": func(u *user) { wantExport(u.t, u.Chatter, u.model, u.swarm.File) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() * 3 / 4})
			other, _ := u.publishOther("other", 1)
			must(0, u.chat("other", "hi"))(t)
			_, file := copyInto(t, "downloads", s.File)
			must(u.Import(t.Context(), u.model, file))(t)
			overwrite(t, file)
			u.restart()
			const exportedAtOnce = 8
			before := u.held(other)
			use(u)
			if held := u.held(other); held < max(before-exportedAtOnce, 1) {
				t.Errorf("%d of the other model's %d slices are left", held, before)
			}
		})
	}
}

func TestAShortenedImportDoesNotComeBeforeALaterOne(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	_, earlier := copyInto(t, "earlier", s.File)
	must(u.Import(t.Context(), u.model, earlier))(t)
	next, later := u.publishNewHeader()
	must(u.Import(t.Context(), u.model, later))(t)
	overwrite(t, earlier)
	must(u.Prune(t.Context()))(t)
	for _, when := range []string{"at once", "after a restart"} {
		if _, err := u.Store().Read(next.Slice(next.Len()-1), nil); err != nil {
			t.Errorf("%s: %v", when, err)
		}
		u.restart()
	}
}

func TestAPullNamesAnotherVersionsFileThatItNeeds(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: chatRoom}) // With more room, the pull would copy the weights.
	_, file := copyInto(t, "downloads", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	u.publishNewHeader()
	if pulled := must(u.Pull(t.Context(), u.model, true))(t); !slices.Equal(pulled.Files, []string{file}) {
		t.Errorf("it needs the files %q", pulled.Files)
	}
}

func TestACopyTakesTheHeaderOfTheReplacedVersionThatTheFileIs(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	_, file := copyInto(t, "downloads", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	next, _ := u.publishNewHeader()
	must(u.Copy(t.Context(), u.model, file))(t)
	must(0, os.Remove(file))(t)
	u.restart()
	for _, m := range []*manifest.Manifest{s.Model, next} {
		if held := u.held(m); held != m.Len() {
			t.Errorf("%d of a version's %d slices are left", held, m.Len())
		}
	}
}

func TestACopyTakesAReplacedHeaderThatDiffersOnlyBeyondItsFirstSlice(t *testing.T) {
	t.Parallel()
	const file = "../../../models/fledgling.gguf"
	s := nodetest.Publish(t, must(filepath.Abs(file))(t), publish.Options{Name: "m", ChunkBytes: 500})
	u := newUser(t, s, node.Config{})
	_, mine := copyInto(t, "downloads", file)
	must(u.Import(t.Context(), u.model, mine))(t)

	_, changed := copyInto(t, "new", file)
	data := must(os.ReadFile(changed))(t)
	must(0, os.WriteFile(changed, bytes.Replace(data, []byte("ggml.scores"), []byte("ggml.scored"), 1), 0o600))(t)
	if next := u.publish(u.model, changed); next.Slice(0) != s.Model.Slice(0) {
		t.Fatal("the first slice has changed")
	}
	must(u.Copy(t.Context(), u.model, mine))(t)
	must(0, os.Remove(mine))(t)
	u.restart()
	if held := u.held(s.Model); held != s.Model.Len() {
		t.Errorf("%d of the replaced version's %d slices are left", held, s.Model.Len())
	}
}

func TestACopyOfNewWeightsUnderTheSameHeaderLeavesTheOldOnesInPlace(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 10})
	_, old := copyInto(t, "downloads", s.File)
	must(u.Import(t.Context(), u.model, old))(t)

	_, retrained := copyInto(t, "new", s.File)
	data := must(os.ReadFile(retrained))(t)
	data[len(data)-100] ^= 1
	must(0, os.WriteFile(retrained, data, 0o600))(t)
	u.publish(u.model, retrained)
	must(u.Copy(t.Context(), u.model, retrained))(t)
	u.wantOffline(inventory.FullName(s.Model), s.File)
}

func TestAModelThatAnExportHasFetchedAgainIsNoLongerRemoved(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	twin := u.publish("twin", s.File)
	u.pull("twin")
	must(u.Remove(t.Context(), "twin"))(t)
	u.pull(u.model)
	wantExport(t, u.Chatter, "twin", s.File)
	must(u.Remove(t.Context(), u.model))(t)
	if held := u.held(twin); held != twin.Len() {
		t.Errorf("%d of the exported model's %d slices are left", held, twin.Len())
	}
}

func TestAnExportInPartsLeavesNoOtherFileUnderItsName(t *testing.T) {
	t.Parallel()
	s := nodetest.Publish(t, split(t, nodetest.New(t).File)[0], publish.Options{ChunkBytes: 500})
	u := newUser(t, s, node.Config{})
	path := filepath.Join(t.TempDir(), "out.gguf")
	must(0, os.WriteFile(path, []byte("an earlier export"), 0o600))(t)
	if _, err := u.Export(t.Context(), u.model, path); err == nil || !strings.Contains(err.Error(), "another name") {
		t.Errorf("the export gave %v", err)
	}
}

func TestCopyingAReplacedVersionsHeaderEvictsNothingOfTheListedOne(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 10})
	_, file := copyInto(t, "downloads", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	_, published := u.publishNewHeader()
	if _, err := u.Copy(t.Context(), u.model, file); err == nil || !strings.Contains(err.Error(), "keep the file") {
		t.Errorf("the copy gave %v", err)
	}
	must(0, os.Remove(file))(t)
	u.wantOffline(u.model, published)
}

func TestAnyNumberOfOverwrittenImportsCostOnlyAFetch(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	for range 6 {
		_, file := copyInto(t, "downloads", s.File)
		must(u.Import(t.Context(), u.model, file))(t)
		overwrite(t, file)
	}
	u.restart()
	must(0, u.chat(u.model, "hello"))(t)
}

func TestAnyNumberOfRottenImportsCostOnlyAFetch(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	for range 6 {
		_, file := copyInto(t, "downloads", s.File)
		must(u.Import(t.Context(), u.model, file))(t)
		written := must(os.Stat(file))(t).ModTime()
		overwrite(t, file)
		must(0, os.Chtimes(file, time.Time{}, written))(t)
	}
	u.restart()
	must(0, u.chat(u.model, "hello"))(t)
}

func TestAFileThatIsReplacedDuringItsImportMakesNoCopyASpare(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("the test looks into /proc")
	}
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	_, file := copyInto(t, "downloads", s.File)
	_, download := copyInto(t, "later", s.File)
	overwrite(t, download)
	_, published := u.publishNewHeader()
	must(u.Show(t.Context(), u.model))(t)

	// With the file open, the import waits for the new header until the seed is back.
	s.Seed.SetPaused("not now")
	imported := make(chan error, 1)
	go func() {
		_, err := u.Import(t.Context(), u.model, file)
		imported <- err
	}()
	s.Await("the import to open the file", func() bool {
		return slices.ContainsFunc(must(filepath.Glob("/proc/self/fd/*"))(t), func(fd string) bool {
			target, _ := os.Readlink(fd)
			return target == file
		})
	})
	must(0, os.Rename(download, file))(t)
	s.Seed.SetPaused("")
	must(0, <-imported)(t)

	u.restart()
	u.SetLimits(node.Limits{DiskBytes: int64(s.Model.SliceBytes(0)) + 50})
	u.SetLimits(node.Limits{})
	u.wantOffline(u.model, published)
}

func TestCopyingThreeVersionsOfAFileFailsIfTheyDoNotFitTogether(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() * 5 / 2})
	_, file := copyInto(t, "downloads", s.File)
	for _, chunkBytes := range []int{300, 400} {
		must(u.Import(t.Context(), u.model, file))(t)
		u.awaitListing(must(s.Operator.Publish(t.Context(), s.File, publish.Options{Name: u.model, ChunkBytes: chunkBytes}))(t), true)
	}
	if _, err := u.Copy(t.Context(), u.model, file); err == nil || !strings.Contains(err.Error(), "keep the file") {
		t.Errorf("the copy gave %v", err)
	}
	must(0, os.Remove(file))(t)
	u.wantOffline(u.model, s.File)
}

func TestCopyingTakesAReplacedVersionThatWasImportedUnderAnotherHeader(t *testing.T) {
	t.Parallel()
	for _, overwritten := range []bool{false, true} {
		s := nodetest.New(t)
		u := newUser(t, s, node.Config{})
		_, file := copyInto(t, "downloads", s.File)
		data := must(os.ReadFile(file))(t)
		data[strings.Index(string(data), "general.name")+24] ^= 1
		must(0, os.WriteFile(file, data, 0o600))(t)
		must(u.Import(t.Context(), u.model, file))(t)
		if overwritten {
			// The file then has nothing of the first version, which must not fail the copy.
			_, other := u.publishOther(u.model, 1)
			must(0, os.WriteFile(file, must(os.ReadFile(other))(t), 0o600))(t)
			u.SetLimits(node.Limits{DiskBytes: s.Model.Bytes() * 3 / 2})
			must(u.Copy(t.Context(), u.model, file))(t)
			continue
		}
		u.awaitListing(must(s.Operator.Publish(t.Context(), file, publish.Options{Name: u.model, ChunkBytes: 300}))(t), true)
		must(u.Copy(t.Context(), u.model, file))(t)
		must(0, os.Remove(file))(t)
		u.wantOffline(inventory.FullName(s.Model), s.File)
	}
}

func TestCopyingNeedsNoOtherVersionThatOnlySharesTheWeights(t *testing.T) {
	t.Parallel()
	for _, hasHeader := range []bool{false, true} {
		s := nodetest.New(t)
		u := newUser(t, s, node.Config{})
		_, file := copyInto(t, "downloads", s.File)
		must(u.Import(t.Context(), u.model, file))(t)
		middle, _ := u.publishNewHeader()
		u.pull(u.model)
		for i := range middle.Len() {
			if hash := middle.Slice(i).Hash; !hasHeader && !s.Model.Contains(hash) {
				storetest.Lose(u.Store(), hash)
			}
		}
		u.publishOther(u.model, 1)
		u.SetPaused("offline")
		if m := must(u.Copy(t.Context(), u.model, file))(t); m.Name+"@"+m.Version != inventory.FullName(s.Model) {
			t.Errorf("the file was taken for the version %s", m.Version)
		}
		must(0, os.Remove(file))(t)
		u.wantOffline(inventory.FullName(s.Model), s.File)
	}
}

func TestCopyingCountsAVersionThatTheFileHasOnlyInPart(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() * 5 / 2})
	_, file := copyInto(t, "downloads", s.File)
	_, tuned := copyInto(t, "tuned", s.File)
	data := must(os.ReadFile(tuned))(t)
	data[len(data)-100] ^= 1
	must(0, os.WriteFile(tuned, data, 0o600))(t)
	for i, source := range []string{tuned, s.File} {
		must(u.Import(t.Context(), u.model, file))(t)
		u.awaitListing(must(s.Operator.Publish(t.Context(), source, publish.Options{Name: u.model, ChunkBytes: 300 + 100*i}))(t), true)
	}
	if _, err := u.Copy(t.Context(), u.model, file); err == nil || !strings.Contains(err.Error(), "keep the file") {
		t.Errorf("the copy gave %v", err)
	}
	u.wantOffline(u.model, s.File)
}
