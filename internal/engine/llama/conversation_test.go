package llama_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestFourThousandTokensReadEachExpertOnce(t *testing.T) {
	t.Parallel()
	path := llamatest.Model{Arch: llamatest.Qwen3MoE, Quantised: true, Layers: 2}.Write(t)
	cfg := onCPU(t)
	w := openWeights(t, path)
	req := engine.Request{Prompt: gibberish(1, 4000).Messages[0].Content, MaxTokens: 1}
	want := chat(t, closing(t, llama.NewFile(cfg, path)), req)
	cfg.MemoryBytes = 1
	expect(t, w.engine(t, cfg), req, want)
	reads := slices.Sorted(slices.Values(slices.Concat(w.asks...)))
	if distinct := len(slices.Compact(slices.Clone(reads))); len(reads) != distinct || want.result.PromptTokens < 3900 {
		t.Errorf("%d tokens read %d experts %d times", want.result.PromptTokens, distinct, len(reads))
	}
}

// keepsConversation runs a conversation with other requests in between its turns. Each turn must
// reuse the cached earlier turns, and still give the same logits as a fresh engine on the whole
// file.
func keepsConversation(t *testing.T, cfg llama.Config, path string) {
	e := openWeights(t, path).engine(t, cfg)
	long := strings.Repeat(question, 9)
	messages := []string{long, "Yes.", long}
	earlierTokens := chat(t, e, brief(messages...)).result.PromptTokens

	nextTurn := func(after string) {
		t.Helper()
		messages = append(messages, "No.", "Why?")
		_, result := reply(t, e, brief(messages...))
		if result.CachedTokens < earlierTokens*9/10 {
			t.Errorf("after %s, %d of %d tokens were reused", after, result.CachedTokens, earlierTokens)
		}
		whole := llama.NewFile(cfg, path)
		defer whole.Close()
		if e.Logits() != chat(t, whole, brief(messages...)).logits {
			t.Errorf("after %s, the logits differ from those of a fresh start", after)
		}
	}

	chat(t, e, brief("Give this chat a title."))
	chat(t, e, brief("Suggest tags: "+long))
	chat(t, e, brief(long, "Yes.", "A new chat with the same beginning."))
	nextTurn("requests on the side")
	nextTurn("the turn before")
}

func brief(messages ...string) engine.Request {
	req := ask(messages...)
	req.MaxTokens = 3
	return req
}

func TestAConversationOutlastsSideRequests(t *testing.T) {
	t.Parallel()
	for _, arch := range []string{llamatest.Qwen3MoE, llamatest.DeepSeek2, llamatest.DeepSeek4, llamatest.GPTOSS, llamatest.Qwen3Next, llamatest.Qwen4} {
		t.Run(arch, func(t *testing.T) {
			t.Parallel()
			keepsConversation(t, onCPU(t), llamatest.Model{Arch: arch, Quantised: true, Experts: 4}.Write(t))
		})
	}
}
