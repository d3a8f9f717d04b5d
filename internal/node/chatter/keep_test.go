package chatter_test

// The tests in this file check that a chatter keeps what it has said that it has saved.

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/store"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// A user has one chatter, which can be restarted on the same folder.
type user struct {
	*node.Chatter
	t     *testing.T
	swarm *nodetest.Swarm
	cfg   node.Config
	// model is the name of the swarm's first model.
	model string
}

func newUser(t *testing.T, s *nodetest.Swarm, cfg node.Config) *user {
	if cfg.DataDir == "" {
		cfg.DataDir = t.TempDir()
	}
	return &user{Chatter: s.StartChatter(cfg), t: t, swarm: s, cfg: cfg, model: s.Model.Name()}
}

func (u *user) restart() {
	u.Close()
	u.Chatter = u.swarm.StartChatter(u.cfg)
}

func (u *user) pull(model string) {
	u.t.Helper()
	must(u.Pull(u.t.Context(), model, true))(u.t)
}

// wantOffline restarts the chatter without the network, and checks that it has all of a model's file.
func (u *user) wantOffline(model, file string) {
	u.t.Helper()
	u.cfg.Paused = "offline"
	u.restart()
	wantExport(u.t, u.Chatter, model, file)
}

func (u *user) sliceFiles() []store.File {
	must(0, u.Store().Sync(u.t.Context()))(u.t)
	return must(store.Survey(filepath.Join(u.cfg.DataDir, node.SlicesDir)))(u.t)
}

func (u *user) libraryFiles(pattern string) []string {
	return must(filepath.Glob(filepath.Join(u.cfg.DataDir, "swarms", "*", "library", pattern)))(u.t)
}

func (u *user) held(m *manifest.Manifest) (count int) {
	for i := range m.Len() {
		if u.Store().Has(m.Slice(i).Hash) {
			count++
		}
	}
	return count
}

func (u *user) chat(model, prompt string) error {
	request := engine.Request{Messages: []engine.Message{{Role: "user", Content: prompt}}, MaxTokens: 4}
	_, err := u.Chat(u.t.Context(), model, request, chatter.Callbacks{Piece: func(engine.Piece) error { return nil }})
	return err
}

// publishOther publishes a model of the same size as the swarm's first, but with other weights.
func (u *user) publishOther(name string, seed uint64) (m *manifest.Manifest, file string) {
	spec := synth.DefaultSpec()
	spec.Seed += seed
	spec.Layers = 4
	spec.Experts = 16
	spec.SliceBytes = 2000
	spec.DenseBytes = 4000
	file = filepath.Join(u.t.TempDir(), "other.gguf")
	must(0, synth.Generate(file, spec))(u.t)
	return u.publish(name, file), file
}

func (u *user) publish(name, file string) *manifest.Manifest {
	m := must(u.swarm.Operator.Publish(u.t.Context(), file, publish.Options{Name: name, ChunkBytes: 500}))(u.t)
	u.awaitListing(m, true)
	return m
}

func (u *user) withdraw(m *manifest.Manifest) {
	must(0, u.swarm.Operator.Withdraw(m.Name()))(u.t)
	u.awaitListing(m, false)
}

func (u *user) awaitListing(m *manifest.Manifest, want bool) {
	u.swarm.Await("the new catalogue", func() bool {
		_, listed := u.Metadata().Catalog().Model(m.ID())
		return listed == want
	})
}

// copyInto copies a file into a new folder with the given name.
func copyInto(t *testing.T, folder, file string) (dir, path string) {
	dir = filepath.Join(t.TempDir(), folder)
	path = filepath.Join(dir, "mine.gguf")
	must(0, os.Mkdir(dir, 0o700))(t)
	must(0, os.WriteFile(path, must(os.ReadFile(file))(t), 0o600))(t)
	return dir, path
}

func unplug(t *testing.T, dir string) (plugIn func()) {
	must(0, os.Rename(dir, dir+".away"))(t)
	return func() { must(0, os.Rename(dir+".away", dir))(t) }
}

