package localfiles_test

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-commons/kestrel/internal/cli/localfiles"
	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/engine/synth"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// generate writes the model m, with a time of long ago, so that any write changes that.
func generate(t *testing.T, seed uint64) string {
	spec := synth.DefaultSpec()
	spec.Layers = 2
	spec.Experts = 16
	spec.SliceBytes = 2000
	spec.DenseBytes = 4000
	spec.Seed = seed
	path := filepath.Join(t.TempDir(), "m.gguf")
	check(t, synth.Generate(path, spec))
	check(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	return path
}

func open(t *testing.T, path string, cfg llama.Config) (*localfiles.Models, inventory.Model) {
	models, err := localfiles.Open([]string{path}, cfg)
	check(t, err)
	t.Cleanup(models.Close)
	m, err := models.Show(t.Context(), strings.TrimSuffix(filepath.Base(path), ".gguf"))
	check(t, err)
	return models, m
}

// chat returns a reply of the model m, and calls midway after its first piece.
func chat(t *testing.T, models *localfiles.Models, midway func() error) (reply string, _ error) {
	req := engine.Request{Messages: []engine.Message{{Role: "user", Content: "Hello"}}, MaxTokens: 20}
	_, err := models.Chat(t.Context(), "m", req, chatter.Callbacks{Version: func(chatter.Version) {}, Piece: func(p engine.Piece) error {
		if reply == "" && midway != nil {
			check(t, midway())
		}
		reply += p.Content
		return nil
	}})
	return reply, err
}

func TestAReplyNeverGoesOnWithOtherWeights(t *testing.T) {
	path := generate(t, 1)
	models, _ := open(t, path, llama.Config{})
	want, err := chat(t, models, nil)
	check(t, err)
	other, err := os.ReadFile(generate(t, 2))
	check(t, err)
	got, err := chat(t, models, func() error { return os.WriteFile(path, other, 0o644) })
	if err == nil || !strings.Contains(err.Error(), "overwritten") || !strings.HasPrefix(want, got) {
		t.Errorf("a reply whose file is overwritten gives %q, %v; the old one was %q", got, err, want)
	}

	path = generate(t, 1)
	models, _ = open(t, path, llama.Config{})
	if got, err := chat(t, models, func() error { return os.Rename(generate(t, 2), path) }); err != nil || got != want {
		t.Errorf("a reply whose file is replaced by renaming gives %q, %v; want %q", got, err, want)
	}
}

func TestAProjectorIsPartOfTheVersion(t *testing.T) {
	path := generate(t, 1)
	cfg := llama.Config{ProjectorFile: llamatest.Projector(t)}
	models, before := open(t, path, cfg)
	newer := llamatest.Projector(t)
	check(t, os.Chtimes(newer, time.Time{}, time.Now().Add(time.Hour)))
	check(t, os.Rename(newer, cfg.ProjectorFile))
	if reply, err := chat(t, models, nil); err == nil {
		t.Errorf("after its projector was replaced, the version answers %q", reply)
	}
	if _, after := open(t, path, cfg); after.Version == before.Version {
		t.Error("another projector has the same version")
	}
	if _, err := localfiles.Open([]string{path}, llama.Config{ProjectorFile: cfg.ProjectorFile + ".mistyped"}); err == nil {
		t.Error("a projector that does not exist is accepted")
	}
}

func TestAnEmbedderIsListedWithTheContextThatItGets(t *testing.T) {
	embedder := llamatest.Model{Arch: llamatest.Mixtral, Dense: true, Layers: 1, Metadata: gguf.Metadata{{Key: "llama.pooling_type", Value: uint32(gguf.LastPooling)}}}
	if _, m := open(t, embedder.Write(t), llama.Config{Settings: llama.Settings{ContextTokens: 65536}}); m.ContextTokens != 8192 {
		t.Errorf("a model that reads 8192 tokens is said to read %d", m.ContextTokens)
	}
}

func TestFilesOfOneSizeAndTimeHaveDifferentVersions(t *testing.T) {
	var versions []string
	for _, seed := range []uint64{1, 2, 1} {
		path := llamatest.Model{Arch: llamatest.Mixtral, Dense: true, Layers: 1, Seed: seed}.Write(t)
		check(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		_, m := open(t, path, llama.Config{})
		versions = append(versions, m.Version)
	}
	if versions[0] == versions[1] || versions[0] != versions[2] {
		t.Errorf("a model, another and the first again have the versions %v", versions)
	}
}

func TestOnlyAChangeOfItsContentsEndsAServedFile(t *testing.T) {
	path := generate(t, 1)
	models, _ := open(t, path, llama.Config{})
	before, err := os.Stat(path)
	check(t, err)
	time.Sleep(20 * time.Millisecond) // A file's time of change may be as coarse as the system's tick.
	check(t, os.Link(path, path+".backup"))
	check(t, os.Chmod(path, 0o600))
	if _, err := chat(t, models, nil); err != nil {
		t.Errorf("after a link and a chmod: %v", err)
	}
	other, err := os.ReadFile(generate(t, 2))
	check(t, err)
	check(t, os.WriteFile(path, other, 0o600))
	check(t, os.Chtimes(path, time.Time{}, before.ModTime()))
	if reply, err := chat(t, models, nil); err == nil && runtime.GOOS != "windows" {
		t.Errorf("after a write that kept the file's time, the version answers %q", reply)
	}
}
