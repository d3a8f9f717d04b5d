package llama_test

import (
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestFourThousandTokensReadEachExpertOnce(t *testing.T) {
	t.Parallel()
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 2}.Write(t)
	cfg, w := onCPU(t), openWeights(t, path)
	req := engine.Request{Prompt: gibberish(1, 4000).Messages[0].Content, MaxTokens: 1}
	want := chat(t, closing(t, llama.NewFile(cfg, path)), req)
	cfg.MemoryBytes = 1
	expect(t, w.engine(t, cfg), req, want)
	reads := slices.Sorted(slices.Values(slices.Concat(w.asks...)))
	if distinct := len(slices.Compact(slices.Clone(reads))); len(reads) != distinct || want.result.PromptTokens < 3900 {
		t.Errorf("%d tokens read %d experts %d times", want.result.PromptTokens, distinct, len(reads))
	}
}
