package api

import "github.com/kestrel-commons/kestrel/internal/engine"

// OddsFields are the fields with which OpenAI's chat completions and Ollama ask for log probabilities.
type OddsFields struct {
	Logprobs    bool `json:"logprobs"`
	TopLogprobs int  `json:"top_logprobs"`
}

// Ask has a turn report the odds that the fields ask for.
func (f OddsFields) Ask(t *Turn) error {
	switch {
	case f.TopLogprobs < 0 || f.TopLogprobs > engine.MaxAlternatives:
		return engine.Refuse("logprobs can list 0 to %d of the likeliest tokens, and not %d", engine.MaxAlternatives, f.TopLogprobs)
	case f.Logprobs:
		t.Alternatives = engine.Given(f.TopLogprobs)
	case f.TopLogprobs > 0:
		return engine.Refuse("the field top_logprobs needs logprobs to be true")
	}
	return nil
}

// TakeOdds returns the odds of the tokens that have come since its last call. A stream sends them with the next text, since a
// token need not add any.
func (c *Conn) TakeOdds() []engine.Odds {
	taken := c.odds
	c.odds = nil
	return taken
}

// DescribeOdds formats the odds of some tokens as OpenAI's chat completions and Ollama do.
func DescribeOdds(tokens []engine.Odds) []Object {
	described := []Object{}
	for _, odds := range tokens {
		likeliest := []Object{}
		for _, candidate := range odds.Likeliest {
			likeliest = append(likeliest, describeCandidate(candidate))
		}
		entry := describeCandidate(odds.Candidate)
		entry["top_logprobs"] = likeliest
		described = append(described, entry)
	}
	return described
}

func describeCandidate(c engine.Candidate) Object {
	numbers := make([]int, len(c.Bytes))
	for i, b := range c.Bytes {
		numbers[i] = int(b)
	}
	return Object{"token": string(c.Bytes), "logprob": c.LogProb, "bytes": numbers}
}