func TestACacheThatIsTooSmallDeletesNothing(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.fill(u.model)
	for _, capBytes := range []int64{5000, 100} {
		u.SetLimits(node.Limits{DiskBytes: capBytes})
		if err := u.chat(u.model, "hello"); err == nil || !strings.Contains(err.Error(), "too small") {
			t.Errorf("with a cap of %d bytes a chat gave %v", capBytes, err)
		}
	}
	u.wantOffline(u.model, s.File)
}

func TestARetiredImportOutlivesAStartWithoutItsDrive(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	drive, file := copyInto(t, "drive", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	u.withdraw(s.Model)
	plugIn := unplug(t, drive)
	u.restart()
	u.publishOther("other", 1)
	plugIn()
	if err := u.chat(u.model, "hello"); err != nil {
		t.Errorf("with the drive back: %v", err)
	}
	u.wantOffline(inventory.FullName(s.Model), s.File)
}

func TestPullAndCopyMendWhatIsDamaged(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	for name, mend := range map[string]func(u *user){
		"pull": func(u *user) { u.pull(u.model) },
		"copy": func(u *user) { must(u.Copy(u.t.Context(), u.model, s.File))(u.t) },
	} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t, s, node.Config{})
			u.pull(u.model)
			files := u.sliceFiles()
			rotten := must(os.ReadFile(files[2].Path))(t)
			rotten[0] ^= 1
			must(0, os.Remove(files[0].Path))(t)
			must(0, os.Truncate(files[1].Path, 0))(t)
			must(0, os.WriteFile(files[2].Path, rotten, 0o600))(t)
			mend(u)
			u.wantOffline(u.model, s.File)
		})
	}
}

func TestPullAndImportSaveTheManifest(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	for name, get := range map[string]func(u *user){
		"pull":   func(u *user) { u.pull(u.model) },
		"import": func(u *user) { must(u.Import(u.t.Context(), u.model, s.File))(u.t) },
	} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t, s, node.Config{})
			must(u.Show(t.Context(), u.model))(t)
			for _, file := range u.libraryFiles(s.Model.Hash().String() + ".*") {
				must(0, os.RemoveAll(file))(t)
			}
			get(u)
			u.wantOffline(u.model, s.File)
		})
	}
}

func TestAnImportOutlivesEviction(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	publisher := newUser(t, s, node.Config{})
	publisher.publishOther("other", 1)
	for name, file := range map[string]string{"it was cached before": s.File, "its header was fetched": split(t, s.File)[0]} {
		t.Run(name, func(t *testing.T) {
			u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes()})
			if file == s.File {
				u.fill(u.model)
			}
			must(u.Import(t.Context(), u.model, file))(t)
			u.pull("other")
			u.wantOffline(u.model, s.File)
		})
	}
}

func TestEveryImportOfAModelIsRemembered(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	drive, onDrive := copyInto(t, "drive", s.File)
	laptop, onLaptop := copyInto(t, "laptop", s.File)
	must(u.Import(t.Context(), u.model, onDrive))(t)
	plugIn := unplug(t, drive)
	u.restart()
	must(u.Import(t.Context(), u.model, onLaptop))(t)
	plugIn()
	u.restart()

	plugIn = unplug(t, drive)
	u.wantOffline(u.model, s.File)
	plugIn()
	unplug(t, laptop)
	wantExport(t, u.Chatter, u.model, s.File)
}

