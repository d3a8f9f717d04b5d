package synth

import "github.com/kestrel-commons/kestrel/internal/engine"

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

// isGreedy reports whether the settings leave only the likeliest token to choose.
func isGreedy(s engine.Sampling) bool {
	return s.Temperature.Value <= 0 || s.TopK.Value == 1 || s.TopP == engine.Given(0.0) || s.MinP.Value == 1
}
