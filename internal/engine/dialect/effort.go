package dialect

// Templates know different levels of reasoning. Some raise an error for the others, and some take them for their highest. This
// file finds out which by rendering each.

import (
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

// effortOff is some templates' word for engine.EffortNone.
const effortOff engine.Effort = "off"

// levels lists the levels of reasoning, the lowest first.
var levels = []engine.Effort{engine.EffortLow, engine.EffortMedium, engine.EffortHigh, engine.EffortExtraHigh, engine.EffortMax}

// efforts says what a template does with each level of reasoning.
type efforts struct {
	// known has the levels that the template treats otherwise than a made-up word, and refused those for which it raises an error.
	known, refused map[engine.Effort]bool
	// omitsNone means that the template turns reasoning off only if it is given no level.
	omitsNone bool
	// needsLevel means that the template turns reasoning on only if it is given a level.
	needsLevel bool
	// alwaysReasons means that the template raises an error if it is told not to reason, whatever the level.
	alwaysReasons bool
}

func (t *Template) learnEfforts() {
	hello := []engine.Message{{Role: "user", Content: "Hello"}}
	e := &t.efforts
	e.known = make(map[engine.Effort]bool)
	e.refused = make(map[engine.Effort]bool)
	for _, level := range append([]engine.Effort{engine.EffortNone, effortOff}, levels...) {
		req := engine.Request{Effort: engine.EffortNone}
		if slices.Contains(levels, level) {
			req.Effort = level
		}
		prompt, err := t.renderAt(level, req, hello)
		madeUp, _ := t.renderAt(probe, req, hello)
		e.refused[level] = err != nil
		e.known[level] = err == nil && !strings.EqualFold(prompt, strings.ReplaceAll(strings.ToLower(madeUp), probe, string(level)))
	}
	opensReasoning := func() bool {
		prompt, err := t.render(engine.Request{Effort: engine.EffortNone}, hello)
		return err != nil || openingOfReasoning(prompt) != ""
	}
	if opensReasoning() {
		e.omitsNone = true
		e.omitsNone = !opensReasoning()
	}
	off, offErr := t.render(engine.Request{Effort: engine.EffortNone}, hello)
	on, err := t.render(engine.Request{Effort: engine.EffortOn}, hello)
	e.needsLevel = err != nil || on == off
	_, lowErr := t.render(engine.Request{Effort: engine.EffortLow}, hello)
	e.alwaysReasons = offErr != nil && lowErr == nil
}

// levelFor returns the level of reasoning to ask the template for, if any. If the template refuses the best one, that is the next
// above that it accepts, or else the next below.
func (t *Template) levelFor(effort engine.Effort) engine.Effort {
	best := t.bestLevel(effort)
	at := slices.Index(levels, best)
	if at < 0 {
		return best
	}
	below := slices.Clone(levels[:at])
	slices.Reverse(below)
	for _, level := range slices.Concat(levels[at:], below) {
		if !t.efforts.refused[level] {
			return level
		}
	}
	return best
}

func (t *Template) bestLevel(effort engine.Effort) engine.Effort {
	e := t.efforts
	switch {
	case effort == engine.EffortOn && e.needsLevel:
		return t.bestLevel(engine.EffortMedium)
	case effort == "", effort == engine.EffortOn, effort == engine.EffortNone && e.omitsNone:
		return ""
	case effort == engine.EffortExtraHigh || effort == engine.EffortMax:
		// A template may have its highest level only as a default, which no rendering tells from a made-up word.
		for _, level := range []string{string(effort), "max", "xhigh"} {
			if strings.Contains(t.source, "'"+level+"'") || strings.Contains(t.source, `"`+level+`"`) {
				return engine.Effort(level)
			}
		}
		return engine.EffortHigh
	case e.known[effort]:
		return effort
	case effort == engine.EffortNone && e.known[effortOff]:
		return effortOff
	case effort == engine.EffortNone:
		// Some models always reason.
		return engine.EffortLow
	case e.known[engine.EffortHigh]:
		return engine.EffortHigh
	}
	return effort
}