func TestAnImportedPathNeedNotBeUTF8(t *testing.T) {
	t.Parallel()
	if os.Mkdir(filepath.Join(t.TempDir(), "caf\xe9"), 0o700) != nil {
		t.Skip("this file system allows only UTF-8")
	}
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	_, file := copyInto(t, "caf\xe9", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	u.wantOffline(u.model, s.File)
}

func TestARetiredModelCanBeRemovedAndImported(t *testing.T) {
	t.Parallel()
	for name, retire := range map[string]func(u *user){
		"withdrawn": func(u *user) { u.withdraw(u.swarm.Model) },
		"replaced":  func(u *user) { u.publishOther(u.model, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{})
			u.pull(u.model)
			retire(u)
			must(u.Remove(t.Context(), u.model))(t)
			if m := must(u.Import(t.Context(), u.model, s.File))(t); m.Retired != name || m.LocalSlices != m.Slices {
				t.Errorf("it imported %+v", m)
			}
			u.wantOffline(inventory.FullName(s.Model), s.File)
		})
	}
}

func TestAnExportEvictsLittleOfAnotherModel(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() * 3 / 2})
	u.pull(u.model)
	_, file := u.publishOther("other", 1)
	wantExport(t, u.Chatter, "other", file)
	u.wantOffline(u.model, s.File)
}

func TestAnExportLeavesTheHeadroomFree(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	u.SetLimits(node.Limits{HeadroomBytes: 1 << 60})
	if _, err := u.Export(t.Context(), u.model, filepath.Join(u.cfg.DataDir, "out.gguf")); err == nil {
		t.Error("the export took the headroom")
	}
}

func TestTheFilesOfAKilledExportAreDeleted(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DownBytesPerS: 1000})
	must(u.Show(t.Context(), u.model))(t)
	out := t.TempDir()
	done := make(chan error)
	go func() {
		_, err := u.Export(t.Context(), u.model, filepath.Join(out, "out.gguf"))
		done <- err
	}()
	s.Await("the export's file", func() bool { return len(must(os.ReadDir(out))(t)) > 0 })

	// The records of a running export are all that a kill leaves of it in the data folder.
	killed := t.TempDir()
	must(0, os.CopyFS(filepath.Join(killed, "running-exports"), os.DirFS(filepath.Join(u.cfg.DataDir, "running-exports"))))(t)
	newUser(t, s, node.Config{DataDir: killed})
	if left := must(os.ReadDir(out))(t); len(left) > 0 {
		t.Errorf("the next start left %v", left)
	}
	u.Close()
	<-done
}

func TestACopyThatCannotFitEvictsNothing(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	other, file := u.publishOther("other", 1)
	must(u.Import(t.Context(), "other", file))(t)
	u.SetLimits(node.Limits{DiskBytes: other.Bytes() / 2})
	must(0, u.chat(u.model, "hello"))(t)
	u.restart()
	u.SetLimits(node.Limits{DiskBytes: other.Bytes() / 2})
	before := u.held(s.Model)
	if _, err := u.Copy(t.Context(), "other", file); err == nil || u.held(s.Model) < before {
		t.Errorf("the copy gave %v, and left %d of the other model's %d slices", err, u.held(s.Model), before)
	}
	u.wantOffline("other", file)
}

func TestBackgroundPullsMustFitTogetherAndSurviveAKill(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() * 3 / 2})
	u.publishOther("other", 1)
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalWhole))(t)
	if !chatter.HasIdleGoals(u.cfg.DataDir, u.Metadata().Catalog().Root) {
		t.Error("the goal was not on the disk when the call returned")
	}
	if _, err := u.FetchWhenIdle(t.Context(), "other", inventory.GoalWhole); err == nil {
		t.Error("a second pull was accepted, although only one fits")
	}
}

func TestABackgroundPullOutlivesItsManifest(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalWhole))(t)
	u.Close()
	for _, file := range u.libraryFiles("*.manifest") {
		must(0, os.Remove(file))(t)
	}
	u.restart()
	u.ResumeIdle()
	s.Await("the whole model", func() bool { return u.held(s.Model) == s.Model.Len() })
}

