package chatter_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

// chatRoom holds the dense weights and three experts of the tests' models.
const chatRoom = 4000 + 3*2000

// fill gets all of a model into the cache without keeping it, as the owner's chats would in time.
func (u *user) fill(model string) {
	u.t.Helper()
	u.pull(model)
	m, _ := u.Metadata().Named(model)
	u.stopKeeping(m)
}

func (u *user) stopKeeping(m *manifest.Manifest) {
	must(0, os.Remove(u.path("kept", m.Hash().String())))(u.t)
	must(0, os.Remove(u.path(node.SlicesDir, m.Hash().String()+".kept")))(u.t)
	u.Store().Cache.StopKeeping(m)
}

func (u *user) path(names ...string) string {
	return filepath.Join(u.cfg.DataDir, filepath.Join(names...))
}

// downgrade stops the chatter, and leaves its folder as a Kestrel that recorded no kept versions would have.
func (u *user) downgrade() {
	u.Close()
	must(0, os.RemoveAll(u.path("kept")))(u.t)
	for _, record := range must(filepath.Glob(u.path(node.SlicesDir, "*kept*")))(u.t) {
		must(0, os.Remove(record))(u.t)
	}
}

func (u *user) wantKept(m *manifest.Manifest, want bool) {
	u.t.Helper()
	if got := must(u.Show(u.t.Context(), inventory.FullName(m)))(u.t).Kept; got != want {
		u.t.Errorf("%s is shown as kept: %v", inventory.FullName(m), got)
	}
}

func wantRmAdvice(t *testing.T, what string, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "only `kestrel rm` deletes") {
		t.Errorf("%s gave %v", what, err)
	}
}

// publishSharing publishes a model that has all of the first one's weights but the last few.
func (u *user) publishSharing(name string) (m *manifest.Manifest, file string) {
	_, file = copyInto(u.t, "operator", u.swarm.File)
	data := must(os.ReadFile(file))(u.t)
	for i := len(data) - 5000; i < len(data); i++ {
		data[i] ^= 1
	}
	must(0, os.WriteFile(file, data, 0o600))(u.t)
	m = must(u.swarm.Operator.Publish(u.t.Context(), file, publish.Options{Name: name, ChunkBytes: u.swarm.Model.ChunkBytes()}))(u.t)
	u.awaitListing(m, true)
	return m, file
}

func TestAChatEvictsNothingThatTheOwnerHasSaved(t *testing.T) {
	t.Parallel()
	for name, save := range map[string]func(u *user){
		"a pull": func(u *user) { u.pull(u.model) },
		"a copy": func(u *user) { must(u.Copy(u.t.Context(), u.model, u.swarm.File))(u.t) },
		"a pull in the background": func(u *user) {
			u.ResumeIdle()
			must(u.FetchWhenIdle(u.t.Context(), u.model, inventory.GoalWhole))(u.t)
			u.swarm.Await("the whole model", func() bool { return u.held(u.swarm.Model) == u.swarm.Model.Len() })
		},
		"a pull and a restart": func(u *user) {
			u.pull(u.model)
			u.restart()
		},
		"a record that is damaged": func(u *user) {
			u.pull(u.model)
			must(0, os.Truncate(u.path("kept", u.swarm.Model.Hash().String()), 0))(u.t)
			u.restart()
		},
		"a manifest that is lost for one start": func(u *user) {
			u.pull(u.model)
			u.Close()
			for _, file := range u.libraryFiles(u.swarm.Model.Hash().String() + ".*") {
				must(0, os.Remove(file))(u.t)
			}
			u.restart()
			must(u.Show(u.t.Context(), u.model))(u.t)
		},
		"an import whose file then goes": func(u *user) {
			u.pull(u.model)
			_, file := copyInto(u.t, "downloads", u.swarm.File)
			must(u.Import(u.t.Context(), u.model, file))(u.t)
			must(0, u.chat("other", longPrompt()))(u.t)
			must(0, os.Remove(file))(u.t)
		},
		"an earlier version's folder": func(u *user) {
			u.fill(u.model)
			u.downgrade()
			u.restart()
			u.restart()
		},
		"an earlier version's folder, and an import whose file then goes": func(u *user) {
			u.fill(u.model)
			_, file := copyInto(u.t, "downloads", u.swarm.File)
			must(u.Import(u.t.Context(), u.model, file))(u.t)
			u.downgrade()
			u.restart()
			must(0, os.Remove(file))(u.t)
		},
		"a migration that was killed": func(u *user) {
			u.fill(u.model)
			u.downgrade()
			must(0, os.Mkdir(u.path("kept"), 0o700))(u.t)
			u.restart()
		},
		"a library that could not be read at the upgrade": func(u *user) {
			u.fill(u.model)
			u.downgrade()
			unreadable := u.path("swarms", strings.Repeat("0", 64), "library", manifest.Sum(nil).String()+".manifest")
			must(0, os.MkdirAll(unreadable, 0o700))(u.t)
			u.restart()
			must(0, os.Remove(unreadable))(u.t)
			u.restart()
		},
		"a drive that was away at the upgrade": func(u *user) {
			u.fill(u.model)
			u.downgrade()
			plugIn := unplug(u.t, u.path(node.SlicesDir))
			u.restart()
			must(0, os.RemoveAll(u.path(node.SlicesDir)))(u.t)
			plugIn()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + chatRoom})
			u.publishOther("other", 1)
			save(u)
			u.withdraw(s.Model)
			must(0, u.chat("other", longPrompt()))(t)
			u.wantKept(s.Model, true)
			u.wantOffline(u.model, s.File)
		})
	}
}

