package openai

import (
	"encoding/json"
	"fmt"
	"slices"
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
			texts[i] = spell(odds.Bytes)
			logProbs[i] = odds.LogProb
			likeliest[i] = make(map[string]float64)
			// Two tokens may have one text. It then stands for the chosen token, or else for the likelier.
			for _, candidate := range slices.Backward(odds.Likeliest) {
				likeliest[i][spell(candidate.Bytes)] = candidate.LogProb
			}
			likeliest[i][texts[i]] = odds.LogProb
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

// spell returns a token's text. One that has part of a character is written as OpenAI writes it, since JSON cannot carry such bytes.
func spell(token []byte) string {
	if utf8.Valid(token) {
		return string(token)
	}
	spelling := []byte("bytes:")
	for _, b := range token {
		spelling = fmt.Appendf(spelling, `\x%02x`, b)
	}
	return string(spelling)
}
