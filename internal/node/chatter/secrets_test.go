package chatter_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
)

func TestWhatAnOfflineChatTakesFromTheDonorIsPrivate(t *testing.T) {
	t.Parallel()
	donor := newUser(t, nodetest.New(t), node.Config{})
	donor.pull(donor.model)
	for _, pulls := range []bool{false, true} {
		u := newUser(t, donor.swarm, node.Config{SiblingDir: donor.cfg.DataDir, Offline: true, Paused: "offline"})
		if pulls {
			u.pull(u.model)
		}
		must(0, u.chat(u.model, "a secret"))(t)
		u.Close()
		if private := node.HoldsPrivateSlices(u.cfg.DataDir); private == pulls {
			t.Errorf("when pulls is %v, private is %v", pulls, private)
		}
	}
}

func TestPrivateSlicesStayPrivateInAnUnfinishedMove(t *testing.T) {
	t.Parallel()
	u, m := withAllButOne(t)
	u.cfg.Private = true
	u.restart()
	u.pull(u.model)
	storetest.Lose(u.Store(), m.Slice(m.Len()-2).Hash)
	u.cfg.Private = false
	u.cfg.Paused = "offline"
	u.restart()
	dir := filepath.Join(t.TempDir(), "drive")
	must(0, os.Mkdir(dir, 0o700))(t)
	_, err := u.Move(t.Context(), u.model, filepath.Join(dir, "model.gguf"))
	plugIn := unplug(t, dir)
	if u.restart(); err == nil || !node.HoldsPrivateSlices(u.cfg.DataDir) {
		t.Errorf("a move that gave %v has ended privacy", err)
	}
	plugIn()
	u.cfg.Paused = ""
	u.restart()
	must(u.Move(t.Context(), u.model, filepath.Join(dir, "model.gguf")))(t)
	if node.HoldsPrivateSlices(u.cfg.DataDir) {
		t.Error("the whole model counts as a secret")
	}
}

func TestAForgottenPrivateMoveIsTakenBackOnlyInPrivate(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{Private: true})
	u.pull(u.model)
	storetest.Lose(u.Store(), u.swarm.Model.Slice(u.swarm.Model.Len()-1).Hash)
	u.SetPaused("offline")
	path := filepath.Join(t.TempDir(), "model.gguf")
	u.Move(t.Context(), u.model, path)
	must(u.Remove(t.Context(), u.model))(t)
	u.cfg.Paused = "offline"
	for _, u.cfg.Private = range []bool{false, true} {
		u.restart()
		u.Move(t.Context(), u.model, path)
		u.Import(t.Context(), u.model, path)
		if held := u.held(u.swarm.Model); (held > 0) != u.cfg.Private || node.HoldsPrivateSlices(u.cfg.DataDir) != u.cfg.Private {
			t.Errorf("when private is %v, it has taken back %d slices", u.cfg.Private, held)
		}
	}
}

func TestAnEarlierPrivacyDoesNotStopALaterMoveFromGoingOn(t *testing.T) {
	t.Parallel()
	u, m := withAllButOne(t)
	u.cfg.Paused = "offline"
	for _, u.cfg.Private = range []bool{true, false} {
		u.restart()
	}
	path := filepath.Join(t.TempDir(), "model.gguf")
	u.Move(t.Context(), u.model, path)
	// A kill can leave a slice in the file that has not been imported yet.
	written := must(os.ReadFile(u.swarm.File))(t)
	clear(written[:m.Extents(0)[0].Length])
	must(0, os.WriteFile(path, written, 0o600))(t)
	must(u.Move(t.Context(), u.model, path))(t)
}