func TestWhatLacksRoomBesideAKeptModelFailsUntilThatIsRemoved(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes()})
	other, file := u.publishOther("other", 1)
	u.pull(u.model)
	wantRmAdvice(t, "a chat", u.chat("other", "hello"))
	wantRmAdvice(t, "a guest's chat", u.guestChat("other"))
	_, err := u.Pull(t.Context(), "other", true)
	wantRmAdvice(t, "a pull", err)
	_, err = u.Copy(t.Context(), "other", file)
	wantRmAdvice(t, "a copy", err)
	_, err = u.Export(t.Context(), "other", filepath.Join(t.TempDir(), "other.gguf"))
	wantRmAdvice(t, "an export", err)
	u.wantKept(other, false)

	// The kept model itself needs no more room, even to replace a slice.
	must(0, os.Remove(u.sliceFiles()[0].Path))(t)
	u.pull(u.model)
	must(0, u.chat(u.model, longPrompt()))(t)

	must(u.Remove(t.Context(), u.model))(t)
	u.restart()
	u.wantKept(s.Model, false)
	must(0, u.chat("other", "hello"))(t)
}

func TestAFullDiskEvictsNothingThatIsKept(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	other, file := u.publishOther("other", 1)
	u.pull(u.model)
	u.SetLimits(node.Limits{HeadroomBytes: 1 << 60})
	data := make([]byte, other.SliceBytes(1))
	f := must(os.Open(file))(t)
	defer f.Close()
	must(0, manifest.ReadExtents([]*os.File{f}, other.Extents(1), 0, data))(t)
	wantRmAdvice(t, "storing a slice", u.Store().Add(other.Slice(1), data))
	must(0, u.chat(u.model, longPrompt()))(t)
}

func TestACapBelowWhatIsKeptIsRefusedAndDeletesNothing(t *testing.T) {
	t.Parallel()
	for name, lower := range map[string]func(u *user, capBytes int64) error{
		"while it runs": func(u *user, capBytes int64) error {
			u.SetLimits(node.Limits{DiskBytes: capBytes})
			return u.chat(u.model, "hello")
		},
		"at a start": func(u *user, capBytes int64) error {
			u.cfg.DiskBytes = capBytes
			u.restart()
			return u.chat(u.model, "hello")
		},
		"in an earlier version's folder": func(u *user, capBytes int64) error {
			u.downgrade()
			defer func() { must(0, node.TrimCache(u.cfg.DataDir, u.t.TempDir(), capBytes))(u.t) }()
			return chatter.CheckCache(u.cfg.DataDir, u.path(node.SlicesDir), capBytes, func(manifest.Hash) bool { return false })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{})
			u.pull(u.model)
			wantRmAdvice(t, "the cap", lower(u, s.Model.Bytes()-1))
			u.wantOffline(u.model, s.File)
		})
	}
}

