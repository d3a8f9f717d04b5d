package openai

import (
	"encoding/json"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

func TestEachListedTokenHasItsOwnProbability(t *testing.T) {
	token := func(text string, logProb float64) engine.Candidate {
		return engine.Candidate{Bytes: []byte(text), LogProb: logProb}
	}
	odds := engine.Odds{Candidate: token("\xf0", -1), Likeliest: []engine.Candidate{token("\xf0", -1), token("\xf1", -2), token("A", -3), token("A", -4)}}
	const want = `{"text_offset":[0],"token_logprobs":[-1],"tokens":["bytes:\\xf0"],"top_logprobs":[{"A":-3,"bytes:\\xf0":-1,"bytes:\\xf1":-2}]}`
	if got, err := json.Marshal(newTextOdds("")([]engine.Odds{odds})); err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}
