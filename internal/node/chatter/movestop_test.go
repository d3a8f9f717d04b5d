package chatter_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
)

// withAllButOne returns a user who lacks only the last slice of the swarm's model.
func withAllButOne(t *testing.T) (*user, *manifest.Manifest) {
	u := newUser(t, nodetest.New(t), node.Config{})
	m := u.swarm.Model
	u.pull(u.model)
	storetest.Lose(u.Store(), m.Slice(m.Len()-1).Hash)
	return u, m
}

func TestAStoppedMoveHasEvictedNeitherItsHeaderNorAnotherModel(t *testing.T) {
	t.Parallel()
	// The sibling stands for a source that goes away just before the end.
	source, m := withAllButOne(t)
	u := newUser(t, source.swarm, node.Config{})
	other, _ := u.publishOther("other", 1)
	u.pull("other")
	u.pull(u.model)
	for i := m.Dense() + 4; i < m.Len(); i++ {
		storetest.Lose(u.Store(), m.Slice(i).Hash)
	}
	u.cfg.DiskBytes, _ = u.Store().Room.Usage()
	u.cfg.SiblingDir = source.cfg.DataDir
	u.cfg.Paused = "offline"
	u.restart()
	_, err := u.Move(t.Context(), u.model, filepath.Join(t.TempDir(), "model.gguf"))
	if err == nil || !u.Store().Has(m.Slice(0).Hash) || u.held(other) != other.Len() {
		t.Errorf("the move gave %v, and left %d of its model's slices, and %d of the other's %d", err, u.held(m), u.held(other), other.Len())
	}
}

func TestAnUnfinishedMoveIsTakenBackFromAnotherPath(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"import", "copy", "move"} {
		t.Run(command, func(t *testing.T) {
			u, m := withAllButOne(t)
			u.cfg.Paused = "offline"
			u.restart()
			before := filepath.Join(t.TempDir(), "model.gguf")
			after := filepath.Join(t.TempDir(), "model.gguf")
			u.Move(t.Context(), u.model, before)
			must(0, os.Rename(before, after))(t)
			_, err := u.Move(t.Context(), u.model, before)
			if _, statErr := os.Stat(before); statErr == nil {
				t.Errorf("a move began anew where its file is away, and gave %v", err)
			}
			switch command {
			case "import":
				_, err = u.Import(t.Context(), u.model, after)
			case "copy":
				_, err = u.Copy(t.Context(), u.model, after)
			case "move":
				_, err = u.Move(t.Context(), u.model, after)
			}
			if u.restart(); u.held(m) != m.Len()-1 {
				t.Errorf("it gave %v, and took back %d of %d slices", err, u.held(m), m.Len()-1)
			}
		})
	}
}

func TestAMoveThatCannotFinishMovesNothing(t *testing.T) {
	t.Parallel()
	u, m := withAllButOne(t)
	u.withdraw(m)
	dir := t.TempDir()
	_, err := u.Move(t.Context(), inventory.FullName(m), filepath.Join(dir, "model.gguf"))
	if cached := len(u.sliceFiles()); err == nil || cached != m.Len()-1 || len(must(os.ReadDir(dir))(t)) > 0 {
		t.Errorf("the move gave %v, and left %d of %d slices in the cache", err, cached, m.Len()-1)
	}
}

// Bytes that read correctly may be only in memory, if an earlier move was told that they could not be written.
func TestAMoveWritesAgainWhatAnEarlierOneDidNotSave(t *testing.T) {
	t.Parallel()
	u, m := withAllButOne(t)
	u.cfg.Paused = "offline"
	u.restart()
	unsaved := must(os.ReadFile(u.swarm.File))(t)
	for _, e := range slices.Concat(m.Extents(0), m.Extents(m.Len()-1)) {
		clear(unsaved[e.Offset:][:e.Length])
	}
	path := filepath.Join(t.TempDir(), "model.gguf")
	longAgo := time.Unix(1e9, 0)
	must(0, os.WriteFile(path, unsaved, 0o600))(t)
	must(0, os.Chtimes(path, longAgo, longAgo))(t)
	_, err := u.Move(t.Context(), u.model, path)
	if must(os.Stat(path))(t).ModTime().Equal(longAgo) {
		t.Errorf("the move gave %v, and wrote nothing, but left only %d slices in the cache", err, len(u.sliceFiles()))
	}
}