func TestPruneDeletesOnlyWhatARetiredManifestNames(t *testing.T) {
	t.Parallel()
	first := nodetest.New(t)
	u := newUser(t, first, node.Config{})
	other, _ := u.publishOther("other", 1)
	u.pull("other")
	u.Close()
	for _, file := range u.libraryFiles("*") {
		must(0, os.Truncate(file, 10))(t)
	}

	second := nodetest.New(t)
	u = newUser(t, second, u.cfg)
	u.pull(u.model)
	u.withdraw(second.Model)
	must(u.Prune(t.Context()))(t)
	if u.held(other) != other.Len() || u.held(second.Model) != 0 {
		t.Errorf("it kept %d slices of the other swarm's model, and %d of the withdrawn one", u.held(other), u.held(second.Model))
	}
}

func TestARetiredModelOutlivesAnyOneDamagedFile(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"catalog.json", "*.manifest", "*.retired"} {
		t.Run(pattern, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{})
			u.pull(u.model)
			retiredWhileOff := pattern != "*.retired"
			if !retiredWhileOff {
				u.withdraw(s.Model)
			}
			u.Close()
			must(0, os.Truncate(u.libraryFiles(pattern)[0], 10))(t)
			must(0, os.Remove(u.libraryFiles("catalog.spare")[0]))(t)
			if retiredWhileOff {
				newUser(t, s, node.Config{}).withdraw(s.Model)
			}
			u.restart()
			version := must(s.Operator.Catalog())(t).Version
			s.Await("the catalogue", func() bool { return u.Metadata().Catalog().Version == version })
			u.wantOffline(inventory.FullName(s.Model), s.File)
		})
	}
}

func TestASecondUpgradeKeepsWhatTheOlderVersionGot(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	u.Close()
	library := filepath.Dir(u.libraryFiles("catalog.json")[0])
	firstUpgrade := filepath.Join(t.TempDir(), "library")
	must(0, os.Rename(library, firstUpgrade))(t)

	// The older version starts a library of its own, directly in the node's folder.
	u.restart()
	_, file := u.publishOther(u.model, 1)
	u.pull(u.model)
	u.Close()
	must(0, os.Rename(library, filepath.Join(u.cfg.DataDir, "library")))(t)
	must(0, os.Rename(firstUpgrade, library))(t)

	u.wantOffline(u.model, file)
	wantExport(t, u.Chatter, inventory.FullName(s.Model), s.File)
}

func TestAModelThatAStoppedDonorHasWorksOffline(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	// A donor's folder has the same layout as a chatter's.
	donor := newUser(t, s, node.Config{})
	donor.pull(donor.model)
	donor.Close()
	u := newUser(t, s, node.Config{SiblingDir: donor.cfg.DataDir, Paused: "offline"})
	wantExport(t, u.Chatter, u.model, s.File)
}

func TestASliceThatIsFetchedAgainInPrivateIsPrivate(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.pull(u.model)
	u.cfg.Private = true
	u.restart()
	must(u.Remove(t.Context(), u.model))(t)
	must(0, u.chat(u.model, "hello"))(t)
	u.Close()
	if !node.HoldsPrivateSlices(u.cfg.DataDir) {
		t.Error("the next start would advertise what the private chat fetched")
	}
}

func TestSharedWeightsGoWithTheLastModelThatHasThem(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.publish("twin", s.File)
	must(u.Import(t.Context(), u.model, s.File))(t)
	must(u.Copy(t.Context(), "twin", s.File))(t)
	must(u.Remove(t.Context(), u.model))(t)
	if u.held(s.Model) != s.Model.Len() {
		t.Errorf("removing one name left the other only %d slices", u.held(s.Model))
	}
	must(u.Remove(t.Context(), "twin"))(t)
	u.restart()
	if u.held(s.Model) > 0 {
		t.Errorf("removing both names left %d slices", u.held(s.Model))
	}
}

func TestAModelIsNotRemovedUnderItsPull(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	must(u.Pull(t.Context(), u.model, false))(t)
	u.SetLimits(node.Limits{DownBytesPerS: 1000})
	done := make(chan error)
	go func() {
		_, err := u.Pull(t.Context(), u.model, true)
		done <- err
	}()
	s.Await("the pull", func() bool { return must(u.Progress(t.Context()))(t).Slices > 0 })
	if _, err := u.Remove(t.Context(), u.model); err == nil {
		t.Error("the slices of a running pull were deleted")
	}
	u.Close()
	<-done
}

