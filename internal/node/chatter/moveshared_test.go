package chatter_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestAMoveLeavesTheWeightsThatAnotherModelShares(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	file := filepath.Join(t.TempDir(), "tuned.gguf")
	tuned := must(os.ReadFile(u.swarm.File))(t)
	copy(tuned[len(tuned)-1000:], "weights of its own")
	must(0, os.WriteFile(file, tuned, 0o600))(t)
	moved := u.publish("tuned", file)
	u.pull(u.model)
	u.pull("tuned")

	dir := filepath.Join(t.TempDir(), "drive")
	must(0, os.Mkdir(dir, 0o700))(t)
	must(u.Move(t.Context(), "tuned", filepath.Join(dir, "tuned.gguf")))(t)
	plugIn := unplug(t, dir)
	if left := len(u.sliceFiles()); left != u.swarm.Model.Len() {
		t.Errorf("the cache has %d slices, want the other model's %d", left, u.swarm.Model.Len())
	}
	u.wantOffline(u.model, u.swarm.File)

	plugIn()
	u.restart()
	freedBytes := must(u.Remove(t.Context(), u.model))(t)
	if left := len(u.sliceFiles()); left > 0 || freedBytes < int64(len(tuned))/2 {
		t.Errorf("removing the other model freed %d bytes, and left %d slices in the cache", freedBytes, left)
	}
	if held := u.held(moved); held != moved.Len() {
		t.Errorf("the moved model has only %d slices", held)
	}
}

func TestRootMovesNoModelOutOfItsOwnersReach(t *testing.T) {
	t.Parallel()
	u := newUser(t, nodetest.New(t), node.Config{})
	u.pull(u.model)
	if os.Chown(u.cfg.DataDir, 1234, 1234) != nil {
		t.Skip("only root can give a folder away")
	}
	dir := must(os.MkdirTemp("/tmp", "moved"))(t) //nolint:usetesting // Another user must be able to enter every folder above.
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "model.gguf")
	for range 2 {
		if _, err := u.Move(t.Context(), u.model, path); err == nil || len(u.sliceFiles()) != u.swarm.Model.Len() {
			t.Fatalf("a move into root's own folder gave %v", err)
		}
	}
	must(0, os.Chmod(dir, 0o755))(t)
	must(u.Move(t.Context(), u.model, path))(t)
}
