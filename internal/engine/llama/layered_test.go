package llama_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

// letters returns a text of about the given number of tokens.
func letters(seed uint64, tokens int) string {
	random := rand.New(rand.NewPCG(2, seed))
	text := make([]byte, tokens)
	for i := range text {
		text[i] = byte('a' + random.IntN(26))
	}
	return string(text)
}

// forEachKindOfContext runs a test on a small model of each architecture whose context works in a way of its own.
func forEachKindOfContext(t *testing.T, test func(t *testing.T, arch, path string)) {
	for _, arch := range []string{llamatest.Qwen3MoE, llamatest.DeepSeek2, llamatest.DeepSeek4, llamatest.GPTOSS, llamatest.Qwen3Next, llamatest.Qwen4} {
		t.Run(arch, func(t *testing.T) {
			t.Parallel()
			test(t, arch, llamatest.Model{Arch: arch, Quantised: true, Experts: 8}.Write(t))
		})
	}
}

// afresh returns the reply of a new engine that has loaded the whole file.
func afresh(t *testing.T, cfg llama.Config, path string, req engine.Request) outcome {
	t.Helper()
	whole := llama.NewFile(cfg, path)
	defer whole.Close()
	return chat(t, whole, req)
}

func TestAFreshHistoryReadsEachExpertOnce(t *testing.T) {
	t.Parallel()
	var messages []string
	for seed := range uint64(11) {
		messages = append(messages, letters(seed, 150))
	}
	forEachKindOfContext(t, func(t *testing.T, arch, path string) {
		cfg := onCPU(t)
		cfg.MemoryBytes = 1
		w := openWeights(t, path)
		req := ask(messages...)
		req.MaxTokens = 1
		expect(t, w.engine(t, cfg), req, afresh(t, cfg, path, req))
		reads := slices.DeleteFunc(slices.Sorted(slices.Values(slices.Concat(w.asks...))), w.IsPage)
		if distinct := len(slices.Compact(slices.Clone(reads))); len(reads) != distinct && arch != llamatest.DeepSeek4 {
			t.Errorf("%d experts were read %d times", distinct, len(reads))
		}
	})
}

func TestANewQuestionReusesMostOfItsDocument(t *testing.T) {
	t.Parallel()
	document := letters(1, 1100)
	forEachKindOfContext(t, func(t *testing.T, arch, path string) {
		cfg := onCPU(t)
		e := openWeights(t, path).engine(t, cfg)
		chat(t, e, brief(document+" Who?"))
		second := brief(document + " Why?")
		if _, result := reply(t, e, second); result.CachedTokens < result.PromptTokens*8/10 && arch != llamatest.DeepSeek4 {
			t.Errorf("%d of %d tokens were reused", result.CachedTokens, result.PromptTokens)
		}
		if e.Logits() != afresh(t, cfg, path, second).logits {
			t.Error("the logits differ from those of a fresh start")
		}
	})
}
