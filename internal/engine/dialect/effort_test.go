package dialect

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

func TestATemplateIsGivenTheNearestLevelThatItAccepts(t *testing.T) {
	for accepted, wants := range map[string]map[engine.Effort]string{
		"'low', 'medium', 'xhigh'":      {"none": "low", "low": "low", "medium": "medium", "high": "xhigh", "max": "xhigh"},
		"'off', 'low', 'high', 'xhigh'": {"none": "off", "low": "low", "medium": "high", "high": "high"},
		"'low', 'medium'":               {"high": "medium", "max": "medium"},
	} {
		for _, variable := range []string{"reasoning_effort", "reasoning_strength"} {
			source := "{% set level = " + variable + " | default('low') %}{% if level not in (" + accepted + ") %}{{ raise_exception('no') }}{% endif %}{{ level }}"
			for asked, want := range wants {
				if got := begin(t, source, engine.Request{Messages: hello, Effort: asked}).Prompt; got != want {
					t.Errorf("of %s in %s, %s gave %s, want %s", accepted, variable, asked, got, want)
				}
			}
		}
	}
}
