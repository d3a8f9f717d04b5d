package llama_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// afterARestart has a new engine that saves its contexts in dir answer a request. It checks the logits against those of the
// whole file, and returns the percentage of the prompt that was reused.
func afterARestart(t *testing.T, cfg llama.Config, path, dir string, req engine.Request) (percentReused int) {
	t.Helper()
	e := openWeights(t, path).engine(t, cfg)
	defer e.Close()
	e.SaveContexts(dir, func(int64) (func(), bool) { return func() {}, true })
	_, result := reply(t, e, req)
	if e.Logits() != afresh(t, cfg, path, req).logits {
		t.Errorf("after %+v, the logits differ from those of a fresh start", result)
	}
	return 100 * result.CachedTokens / result.PromptTokens
}

func saving(t *testing.T) llama.Config {
	cfg := onCPU(t)
	cfg.SavedContextBytes = 1 << 30
	return cfg
}

func TestAConversationOutlastsARestart(t *testing.T) {
	t.Parallel()
	document := letters(1, 600)
	forEachKindOfContext(t, func(t *testing.T, _, path string) {
		dir := t.TempDir()
		afterARestart(t, saving(t), path, dir, brief(document))
		if reused := afterARestart(t, saving(t), path, dir, brief(document, "Yes.", "Why?")); reused < 90 {
			t.Errorf("%d%% of the prompt was reused", reused)
		}
	})
}

func TestASavedContextIsUsedOnlyIfNothingHasChanged(t *testing.T) {
	t.Parallel()
	model := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 2, Experts: 4}
	path := model.Write(t)
	model.Experts++
	req := brief(letters(1, 400))
	dir := t.TempDir()
	afterARestart(t, saving(t), path, dir, req)
	file := must(filepath.Glob(filepath.Join(dir, "*")))[0]

	damaged := must(os.ReadFile(file))
	damaged[len(damaged)/2] ^= 0x40
	os.WriteFile(file, damaged, 0o600)
	otherContext, otherTypes := saving(t), saving(t)
	otherContext.ContextTokens = 1024
	otherTypes.KeyType = "bf16"
	for _, change := range []struct {
		name, path string
		cfg        llama.Config
	}{
		{"damage", path, saving(t)}, {"another context", path, otherContext}, {"another cache type", path, otherTypes},
		{"another model", model.Write(t), saving(t)},
	} {
		if reused := afterARestart(t, change.cfg, change.path, dir, req); reused > 0 {
			t.Errorf("despite %s, %d%% of the prompt was reused", change.name, reused)
		}
	}
	if afterARestart(t, saving(t), path, dir, req) == 0 {
		t.Error("the damaged file was not replaced")
	}
}

func TestSavedContextsStayWithinTheirLimit(t *testing.T) {
	t.Parallel()
	w := openWeights(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 1, Experts: 4}.Write(t))
	dir := t.TempDir()
	saved := func(limitBytes, freeBytes int64, req engine.Request) []os.DirEntry {
		cfg := onCPU(t)
		cfg.SavedContextBytes = limitBytes
		e := w.engine(t, cfg)
		e.SaveContexts(dir, func(bytes int64) (func(), bool) { return func() {}, bytes <= freeBytes })
		chat(t, e, req)
		return must(os.ReadDir(dir))
	}
	const plenty = 1 << 30
	if files := saved(plenty, 1000, brief(letters(1, 400))); len(files) != 0 {
		t.Fatalf("a full disk got %v", files)
	}
	fileBytes := must(saved(plenty, plenty, brief(letters(1, 400)))[0].Info()).Size()
	if files := saved(plenty, plenty, brief(letters(1, 400), "Yes.", letters(2, 400))); len(files) != 1 {
		t.Errorf("two turns of one conversation left %v", files)
	}
	if files := saved(fileBytes*5/2, plenty, brief(letters(3, 400))); len(files) != 1 || must(files[0].Info()).Size() > fileBytes*3/2 {
		t.Errorf("with no room for both, the older and longer conversation stayed in %v", files)
	}
	if err := llama.RemoveSavedContexts(dir, w.Manifest); err != nil || len(must(os.ReadDir(dir))) != 0 {
		t.Errorf("the model's files were not removed: %v", err)
	}
}

func TestAQuantisedContextGivesTheFilesLogits(t *testing.T) {
	t.Parallel()
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Experts: 4}.Write(t)
	cfg := saving(t)
	cfg.KeyType = "q8_0"
	cfg.ValueType = "q4_0"
	req := brief(letters(1, 600))
	dir := t.TempDir()
	afterARestart(t, cfg, path, dir, req)
	if afterARestart(t, cfg, path, dir, req) == 0 {
		t.Error("nothing was reused")
	}
	onlyKeys := cfg
	onlyKeys.ValueType = ""
	logits := func(cfg llama.Config) any { return afresh(t, cfg, path, brief("Hi")).logits }
	if keys := logits(onlyKeys); keys == logits(cfg) || keys == logits(onCPU(t)) {
		t.Error("a cache type has no effect")
	}
}

func TestAContextsRoomIsReservedAfterTheTurnsDownloadsAndUntilItIsWritten(t *testing.T) {
	t.Parallel()
	w := openWeights(t, llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 1, Experts: 4}.Write(t))
	e := w.engine(t, saving(t))
	dir := t.TempDir()
	var asksBefore int
	var reservedBytes, writtenBytes int64
	e.SaveContexts(dir, func(bytes int64) (func(), bool) {
		asksBefore = len(w.asks)
		reservedBytes = bytes
		return func() { writtenBytes = must(must(os.ReadDir(dir))[0].Info()).Size() }, true
	})
	chat(t, e, brief(letters(1, 400)))
	if asksBefore != len(w.asks) || reservedBytes != writtenBytes {
		t.Errorf("after %d of %d downloads, %d bytes were reserved for a file of %d", asksBefore, len(w.asks), reservedBytes, writtenBytes)
	}
}
