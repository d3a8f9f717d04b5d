package openai

import (
	"encoding/json"
	"unicode/utf8"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/httpd/api"
)

// An oddsFormat returns a choice's field logprobs, given the odds of the tokens that are new since its last call.
type oddsFormat func([]engine.Odds) any

func chatOdds(tokens []engine.Odds) any {
	return api.Object{"content": api.DescribeOdds(tokens), "refusal": nil}
}

// A textOddsField is the field logprobs of /v1/completions, which is the number of the likeliest tokens to list, or else a switch.
type textOddsField api.OddsFields

func (f *textOddsField) UnmarshalJSON(raw []byte) error {
	if json.Unmarshal(raw, &f.Logprobs) == nil {
		return nil
	}
	f.Logprobs = true
	return json.Unmarshal(raw, &f.TopLogprobs)
}

// newTextOdds returns the format of /v1/completions, which has a list for each property of the tokens.
func newTextOdds(prompt string) oddsFormat {
	offset := utf8.RuneCountInString(prompt)
	return func(tokens []engine.Odds) any {
		texts := make([]string, len(tokens))
		logProbs := make([]float64, len(tokens))
		likeliest := make([]map[string]float64, len(tokens))
		offsets := make([]int, len(tokens))
		for i, odds := range tokens {
			texts[i] = string(odds.Bytes)
			logProbs[i] = odds.LogProb
			likeliest[i] = make(map[string]float64)
			for _, candidate := range append(odds.Likeliest, odds.Candidate) {
				likeliest[i][string(candidate.Bytes)] = candidate.LogProb
			}
			offsets[i] = offset
			for _, b := range odds.Bytes {
				if utf8.RuneStart(b) {
					offset++
				}
			}
		}
		return api.Object{"tokens": texts, "token_logprobs": logProbs, "top_logprobs": likeliest, "text_offset": offsets}
	}
}
