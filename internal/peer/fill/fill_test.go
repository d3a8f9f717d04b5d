package fill

import (
	"math/rand/v2"
	"testing"
)

// chat plays a prompt and a reply in which each layer picks two experts for a token, and
// returns how many tokens of the reply it took for the fill to begin, or -1.
func chat(p *Policy, promptTokens, replyTokens int, pick func(layer int) int) (beganAt int) {
	pass := func(tokens int) {
		for layer := range p.shape.Layers {
			for range 2 * tokens {
				p.Used(p.shape.FirstExpert + layer*p.shape.Experts + pick(layer))
			}
		}
	}
	beganAt = -1
	p.TurnChanged()
	pass(promptTokens)
	for token := range replyTokens {
		if p.Token() && p.Slices() != nil && beganAt < 0 {
			beganAt = token
		}
		pass(1)
	}
	return beganAt
}

func TestOnlyAFlatlyRoutedModelIsFilled(t *testing.T) {
	for name, c := range map[string]struct {
		experts, hot int
		hotShare     float64
		want         bool
	}{
		"flat":                          {experts: 256, want: true},
		"a few hot experts":             {experts: 250, hot: 5, hotShare: 0.999},
		"a quarter of the model is hot": {experts: 16, hot: 4, hotShare: 0.9995},
	} {
		t.Run(name, func(t *testing.T) {
			rng := rand.New(rand.NewPCG(1, 2))
			p := New(Shape{FirstExpert: 10, Layers: 60, Experts: c.experts}, DefaultHorizonTokens)
			pick := func(int) int {
				if rng.Float64() < c.hotShare {
					return rng.IntN(c.hot)
				}
				return rng.IntN(c.experts)
			}
			beganAt := chat(p, 30, 200, pick)
			if c.want && beganAt != 1 || !c.want && beganAt >= 0 {
				t.Errorf("the fill began at token %d", beganAt)
			}
			if filled := p.Slices() != nil; filled != c.want {
				t.Errorf("filled: %v", filled)
			}
		})
	}
}

func TestAFirstPromptStartsTheFillWhileItUsesManyExperts(t *testing.T) {
	p := New(Shape{FirstExpert: 10, Layers: 8, Experts: 16}, DefaultHorizonTokens)
	p.TurnChanged()
	filling := false
	for layer, step := range []struct {
		picked int
		want   bool
	}{{3, false}, {4, true}, {3, true}, {2, false}, {16, true}} {
		review := false
		for expert := range step.picked {
			review = p.Used(10+16*layer+expert) || review
		}
		if review {
			filling = p.Slices() != nil
		}
		if filling != step.want {
			t.Errorf("after layer %d, filling is %v", layer, filling)
		}
	}
	// The reply needs nothing new, which ends the fill.
	if p.Token(); !p.Token() || p.Slices() != nil {
		t.Error("the prompt's verdict outlasted a token of the reply")
	}
}

func TestAPromptThatGetsNoReplyLeavesNoFill(t *testing.T) {
	p := New(Shape{Layers: 8, Experts: 16}, DefaultHorizonTokens)
	p.TurnChanged()
	for expert := range 16 {
		p.Used(expert)
	}
	if p.Slices() == nil {
		t.Fatal("a prompt that used a whole layer started no fill")
	}
	if p.TurnChanged(); p.Slices() != nil {
		t.Error("the fill outlasted the turn")
	}
}