func TestAnImportedModelNeedsNoCache(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: 1000})
	must(u.Import(t.Context(), u.model, s.File))(t)
	must(0, u.chat(u.model, "hello"))(t)
}

func TestImportNoticesAHeaderThatDiffersAfterItsFirstSlice(t *testing.T) {
	t.Parallel()
	const published = "../../../models/fledgling.gguf"
	s := nodetest.Publish(t, published, publish.Options{})
	from := must(gguf.Open(published))(t)
	defer from.Close()
	tensors := slices.Clone(from.Tensors)
	slices.Reverse(tensors)
	var reordered bytes.Buffer
	must(0, gguf.Write(&reordered, must(gguf.NewHeader(from.Metadata, tensors))(t), func(tensor gguf.Tensor, w io.Writer) error {
		old, _ := from.Tensor(tensor.Name)
		_, err := io.Copy(w, io.NewSectionReader(from, old.Offset, old.Bytes()))
		return err
	}))(t)
	mine := filepath.Join(t.TempDir(), "mine.gguf")
	must(0, os.WriteFile(mine, reordered.Bytes(), 0o600))(t)

	u := newUser(t, s, node.Config{})
	if m := must(u.Import(t.Context(), u.model, mine))(t); m.LocalSlices != m.Slices {
		t.Errorf("it has %d of %d slices", m.LocalSlices, m.Slices)
	}
}

func TestAnExportOverAnImportedFileLosesNothing(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.publishOther("other", 1)
	mine := split(t, s.File)[0]
	must(u.Import(t.Context(), u.model, mine))(t)
	if _, err := u.Export(t.Context(), "other", mine); err == nil {
		t.Error("another model was written over the only copy")
	}
	must(u.Export(t.Context(), u.model, mine))(t)
	u.wantOffline(u.model, s.File)
}

func TestAnExportDoesNotCountOnASecondImportThatMayHaveRotted(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.publishOther("other", 1)
	_, sound := copyInto(t, "sound", s.File)
	_, rotten := copyInto(t, "rotten", s.File)
	must(u.Import(t.Context(), u.model, sound))(t)
	must(u.Import(t.Context(), u.model, rotten))(t)
	info := must(os.Stat(rotten))(t)
	must(0, os.WriteFile(rotten, make([]byte, info.Size()), 0o600))(t)
	must(0, os.Chtimes(rotten, info.ModTime(), info.ModTime()))(t)
	if _, err := u.Export(t.Context(), "other", sound); err == nil {
		t.Error("another model was written over the only sound copy")
	}
}

func TestAnExportThatFailsAtALaterPartKeepsTheFirst(t *testing.T) {
	t.Parallel()
	s := nodetest.Publish(t, split(t, nodetest.New(t).File)[0], publish.Options{ChunkBytes: 500})
	u := newUser(t, s, node.Config{})
	prefix := filepath.Join(t.TempDir(), "out")
	must(0, os.WriteFile(gguf.PartName(prefix, 0, 2), []byte("old"), 0o600))(t)
	must(0, os.Mkdir(gguf.PartName(prefix, 1, 2), 0o700))(t)
	_, err := u.Export(t.Context(), u.model, prefix+".gguf")
	if first := must(os.ReadFile(gguf.PartName(prefix, 0, 2)))(t); err == nil || string(first) != "old" {
		t.Errorf("the export gave %v, and left a first part of %d bytes", err, len(first))
	}
}

func TestTheOtherPartsOfAnImportOutliveOne(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	parts := split(t, s.File)
	must(u.Import(t.Context(), u.model, parts[0]))(t)
	must(0, os.Remove(parts[1]))(t)
	u.restart()
	if held := u.held(s.Model); held < s.Model.Len()/4 || held == s.Model.Len() {
		t.Errorf("with one of two parts it has %d of %d slices", held, s.Model.Len())
	}
	wantExport(t, u.Chatter, u.model, s.File)
}

