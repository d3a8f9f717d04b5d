package synth

import (
	"cmp"
	"math"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// checkSampling refuses the settings that change the odds of certain tokens, since a synthetic model has no vocabulary.
func checkSampling(s engine.Sampling) error {
	refuse := func(field string) error {
		return engine.Refuse("a synthetic model has no vocabulary, so it cannot apply %s; leave that out of the request", field)
	}
	switch {
	case len(s.LogitBias) > 0:
		return refuse("logit_bias")
	case s.RepeatLastN == engine.Given(0):
		return nil
	case s.RepeatPenalty.Or(1) != 1:
		return refuse("repeat_penalty")
	case s.PresencePenalty.Value != 0:
		return refuse("presence_penalty")
	case s.FrequencyPenalty.Value != 0:
		return refuse("frequency_penalty")
	}
	return nil
}

// likelyReplies is how many replies top_p and typical_p take their share of.
const likelyReplies = 1 << 16

// draw returns the state that sets a sampled reply apart from the greedy one, for which it is zero. A synthetic model draws a whole
// reply at once. All are about equally likely, and the greedy one comes first, so the settings only limit how many there are.
func draw(s engine.Sampling) state {
	if s.Rounded().Temperature.Value <= 0 || s.MinP.Value == 1 {
		return 0
	}
	choice := uint64(s.Seed)
	if share := s.TopP.Or(1) * cmp.Or(s.TypicalP.Value, 1); share < 1 || s.TopK.Value > 0 {
		choices := min(cmp.Or(s.TopK.Value, likelyReplies), likelyReplies)
		if choice %= uint64(max(math.Ceil(share*float64(choices)), 1)); choice == 0 {
			return 0
		}
	}
	return state(choice).mix(golden)
}
