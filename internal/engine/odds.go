package engine

// MaxAlternatives is the most tokens that a request may ask to be told of beside each one that is chosen.
const MaxAlternatives = 20

// Odds says how likely the model found a token of its reply, before any setting of the sampler or any grammar was applied.
type Odds struct {
	Candidate
	// Likeliest lists the likeliest tokens in that place, in order. It may include the chosen one.
	Likeliest []Candidate
}

// A Candidate is a token, with the natural logarithm of its probability.
type Candidate struct {
	// Bytes need not be whole characters.
	Bytes   []byte
	LogProb float64
}
