package llama

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/ipc"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/libs"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/specimen"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// CheckArchitecture returns an error if llama.cpp is known not to load models of an architecture. Of a build other than the
// pinned one, that is known only when it tries.
func (cfg Config) CheckArchitecture(name string) error {
	if libs.OtherBuild(cfg.Libraries) != "" {
		return nil
	}
	return libs.CheckArchitecture(name)
}

// checkBuild returns an error if the engine has been given another build of llama.cpp than the pinned one, and that fails its test.
func (e *Engine) checkBuild(ctx context.Context) error {
	library := libs.OtherBuild(e.cfg.Libraries)
	if library == "" || e.isSelfTest {
		return nil
	}
	err := selfTest(ctx, e.cfg)
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	// The cause is kept only as text, so that it does not pass for a fault of the user's model or request.
	return fmt.Errorf("the llama.cpp at %s is refused, because %s. Give --llama-dir another build, or leave it out to use llama.cpp %s", library, err.Error(), libs.Release)
}

// selfTest holds a conversation with a small hybrid model twice: from the whole file, and with its experts loaded on demand, its
// prompt computed layer by layer and its first turn reused. Every logit must be the same.
func selfTest(ctx context.Context, cfg Config) error {
	model, err := newTestModel(specimen.Model{Arch: specimen.Qwen3Next, Quantised: true, Experts: 4})
	if err != nil {
		return fmt.Errorf("it cannot be tested: %w", err)
	}
	defer model.remove()

	cfg = Config{ChildArgs: cfg.ChildArgs, trustsGPU: true, Settings: Settings{
		Libraries: cfg.Libraries, CPUOnly: cfg.CPUOnly, GPULayers: cfg.GPULayers, ContextTokens: 1024, MemoryBytes: 1, HashLogits: true,
	}}
	first := []engine.Message{{Role: "user", Content: strings.Repeat("Why do kestrels hover? ", 18)}}
	second := []engine.Message{first[0], {Role: "assistant", Content: "To hunt."}, {Role: "user", Content: "What?"}}
	lastLogits := func(e *Engine, turns ...[]engine.Message) (manifest.Hash, error) {
		defer e.Close()
		e.isSelfTest = true
		// A model that is larger than the RAM takes every path that the engine has.
		e.load.RAMBytes = 1
		for _, messages := range turns {
			if _, err := e.Chat(ctx, engine.Request{Messages: messages, MaxTokens: 4}, func(engine.Piece) error { return nil }); err != nil {
				return manifest.Hash{}, err
			}
		}
		return e.Logits(), nil
	}
	want, err := lastLogits(model.whole(cfg), second)
	if err != nil {
		return fmt.Errorf("it cannot run a small test model: %w", err)
	}
	got, err := lastLogits(model.paged(cfg), first, second)
	if err != nil && !errors.Is(err, ipc.ErrNotNumbers) {
		return fmt.Errorf("it cannot load experts on demand, for which it must be no older than %s, and have llama.cpp's pull request 22566 or a later fix of llama_model_init_from_user: %w", libs.Release, err)
	}
	if got != want {
		return errors.New("it computes other logits with experts that are loaded on demand than with a whole file")
	}
	return nil
}

// A testModel has random weights, and lies in a temporary folder.
type testModel struct {
	dir      string
	files    gguf.Model
	manifest *manifest.Manifest
}

func newTestModel(shape specimen.Model) (m *testModel, err error) {
	m = new(testModel)
	if m.dir, err = os.MkdirTemp("", "kestrel-llama-"); err != nil {
		return nil, err
	}
	path, err := shape.WriteIn(m.dir)
	if err == nil {
		m.files, err = gguf.OpenModel(path)
	}
	var layout *manifest.Layout
	if err == nil {
		layout, err = manifest.LayOut(m.files, manifest.Options{})
	}
	if err == nil {
		m.manifest, err = manifest.New("self-test", manifest.EngineLlama, layout, make([]manifest.Hash, layout.Len()))
	}
	if err != nil {
		m.remove()
	}
	return m, err
}

func (m *testModel) whole(cfg Config) *Engine { return NewFile(cfg, m.files[0].Name()) }

func (m *testModel) paged(cfg Config) *Engine {
	return New(cfg, m.manifest, engine.NewRecorder(m.manifest.Layout, m.files))
}

func (m *testModel) remove() {
	m.files.Close()
	os.RemoveAll(m.dir)
}
