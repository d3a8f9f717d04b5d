//go:build (linux || darwin || windows) && (amd64 || arm64)

package child

import (
	"math"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// impossibleLogProb stands for the logarithm of zero, which JSON cannot hold. OpenAI uses the same number.
const impossibleLogProb = -9999

// oddsOf returns the odds of the chosen token, and of some number of the likeliest ones.
func (v vocabulary) oddsOf(chosen token, logits []float32, alternatives int) *engine.Odds {
	highest := float64(slices.Max(logits))
	var sum float64
	var likeliest []token
	for t, logit := range logits {
		sum += math.Exp(float64(logit) - highest)
		at := len(likeliest)
		for at > 0 && logits[likeliest[at-1]] < logit {
			at--
		}
		if at < alternatives {
			likeliest = slices.Insert(likeliest, at, token(t))
			likeliest = likeliest[:min(len(likeliest), alternatives)]
		}
	}
	describe := func(t token) engine.Candidate {
		return engine.Candidate{Bytes: []byte(v.text(t)), LogProb: max(float64(logits[t])-highest-math.Log(sum), impossibleLogProb)}
	}
	odds := &engine.Odds{Candidate: describe(chosen)}
	for _, t := range likeliest {
		odds.Likeliest = append(odds.Likeliest, describe(t))
	}
	return odds
}
