package api

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// Effort is how much a model should reason. In JSON it is any of the APIs' names for a level, or true or false.
type Effort engine.Effort

// IsOff reports whether the model is asked not to reason.
func (e Effort) IsOff() bool { return engine.Effort(e) == engine.EffortNone }

func (e *Effort) UnmarshalJSON(raw []byte) error {
	switch strings.Trim(string(raw), `"`) {
	case "null", "":
	case "none", "false":
		*e = Effort(engine.EffortNone)
	case "minimal", "low":
		*e = Effort(engine.EffortLow)
	case "true":
		*e = Effort(engine.EffortOn)
	case "medium":
		*e = Effort(engine.EffortMedium)
	case "high":
		*e = Effort(engine.EffortHigh)
	case "xhigh":
		*e = Effort(engine.EffortExtraHigh)
	case "max":
		*e = Effort(engine.EffortMax)
	default:
		return fmt.Errorf("%.20s is not a level of reasoning; use none, low, medium or high", raw)
	}
	return nil
}

// Thinking is a request's field "thinking" or "reasoning", as Anthropic, DeepSeek and OpenRouter define it. In JSON it may also
// be only a level, or true or false.
type Thinking struct {
	Type         string
	Enabled      Effort
	Level        Effort   `json:"effort"`
	BudgetTokens int      `json:"budget_tokens"`
	MaxTokens    int      `json:"max_tokens"`
	_            Harmless `fields:"display block_binding summary exclude"`
}

func (t *Thinking) UnmarshalJSON(raw []byte) error {
	if raw[0] != '{' {
		return t.Level.UnmarshalJSON(raw)
	}
	type plain Thinking
	return Unmarshal(raw, (*plain)(t))
}

// A budget of tokens for reasoning is a target, which a model can be told only as a level. These are the least budgets for the
// levels above the lowest.
const (
	mediumBudgetTokens = 4096
	highBudgetTokens   = 16384
)

// Effort returns the level of reasoning, given the one that the request names elsewhere. Turning reasoning off beats any level.
func (t Thinking) Effort(named engine.Effort) (engine.Effort, error) {
	budget := cmp.Or(t.BudgetTokens, t.MaxTokens)
	switch {
	case t.Type == "disabled" || t.Enabled.IsOff() || t.Level.IsOff():
		return engine.EffortNone, nil
	case t.Type != "" && t.Type != "adaptive" && t.Type != "enabled":
		return "", engine.Refuse("thinking of type %.20q is not supported; use enabled, disabled or adaptive", t.Type)
	case named != "" && named != engine.EffortOn:
		return named, nil
	case t.Level != "":
		return engine.Effort(t.Level), nil
	case budget == 0 && t.Type == "enabled":
		return engine.EffortOn, nil
	case budget == 0:
		return cmp.Or(named, engine.Effort(t.Enabled)), nil
	case budget >= highBudgetTokens:
		return engine.EffortHigh, nil
	case budget > 0 && budget < mediumBudgetTokens:
		return engine.EffortLow, nil
	}
	return engine.EffortMedium, nil
}
