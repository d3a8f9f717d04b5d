package chatter_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAPrivateMachinePreloadsOnlyWhatNoChatCanHaveTouched(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	log := must(os.Create(filepath.Join(t.TempDir(), "log")))(t)
	defer log.Close()
	u := newUser(t, s, node.Config{Private: true, Preload: []string{s.Model.Name(), "fresh"}, Log: slog.New(slog.NewTextHandler(log, nil))})
	u.SetLimits(node.Limits{NoFill: true})
	must(0, u.chat(u.model, "hi"))(t)
	_, file := copyInto(t, "operator", s.File)
	data := must(os.ReadFile(file))(t)
	data[len(data)-100] ^= 1
	must(0, os.WriteFile(file, data, 0o600))(t)
	sharing := u.stage(u.model, file)
	s.Await("the preload to end", func() bool {
		return u.held(sharing) == sharing.Len() || strings.Contains(string(must(os.ReadFile(log.Name()))(t)), "does not preload")
	})
	if u.held(sharing) == sharing.Len() {
		t.Error("the version was fetched around the chat's experts")
	}

	fresh := u.publishFile("llama", 1, publish.Options{Name: "fresh", Staged: true})
	s.Await("a version with weights of its own", func() bool { return u.held(fresh) == fresh.Len() })
}

func TestAFolderOfFormatOneIsPrivateIfItHasAPartOfAModel(t *testing.T) {
	t.Parallel()
	for _, complete := range []bool{false, true} {
		u := newUser(t, nodetest.New(t), node.Config{})
		u.SetLimits(node.Limits{NoFill: true})
		must(0, u.chat(u.model, "hi"))(t)
		if complete {
			u.pull(u.model)
		}
		u.downgrade()
		must(0, os.Rename(must(filepath.Glob(u.path("swarms", "*", "library")))(t)[0], u.path("library")))(t)
		u.restart()
		u.restart()
		if private := node.HoldsPrivateSlices(u.cfg.DataDir); private == complete {
			t.Errorf("with a complete model: %v, the machine is private: %v", complete, private)
		}
		must(u.Remove(t.Context(), u.model))(t)
		u.restart()
		if node.MayBePrivate(u.cfg.DataDir) {
			t.Error("the machine is still private after the model has gone")
		}
	}
}
