package chatter_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

// loseAllButSlices stops the chatter, and deletes what a data folder from before the pull would lack.
func (u *user) loseAllButSlices() {
	u.Close()
	must(0, os.RemoveAll(u.path("swarms")))(u.t)
	must(0, os.RemoveAll(u.path("kept")))(u.t)
	must(0, os.Mkdir(u.path("kept"), 0o700))(u.t)
}

// stage has the operator stage a file, and waits until the chatter has heard of that.
func (u *user) stage(name, file string) *manifest.Manifest {
	m := must(u.swarm.Operator.Publish(u.t.Context(), file, publish.Options{Name: name, ChunkBytes: 500, Staged: true}))(u.t)
	u.awaitListing(m, true)
	return m
}

func TestAKeptModelOutlivesTheLossOfOtherFiles(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(u *user, hash string){
		"all but the slices' drive": func(u *user, _ string) { u.loseAllButSlices() },
		"the library":               func(u *user, _ string) { must(0, os.RemoveAll(u.path("swarms")))(u.t) },
		"each record in turn": func(u *user, hash string) {
			must(0, os.Remove(u.path(node.SlicesDir, hash+".kept")))(u.t)
			u.restart()
			u.loseAllButSlices()
		},
		"all but the slices' drive, after an upgrade from format 2": func(u *user, hash string) {
			must(0, os.Remove(u.path(node.SlicesDir, hash+".kept")))(u.t)
			must(0, os.Rename(u.path(node.SlicesDir, "kept.recorded"), u.path(node.SlicesDir, "kept.migrated")))(u.t)
			must(0, os.WriteFile(u.path("kept", hash), u.swarm.Model.Raw(), 0o600))(u.t)
			u.restart()
			u.loseAllButSlices()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + chatRoom})
			u.publishOther("other", 1)
			u.pull(u.model)
			u.withdraw(s.Model)
			u.Close()
			lose(u, s.Model.Hash().String())
			u.restart()
			must(0, u.chat("other", longPrompt()))(t)
			u.wantKept(s.Model, true)
			u.wantOffline(u.model, s.File)
			if freed := must(u.Remove(t.Context(), u.model))(t); freed < s.Model.Bytes() {
				t.Errorf("its removal freed %d bytes", freed)
			}
		})
	}
}

func TestAKeptModelRunsOfflineWithNothingButItsDrive(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.pull(u.model)
	u.loseAllButSlices()
	u.wantOffline(u.model, u.swarm.File)
	if freed := must(u.Prune(t.Context()))(t); freed > 0 {
		t.Errorf("%d bytes of a listed model were taken for a withdrawn one's", freed)
	}
}

func TestARecordBringsBackNoModelThatWasNeverReleased(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	staged := u.stage("soon", u.swarm.File)
	u.pull("soon")
	u.loseAllButSlices()
	u.cfg.Paused = "offline"
	u.restart()
	if err := u.chat(inventory.FullName(staged), "hello"); err == nil {
		t.Error("a staged model has answered")
	}
}

func TestAnotherSwarmsKeptModelIsRemovedAsTheErrorSays(t *testing.T) {
	t.Parallel()
	for _, losesFolder := range []bool{false, true} {
		first := nodetest.New(t)
		u := newUser(t, first, node.Config{DiskBytes: first.Model.Bytes()})
		_, otherFile := u.publishOther("other", 1)
		u.pull(u.model)
		u.Close()
		if losesFolder {
			must(0, os.RemoveAll(u.path("swarms")))(t)
		}
		// The second swarm gives the same name to other weights.
		u = newUser(t, nodetest.Publish(t, otherFile, publish.Options{Name: u.model, ChunkBytes: 500}), u.cfg)
		err := u.chat(u.model, "hello")
		wantRmAdvice(t, "a chat", err)
		advised := regexp.MustCompile("`kestrel rm ([^`]+)`").FindStringSubmatch(err.Error())
		if advised == nil {
			t.Fatalf("the error gives no command: %v", err)
		}
		must(u.Remove(t.Context(), advised[1]))(t)
		u.restart()
		must(0, u.chat(u.model, "hello"))(t)
		if left := u.held(first.Model); left > 0 {
			t.Errorf("%d of the removed model's slices are left", left)
		}
	}
}

