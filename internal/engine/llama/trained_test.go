package llama_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/engine/sample"
)

// BenchmarkExpertsThatAPromptNeeds reports the share of a trained model's experts that prompts of some lengths use. The
// prompts are the beginnings of a manual, of a licence and of a program. Run it with -benchtime 1x.
func BenchmarkExpertsThatAPromptNeeds(b *testing.B) {
	cfg := onCPU(b)
	cfg.Threads = 2
	w := openWeights(b, llamatest.Trained(b, "granite.gguf"))
	for name, path := range map[string]string{"manual": "../../../docs/contributing/engines.md", "licence": "../../../LICENSE", "program": "llama.go"} {
		words := strings.SplitAfter(strings.TrimSpace(string(must(os.ReadFile(path)))), " ")
		for _, tokens := range []int{3, 10, 30, 300, 3000} {
			b.Run(fmt.Sprint(name, "/", tokens), func(b *testing.B) {
				e := w.engine(b, cfg)
				req := engine.Request{MaxTokens: 1}
				for n := 0; n < len(words) && len(must(e.Tokenize(b.Context(), req))) < tokens; n++ {
					req.Prompt += words[n]
				}
				done := must(e.ChatInFull(b.Context(), req, func(engine.Piece) error { return nil }))
				b.ReportMetric(float64(done.Result.PromptTokens), "tokens")
				b.ReportMetric(100*float64(len(done.Used))/float64(w.Len()-w.FirstExpert()), "%-of-experts")
			})
		}
	}
}

// BenchmarkDraftsOfATrainedModel reports how many of the experts that are new to a reply a draft had guessed, and how many of its
// guesses were used. Nothing arrives before it is awaited, so each draft runs to its end. Run it with -benchtime 1x.
func BenchmarkDraftsOfATrainedModel(b *testing.B) {
	cfg := onCPU(b)
	cfg.Threads = 2
	const replyTokens = 100
	// A whole prompt leaves few of this model's experts for the reply. A bare one of three words leaves as many as a large model's does.
	for _, words := range []int{3, 1000} {
		b.Run(fmt.Sprint(words, "-words"), func(b *testing.B) {
			var needed, foreseen, guessed float64
			for _, req := range sample.Requests() {
				if all := strings.Fields(req.Messages[len(req.Messages)-1].Content); len(all) > words {
					req.Prompt = strings.Join(all[:words], " ")
					req.Messages = nil
				}
				req.MaxTokens = 1
				w := newDistantWeights(b, llamatest.Trained(b, "granite.gguf"), 0)
				e := llama.New(cfg, w.Manifest, w)
				chat(b, e, req)
				before := len(w.acquired)
				req.MaxTokens = replyTokens
				chat(b, e, req)
				e.Close()
				needed += float64(len(w.acquired) - before)
				foreseen += float64(w.foreseen)
				guessed += float64(len(w.guessed))
			}
			b.ReportMetric(needed, "new-experts")
			b.ReportMetric(100*foreseen/needed, "%-foreseen")
			b.ReportMetric(100*foreseen/guessed, "%-of-guesses-used")
		})
	}
}
