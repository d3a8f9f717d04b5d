package engine

import (
	"encoding/json"
	"math"
)

const (
	// minTemperature is the lowest temperature that is not taken for 0. Below it, only logits that differ by a rounding error
	// would have a chance against the highest.
	minTemperature = 1e-5
	// maxAmount limits what a setting may add to a logit, or multiply or divide it by. Logits have 32 bits, and must not overflow
	// when a bias, the penalties and the temperature all apply.
	maxAmount = 1e15
)

// Sampling says how each token is chosen. The zero value always picks the likeliest token.
//
// The settings are those of llama.cpp, under the names that its server gives them.
type Sampling struct {
	// Recommended means that settings that are not given take the values that the model's publisher
	// recommends. Otherwise those settings are off, and the temperature is zero.
	Recommended bool `json:"-"`
	// Seed seeds the random choice of tokens, so the same request always gets the same reply.
	Seed int64 `json:"-"`

	Temperature Optional[float64] `json:"temperature,omitzero"`
	TopK        Optional[int]     `json:"top_k,omitzero"`
	TopP        Optional[float64] `json:"top_p,omitzero"`
	MinP        Optional[float64] `json:"min_p,omitzero"`
	TypicalP    Optional[float64] `json:"typical_p,omitzero"`

	// Infill adds llama.cpp's sampler for code, which joins tokens that begin alike, and ends the reply where that is likely enough.
	Infill bool `json:"-"`

	// RepeatLastN is how many of the latest tokens the three penalties apply to. A value of -1
	// means all of them.
	RepeatLastN      Optional[int]     `json:"repeat_last_n,omitzero"`
	RepeatPenalty    Optional[float64] `json:"repeat_penalty,omitzero"`
	PresencePenalty  Optional[float64] `json:"presence_penalty,omitzero"`
	FrequencyPenalty Optional[float64] `json:"frequency_penalty,omitzero"`

	// LogitBias maps a token's number to an amount that is added to its logit.
	LogitBias map[int]float64 `json:"logit_bias,omitzero"`
}

// Check returns a *RequestError if a setting is out of range.
func (s Sampling) Check() error {
	isShare := func(o Optional[float64]) bool { return o.Value >= 0 && o.Value <= 1 }
	sharesInRange := isShare(s.TopP) && isShare(s.MinP) && isShare(s.TypicalP)
	isModest := func(amount float64) bool { return math.Abs(amount) <= maxAmount }
	repeat := s.RepeatPenalty.Or(1)
	switch {
	case s.Temperature.Value < 0 || s.TopK.Value < 0:
		return Refuse("temperature and top_k cannot be negative")
	case !sharesInRange:
		return Refuse("top_p, min_p and typical_p must be from 0 to 1")
	case !isModest(s.Temperature.Value) || !isModest(s.PresencePenalty.Value) || !isModest(s.FrequencyPenalty.Value):
		return Refuse("temperature, presence_penalty and frequency_penalty must be numbers within %g of 0", maxAmount)
	case repeat <= 0:
		return Refuse("repeat_penalty must be above 0; 1 is no penalty")
	case !isModest(repeat) || !isModest(1/repeat):
		return Refuse("repeat_penalty must be from %g to %g; 1 is no penalty", 1/maxAmount, maxAmount)
	case s.RepeatLastN.Value < -1:
		return Refuse("repeat_last_n must be a number of tokens, or -1 for all")
	}
	for _, bias := range s.LogitBias {
		// A bias may be as low as it likes, since that only forbids its token.
		if !isModest(max(bias, 0)) {
			return Refuse("each logit_bias must be a number of at most %g", maxAmount)
		}
	}
	return nil
}

// Rounded returns the settings with a temperature of 0 in place of one that is next to it. Clients whose libraries leave
// out a zero send the smallest number that they can instead.
func (s Sampling) Rounded() Sampling {
	if s.Temperature.Value > 0 && s.Temperature.Value < minTemperature {
		s.Temperature.Value = 0
	}
	return s
}

// Optional is a setting for which zero and "not given" differ. In JSON it is its value, or null. A
// pointer would not work for this, because encoding/gob delivers a pointer to zero as nil.
type Optional[T any] struct {
	Value T
	Given bool
}

// Given returns an Optional that has a value.
func Given[T any](value T) Optional[T] { return Optional[T]{Value: value, Given: true} }

// Or returns the value if there is one, and otherwise fallback.
func (o Optional[T]) Or(fallback T) T {
	if o.Given {
		return o.Value
	}
	return fallback
}

// MarshalJSON implements json.Marshaler.
func (o Optional[T]) MarshalJSON() ([]byte, error) {
	if !o.Given {
		return []byte("null"), nil
	}
	return json.Marshal(o.Value)
}

// UnmarshalJSON implements json.Unmarshaler.
func (o *Optional[T]) UnmarshalJSON(raw []byte) error {
	o.Given = string(raw) != "null"
	return json.Unmarshal(raw, &o.Value)
}
