package presets

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
)

func TestAPresetKeepsItsNameWhenAModelGetsIt(t *testing.T) {
	set := Set{"q": {Model: "q:Q4", System: "Be brief."}, "elsewhere": {Model: "absent", System: "Be brief."}}
	known := func() []string { return []string{"q:Q4@1111", "q@2222", "elsewhere@3333"} }
	for asked, want := range map[string]string{"q": "q:Q4", "q~1111": "q:Q4~1111", "q~2222": "q~2222", "q@2222": "q@2222", "elsewhere": "elsewhere"} {
		if got, preset := set.Resolve(asked, known); got != want || (preset.System != "") != (got != asked) {
			t.Errorf("%s stands for %s with %+v, want %s", asked, got, preset, want)
		}
	}
}

func TestOnlyAClientsOwnSystemMessageDisplacesAPresets(t *testing.T) {
	for want, req := range map[string]engine.Request{
		"In French.\n\nBe brief.": {Messages: []engine.Message{{Role: "system", Content: "Be brief."}}, SystemIsAdded: true},
		"In French.":              {Messages: []engine.Message{{Role: "system"}}},
		"In German.":              {Messages: []engine.Message{{Role: "system", Content: "In German."}}},
	} {
		if got := (Preset{System: "In French."}).Apply(req).Messages; len(got) != 1 || got[0].Content != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
