package llama_test

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
)

func TestAReplyIsEvaluatedForTheNextTurnWhileNobodyWaits(t *testing.T) {
	for _, arch := range []string{llamatest.Qwen3MoE, llamatest.GPTOSS, llamatest.Qwen3Next} {
		t.Run(arch, func(t *testing.T) {
			t.Parallel()
			path := llamatest.Model{Arch: arch, Experts: 4}.Write(t)
			w := openWeights(t, path)
			w.local = true
			e := w.engine(t, onCPU(t))
			const replyTokens = 140
			first := ask("Why?")
			first.MaxTokens = replyTokens
			next := ask("Why?", chat(t, e, first).text, "And then?")
			want := chat(t, closing(t, llama.NewFile(onCPU(t), path)), next)

			e.AwaitIdle()
			done := must(e.ChatInFull(t.Context(), next, func(engine.Piece) error { return nil }))
			if done.Logits != want.logits || done.Result.CachedTokens < replyTokens {
				t.Errorf("the next turn has %+v and the logits %.8s, want %.8s", done.Result, done.Logits, want.logits)
			}

			// Here the next turn interrupts that work.
			chat(t, e, ask("Something else"))
			chat(t, e, first)
			expect(t, e, next, want)
		})
	}
}