func TestABackgroundPullFollowsOnlyTheSameWeights(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalWhole))(t)
	u.publishOther(u.model, 1)
	u.ResumeIdle()
	if goal, halted := u.IdleGoal(s.Model); goal != inventory.GoalWhole || !strings.Contains(halted, "replaced") {
		t.Errorf("with other weights published, the goal is %q, and is halted by %q", goal, halted)
	}
	_, file := copyInto(t, "corrected", s.File)
	data := must(os.ReadFile(file))(t)
	data[len(data)-1] ^= 1
	must(0, os.WriteFile(file, data, 0o600))(t)
	corrected := u.publish(u.model, file)
	s.Await("the version with the same weights", func() bool { return u.held(corrected) == corrected.Len() })
}

func TestAPullFetchesAgainWhatVanishesMeanwhile(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	must(u.Pull(t.Context(), u.model, false))(t)
	early := u.sliceFiles()[0]
	u.SetLimits(node.Limits{DownBytesPerS: 4000})
	received := u.Stats().ReceivedBytes
	done := make(chan error)
	go func() {
		_, err := u.Pull(t.Context(), u.model, true)
		done <- err
	}()
	s.Await("the pull", func() bool { return u.Stats().ReceivedBytes > received+2000 })
	storetest.Lose(u.Store(), early.Slice.Hash)
	u.SetLimits(node.Limits{})
	must(0, <-done)(t)
	u.wantOffline(u.model, s.File)
}

func TestAReplacedVersionIsFetchedFromItsDonorsButAWithdrawnOneIsNot(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	donorDir := t.TempDir()
	// Only a chatter can pull, and its folder has the same layout as a donor's.
	puller := newUser(t, s, node.Config{DataDir: donorDir})
	puller.pull(puller.model)
	puller.Close()
	donor := s.StartDonor(node.Config{DataDir: donorDir, DiskBytes: 10 * s.Model.Bytes()})
	u := newUser(t, s, node.Config{})
	late := newUser(t, s, node.Config{})
	must(u.Show(t.Context(), u.model))(t)
	must(late.Show(t.Context(), u.model))(t)
	s.Await("the donor's copies", func() bool {
		lists, _ := u.TrackerClient().Holders(t.Context(), s.Model.RefsOf([]int{0, s.Model.Len() - 1}))
		isDonor := func(source wire.Source) bool { return source.ID == donor.Self().ID }
		return len(lists) == 2 && slices.ContainsFunc(lists[0], isDonor) && slices.ContainsFunc(lists[1], isDonor)
	})

	next, _ := u.publishOther(u.model, 1)
	must(0, u.chat(inventory.FullName(s.Model), "hello"))(t)
	// An engine fetches a slice again if its file is lost before the turn ends.
	storetest.Lose(u.Store(), s.Model.Slice(0).Hash)
	must(0, must(u.Pager(t.Context(), inventory.FullName(s.Model)))(t).Refetch(t.Context(), []int{0}))(t)

	late.awaitListing(next, true)
	late.withdraw(next)
	if err := late.chat(inventory.FullName(s.Model), "hello"); err == nil {
		t.Error("a withdrawn model was fetched")
	}
}

func TestAReplacedVersionIsFoundAfterTheTrackerHasRestarted(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	donor := s.StartDonor(node.Config{DiskBytes: 10 * s.Model.Bytes()})
	u := newUser(t, s, node.Config{})
	must(u.Show(t.Context(), u.model))(t)
	s.Await("the donor's copies", func() bool { return len(donor.Store().List()) == s.Model.Len() })
	next, _ := u.publishOther(u.model, 1)

	s.RestartTracker()
	// Another user asks, since u would remember the donor.
	other := newUser(t, s, node.Config{})
	s.Await("the new tracker to know the donor", func() bool {
		neighbours, _ := other.TrackerClient().Neighbours(t.Context(), next.ID(), 8)
		return slices.ContainsFunc(neighbours, func(p wire.Source) bool { return p.ID == donor.Self().ID })
	})
	u.restart()
	must(0, u.chat(inventory.FullName(s.Model), "hello"))(t)
}

