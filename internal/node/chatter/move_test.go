package chatter_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
	"github.com/kestrel-commons/kestrel/internal/store/storetest"
)

func TestAMoveThatIsInterruptedLosesNothingAndGoesOn(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{})
	path := filepath.Join(t.TempDir(), "model.gguf")
	u.pull(u.model)
	storetest.Lose(u.Store(), s.Model.Slice(s.Model.Len()-1).Hash)
	had := s.Model.Len() - 1

	u.cfg.Paused = "offline"
	u.restart()
	if _, err := u.Move(t.Context(), u.model, path); err == nil || !strings.Contains(err.Error(), "to go on") {
		t.Fatalf("offline, a move of %d of %d slices gave %v", had, s.Model.Len(), err)
	}
	if _, err := gguf.OpenModel(path); err == nil {
		t.Error("the unfinished file passes for a model")
	}
	u.restart()
	usedBytes, _ := u.Store().Room.Usage()
	if has := must(u.Show(t.Context(), u.model))(t).LocalSlices; has != had || had < 2 || usedBytes > int64(s.Model.SliceBytes(0)) {
		t.Errorf("%d of %d slices are left, with %d bytes in the cache", has, had, usedBytes)
	}

	u.cfg.Paused = ""
	u.restart()
	must(u.Move(t.Context(), u.model, path))(t)
	if !bytes.Equal(must(os.ReadFile(path))(t), must(os.ReadFile(s.File))(t)) {
		t.Error("the file differs from the published one")
	}
	u.wantOffline(u.model, s.File)
	if usedBytes, _ := u.Store().Room.Usage(); usedBytes != 0 {
		t.Errorf("%d bytes are still in the cache", usedBytes)
	}
}

func TestAMoveOverwritesNoOtherFile(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	path := filepath.Join(t.TempDir(), "model.gguf")
	other := bytes.Repeat([]byte("x"), int(s.Model.FileBytes()[0]))
	os.WriteFile(path, other, 0o600)
	if _, err := s.StartChatter(node.Config{}).Move(t.Context(), s.Model.Name(), path); err == nil || !bytes.Equal(must(os.ReadFile(path))(t), other) {
		t.Errorf("a move onto another file of the model's size gave %v", err)
	}
}

func TestAMoveOverwritesNoFileThatHasReplacedAnImportedOne(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	path := filepath.Join(t.TempDir(), "model.gguf")
	n := s.StartChatter(node.Config{})
	for range 2 {
		must(n.Move(t.Context(), s.Model.Name(), path))(t)
	}
	tuned := must(os.ReadFile(path))(t)
	tuned[s.Model.Extents(s.Model.Len() - 1)[0].Offset]++
	os.Remove(path)
	os.WriteFile(path, tuned, 0o600)
	if _, err := n.Move(t.Context(), s.Model.Name(), path); err == nil || !bytes.Equal(must(os.ReadFile(path))(t), tuned) {
		t.Errorf("a move onto a tuned copy of the model gave %v", err)
	}
}
