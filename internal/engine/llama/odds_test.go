package llama_test

import (
	"math"
	"slices"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama"
)

func TestEachTokenHasItsOddsAndTheReplyIsTheSame(t *testing.T) {
	t.Parallel()
	e := closing(t, llama.NewFile(onCPU(t), smallModel(t)))
	req := ask("Hi")
	want := chat(t, e, req)
	for _, alternatives := range []int{0, engine.MaxAlternatives} {
		req.Alternatives = engine.Given(alternatives)
		var spelt, content string
		must(e.Chat(t.Context(), req, func(p engine.Piece) error {
			content += p.Content
			if p.Odds == nil {
				return nil
			}
			spelt += string(p.Odds.Bytes)
			var logProbs []float64
			var sum float64
			for _, c := range slices.Backward(p.Odds.Likeliest) {
				logProbs = append(logProbs, c.LogProb)
				sum += math.Exp(c.LogProb)
			}
			// The reply is greedy, so its token is the likeliest.
			isRanked := slices.IsSorted(append(logProbs, p.Odds.LogProb)) && (alternatives == 0 || logProbs[alternatives-1] == p.Odds.LogProb)
			if len(logProbs) != alternatives || !isRanked || sum > 1.0001 || p.Odds.LogProb > 0 {
				t.Errorf("got %+v", p.Odds)
			}
			return nil
		}))
		if spelt != want.text || content != want.text {
			t.Errorf("the tokens spell %q, and the content is %q; want %q", spelt, content, want.text)
		}
	}
}