func TestASmallerModelDoesNotEvictDownToARefusedCap(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	spec := synth.DefaultSpec()
	spec.Layers = 1
	spec.Experts = 16
	spec.SliceBytes = 500
	spec.DenseBytes = 1000
	file := filepath.Join(t.TempDir(), "small.gguf")
	must(0, synth.Generate(file, spec))(t)
	u.publish("small", file)
	u.pull(u.model)
	u.SetLimits(node.Limits{DiskBytes: 3000})
	if err := u.chat("small", "hello"); err == nil || !strings.Contains(err.Error(), "too small") || u.held(s.Model) < s.Model.Len() {
		t.Errorf("the chat gave %v, and left %d of the larger model's %d slices", err, u.held(s.Model), s.Model.Len())
	}
	must(u.Remove(t.Context(), u.model))(t)
	must(0, u.chat("small", "hello"))(t)
}

func TestAStartLeavesAnExportInTheDataFolderAlone(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	path := filepath.Join(u.cfg.DataDir, "export-m.gguf")
	must(u.Export(t.Context(), u.model, path))(t)
	u.restart()
	must(os.Stat(path))(t)
}

func TestPruneKeepsAVersionThatIsListedAgain(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	_, file := copyInto(t, "corrected", s.File)
	data := must(os.ReadFile(file))(t)
	data[len(data)-1] ^= 1
	must(0, os.WriteFile(file, data, 0o600))(t)
	u.publish(u.model, file)
	u.pull(u.model)
	must(u.Prune(t.Context()))(t)
	u.publish(u.model, s.File)
	for range 2 {
		must(u.Prune(t.Context()))(t)
	}
	if held := u.held(s.Model); held != s.Model.Len()-1 {
		t.Errorf("%d of the listed version's %d slices are left", held, s.Model.Len())
	}
}

func TestCachedCopiesOfAnImportDoNotCountAgainstTheCap(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.fill(u.model)
	must(u.Import(t.Context(), u.model, s.File))(t)
	u.SetLimits(node.Limits{DiskBytes: 1000})
	must(0, u.chat(u.model, "hello"))(t)
	if usedBytes, _ := u.Store().Room.Usage(); usedBytes > 1000 {
		t.Errorf("the cache still has %d bytes", usedBytes)
	}
	u.wantOffline(u.model, s.File)
}

func TestACopyOfTheListedVersionThatFailsDoesNotPassForAnOlderOne(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	_, file := copyInto(t, "tuned", s.File)
	data := must(os.ReadFile(file))(t)
	data[len(data)-1] ^= 1
	must(0, os.WriteFile(file, data, 0o600))(t)
	u.publish(u.model, file)
	u.SetPaused("paused")
	if m, err := u.Copy(t.Context(), u.model, file); err == nil && m.Retired != "" {
		t.Errorf("the copy succeeded as %s", m.Ref())
	}
}

func TestPruneFreesWhatTwoSwarmsHaveWithdrawn(t *testing.T) {
	t.Parallel()
	cfg := node.Config{DataDir: t.TempDir()}
	swarms := []*nodetest.Swarm{nodetest.New(t), nodetest.New(t)}
	for _, s := range swarms {
		u := newUser(t, s, cfg)
		u.pull(u.model)
		u.withdraw(s.Model)
		u.Close()
	}
	for i, want := range []int{swarms[0].Model.Len(), 0} {
		u := newUser(t, swarms[i], cfg)
		must(u.Prune(t.Context()))(t)
		if held := u.held(swarms[i].Model); held != want {
			t.Errorf("after pruning %d of two swarms, %d slices are left, want %d", i+1, held, want)
		}
		u.Close()
	}
}