func TestAnInterruptedPullKeepsWhatItHasAndNoMoreRoom(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes()})
	u.publishOther("other", 1)
	must(u.Pull(t.Context(), u.model, false))(t)
	must(0, u.Exchange().Fetch(t.Context(), wire.ClassDemand, s.Model.RefsOf([]int{7, 8, 9})...))(t)
	u.SetPaused("offline")
	if _, err := u.Pull(t.Context(), u.model, true); err == nil {
		t.Fatal("a pull worked offline")
	}
	held := u.held(s.Model)
	usedBytes, _ := u.Store().Room.Usage()
	u.cfg.DiskBytes = usedBytes + chatRoom
	u.restart()
	must(0, u.chat("other", longPrompt()))(t)
	if left := u.held(s.Model); left < held {
		t.Errorf("%d of %d slices are left", left, held)
	}
}

func TestOnlyAskingForAWholeModelKeepsIt(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	_, otherFile := u.publishOther("other", 1)
	must(u.Pull(t.Context(), u.model, false))(t)
	if _, err := u.Copy(t.Context(), u.model, otherFile); err == nil {
		t.Error("another model's file was copied")
	}
	wantExport(t, u.Chatter, u.model, s.File)
	u.restart()
	if held := u.held(s.Model); held < s.Model.Len() {
		t.Fatalf("the export left only %d slices", held)
	}
	u.wantKept(s.Model, false)
}

func TestAnUpgradeDoesNotKeepAModelThatWasOnlyImported(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: chatRoom})
	must(0, u.chat(u.model, "hello"))(t)
	_, file := copyInto(t, "downloads", s.File)
	must(u.Import(t.Context(), u.model, file))(t)
	u.downgrade()
	u.restart()
	u.wantKept(s.Model, false)
	must(0, os.Remove(file))(t)
	must(0, u.chat(u.model, longPrompt()))(t)
}

func TestTwoPullsThatJustFitRunTogether(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	other, _ := u.publishOther("other", 1)
	u.SetLimits(node.Limits{DiskBytes: s.Model.Bytes() + other.Bytes()})
	done := make(chan error, 1)
	go func() {
		_, err := u.Pull(context.WithoutCancel(t.Context()), "other", true)
		done <- err
	}()
	s.Await("the first pull", func() bool { return u.held(other) > 0 })
	u.pull(u.model)
	must(0, <-done)(t)
}

func TestWeightsThatAKeptModelSharesStayWhenTheOtherGoes(t *testing.T) {
	t.Parallel()
	for name, giveUp := range map[string]func(u *user){
		"removed": func(u *user) { must(u.Remove(u.t.Context(), "tuned"))(u.t) },
		"moved": func(u *user) {
			moved := filepath.Join(u.t.TempDir(), "tuned.gguf")
			must(u.Move(u.t.Context(), "tuned", moved))(u.t)
			must(0, os.Remove(moved))(u.t)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := nodetest.New(t)
			u := newUser(t, s, node.Config{})
			tuned, _ := u.publishSharing("tuned")
			u.pull(u.model)
			u.pull("tuned")
			giveUp(u)
			u.wantKept(tuned, false)
			u.wantOffline(u.model, s.File)
		})
	}
}

func TestTheHeirOfARemovedVersionIsKeptInItsPlace(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	u.pull(u.model)
	next, _ := u.publishSharing(u.model)
	u.wantKept(next, false)
	u.wantKept(s.Model, true)
	must(u.Prune(t.Context()))(t)
	u.wantKept(next, true)
	u.wantKept(s.Model, false)
}