func TestAPullCopiesWhatIsOnlyImported(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(u *user){
		"at once": func(u *user) { u.pull(u.model) },
		"in the background": func(u *user) {
			if m := must(u.FetchWhenIdle(u.t.Context(), u.model, inventory.GoalWhole))(u.t); m.Kept || m.IdleGoal != inventory.GoalWhole {
				u.t.Errorf("before the copy, the model is kept: %v, and has the goal %q", m.Kept, m.IdleGoal)
			}
			u.ResumeIdle()
			u.swarm.Await("the copy", func() bool {
				return len(u.sliceFiles()) >= u.swarm.Model.Len() && u.held(u.swarm.Model) == u.swarm.Model.Len()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{})
			_, file := copyInto(t, "downloads", s.File)
			must(u.Import(t.Context(), u.model, file))(t)
			save(u)
			u.wantKept(s.Model, true)
			must(0, os.Remove(file))(t)
			u.wantOffline(u.model, s.File)
		})
	}
}

func TestAnImportedModelWithNoRoomForACopyIsNotKept(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: chatRoom})
	_, file := copyInto(t, "downloads", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	u.pull(u.model)
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalWhole))(t)
	u.wantKept(s.Model, false)
	must(0, os.Remove(file))(t)
	must(0, u.chat(u.model, longPrompt()))(t)
}

// flipSlices inverts one bit in each slice's file that is still there.
func (u *user) flipSlices() {
	for _, f := range u.sliceFiles() {
		data := must(os.ReadFile(f.Path))(u.t)
		data[0] ^= 1
		must(0, os.WriteFile(f.Path, data, 0o600))(u.t)
	}
}

func TestAKeptModelOutlivesAPassingMisread(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.pull(u.model)
	u.SetPaused("offline")
	u.flipSlices()
	if _, err := u.Pull(t.Context(), u.model, true); err == nil {
		t.Fatal("the damage was not noticed")
	}
	u.flipSlices()
	u.wantOffline(u.model, u.swarm.File)
}

func TestADamagedKeptFileIsReplacedWithNoRoomToSpareOrElseRemoved(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	u.SetLimits(node.Limits{DiskBytes: s.Model.Bytes(), HeadroomBytes: 1 << 60})
	u.flipSlices()
	u.pull(u.model)
	u.wantOffline(u.model, s.File)

	u.flipSlices()
	_, _ = u.Export(t.Context(), u.model, filepath.Join(t.TempDir(), "out.gguf")) // It fails, and sets files aside.
	must(u.Remove(t.Context(), u.model))(t)
	if left := u.sliceFiles(); len(left) > 0 {
		t.Errorf("%d files are left", len(left))
	}
}

func TestACapMustHoldTheRestOfAnUnfinishedPull(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalWhole))(t)
	must(u.FetchWhenIdle(t.Context(), u.model, inventory.GoalNone))(t)
	check := func(capBytes int64) error {
		return chatter.CheckCache(u.cfg.DataDir, u.path(node.SlicesDir), capBytes, func(manifest.Hash) bool { return false })
	}
	wantRmAdvice(t, "a small cap", check(chatRoom))
	must(0, check(u.swarm.Model.Bytes()))(t)
}

func TestAVersionThatIsStagedAgainCanBeRemoved(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{"", "@staged"} {
		s := nodetest.New(t)
		u := newUser(t, s, node.Config{})
		u.pull(u.model)
		u.publishOther(u.model, 1)
		u.stage(u.model, s.File)
		u.pull(u.model + "@staged")
		must(u.Remove(t.Context(), u.model+suffix))(t)
		if left := u.held(s.Model); left > 0 || u.Store().Cache.Kept().Has(s.Model) {
			t.Errorf("after the removal of %q it is still kept, or has %d slices", u.model+suffix, left)
		}
	}
}