func TestAnExportFollowsALinkedFolderAsTheSystemDoes(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	drive := t.TempDir()
	link := filepath.Join(t.TempDir(), "models")
	must(0, os.Mkdir(filepath.Join(drive, "models"), 0o700))(t)
	if runtime.GOOS == "windows" || os.Symlink(filepath.Join(drive, "models"), link) != nil {
		t.Skip("this system does not follow symbolic links in that way")
	}
	must(u.Export(t.Context(), u.model, link+"/../out.gguf"))(t)
	must(os.Stat(filepath.Join(drive, "out.gguf")))(t)
}

func TestShowFindsARetiredImportWhoseDriveIsBack(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	drive, file := copyInto(t, "drive", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	u.withdraw(s.Model)
	plugIn := unplug(t, drive)
	u.restart()
	plugIn()
	must(u.Show(t.Context(), u.model))(t)
}

func TestAStartGivesAnOlderFolderItsSpareFiles(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.pull(u.model)
	u.Close()
	for _, file := range u.libraryFiles("*.spare") {
		must(0, os.Remove(file))(t)
	}
	u.cfg.Paused = "offline"
	u.restart()
	u.Close()
	if spares := u.libraryFiles("*.spare"); len(spares) != 2 {
		t.Errorf("the library has the spare files %v", spares)
	}
}

func TestAWithdrawnVersionStaysWithdrawnWhenItsNameIsUsedAgain(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	donor := s.StartDonor(node.Config{DiskBytes: 10 * s.Model.Bytes()})
	u := newUser(t, s, node.Config{})
	dir := t.TempDir()
	away := newUser(t, s, node.Config{DataDir: dir})
	must(u.Show(t.Context(), u.model))(t)
	must(away.Show(t.Context(), u.model))(t)
	s.Await("the donor's copies", func() bool { return len(donor.Store().List()) == s.Model.Len() })
	away.Close()

	u.withdraw(s.Model)
	second, file := u.publishOther(u.model, 1)
	must(u.Show(t.Context(), u.model))(t)
	// A withdrawal that is taken back changes nothing.
	u.withdraw(second)
	u.publish(u.model, file)
	third, _ := u.publishOther(u.model, 2)
	away = newUser(t, s, node.Config{DataDir: dir})
	away.awaitListing(third, true)
	for _, each := range []*user{u, away} {
		fate := must(each.Show(t.Context(), inventory.FullName(s.Model)))(t).Retired
		if err := each.chat(inventory.FullName(s.Model), "hello"); err == nil || fate != inventory.Withdrawn {
			t.Errorf("the withdrawn version is called %s, and a chat with it gave %v", fate, err)
		}
	}
	if fate := must(u.Show(t.Context(), inventory.FullName(second)))(t).Retired; fate != inventory.Replaced {
		t.Errorf("the version that was replaced is called %s", fate)
	}
}

func TestAWithdrawalDoesNotBringBackAReplacedVersion(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	next, _ := u.publishOther(u.model, 1)
	// Of the new version, this machine gets only what every chat needs.
	must(must(u.Pager(t.Context(), u.model))(t).Acquire(t.Context(), next.DenseSlices()))(t)()
	u.withdraw(next)
	old := inventory.FullName(s.Model)
	if err := u.chat(u.model, "hello"); err == nil || !strings.Contains(err.Error(), old) {
		t.Errorf("a new conversation gave %v, and should have been told of %s", err, old)
	}
	must(0, u.chat(old, "hello"))(t)
	// With no tracker in reach, the replaced version is the last resort.
	u.SetPaused("paused")
	must(0, u.chat(u.model, "hello"))(t)
}

func TestAWithdrawnVersionThatCannotStartDoesNotHoldTheName(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.pull(u.model)
	next, _ := u.publishOther(u.model, 1)
	must(0, u.chat(u.model, "hello"))(t)
	must(u.Remove(t.Context(), inventory.FullName(next)))(t)
	u.withdraw(next)
	must(0, u.chat(u.model, "another question"))(t)
}
