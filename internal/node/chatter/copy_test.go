package chatter_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/publish"
	"github.com/kestrel-commons/kestrel/internal/node"
	"github.com/kestrel-commons/kestrel/internal/node/nodetest"
)

func TestACopyThatIsRefusedForAnOlderVersionEvictsNothing(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 10})
	// The user's file lacks the end of the first version, which is downloaded. The file is then published as the second.
	_, file := copyInto(t, "downloads", s.File)
	data := must(os.ReadFile(file))(t)
	for i := len(data) - 5000; i < len(data); i++ {
		data[i] ^= 1
	}
	must(0, os.WriteFile(file, data, 0o600))(t)
	must(u.Import(t.Context(), u.model, file))(t)
	u.pull(u.model)
	_, published := copyInto(t, "operator", file)
	u.awaitListing(must(s.Operator.Publish(t.Context(), published, publish.Options{Name: u.model, ChunkBytes: 300}))(t), true)

	if _, err := u.Copy(t.Context(), u.model, file); err == nil || !strings.Contains(err.Error(), "keep the file") {
		t.Errorf("the copy gave %v", err)
	}
	if held := u.held(s.Model); held < s.Model.Len() {
		t.Errorf("only %d of the first version's %d slices are left", held, s.Model.Len())
	}
}

func TestACopyThatHasNoRoomFetchesNoHeader(t *testing.T) {
	t.Parallel()
	s := nodetest.New(t)
	u := newUser(t, s, node.Config{DiskBytes: s.Model.Bytes() + 10})
	u.pull(u.model)
	spec := synth.DefaultSpec()
	spec.Seed++
	spec.Layers = 8
	spec.Experts = 16
	spec.SliceBytes = 2000
	spec.DenseBytes = 8000
	published := filepath.Join(t.TempDir(), "large.gguf")
	must(0, synth.Generate(published, spec))(t)
	large := u.publish("large", published)
	_, file := copyInto(t, "downloads", published)
	must(0, os.Truncate(file, large.Bytes()-5000))(t)

	if _, err := u.Copy(t.Context(), "large", file); err == nil || !strings.Contains(err.Error(), "raise --cache") {
		t.Errorf("the copy gave %v", err)
	}
	if held := u.held(s.Model); held < s.Model.Len() {
		t.Errorf("only %d of the pulled model's %d slices are left", held, s.Model.Len())
	}
}
