package presets

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/node/inventory"
)

func TestANameWithoutItsTag(t *testing.T) {
	// A star marks a model that has weights on this machine.
	for swarm, want := range map[string]string{
		"m:Q4_K_M m":         "m <nil>",
		"mm:Q4_K_M":          "m <nil>",
		"m:Q8_0":             "m:Q8_0 <nil>",
		"m:Q8_0 m:q4_k_m":    "m:q4_k_m <nil>",
		"m:Q4_K_M m:Q3_K_M":  "m:Q3_K_M <nil>",
		"m:Q8_0* m:Q4_K_M":   "m:Q8_0 <nil>",
		"m:Q4_K_M m:latest":  "m:latest <nil>",
		"m:Q8_0 m:Q2_K n:F8": "choose one of m:Q8_0, m:Q2_K",
	} {
		var models []inventory.Model
		for name := range strings.FieldsSeq(swarm) {
			models = append(models, inventory.Model{Model: catalog.Model{Name: strings.TrimSuffix(name, "*")}, LocalBytes: int64(strings.Count(name, "*"))})
		}
		if got := fmt.Sprintln(chooseTag(models, "m", []string{"m:Q3_K_M"})); !strings.HasSuffix(" "+got, " "+want+"\n") {
			t.Errorf("among %s, got %q; want %q", swarm, got, want)
		}
	}
}

func TestANameWithoutItsTagTakesWhatWorksOffline(t *testing.T) {
	version := func(tag, retired string, localBytes int64) inventory.Model {
		return inventory.Model{Model: catalog.Model{Name: "m:" + tag, Bytes: 10}, Retired: retired, LocalBytes: localBytes}
	}
	for want, models := range map[string][]inventory.Model{
		"m:complete":  {version("Q4_K_M", "", 1), version("complete", "", 10)},
		"m:withdrawn": {version("Q4_K_M", "", 0), version("withdrawn", inventory.Withdrawn, 10)},
		"m:listed":    {version("listed", "", 0), version("partial", inventory.Withdrawn, 9), version("stolen", inventory.Disowned, 10)},
	} {
		set := Set{"m": {Model: "m", System: "Be brief.", ContextTokens: 512}}
		model, preset := set.Resolve("m", nil)
		if got, preset, err := set.CompleteTag(model, preset, models); got != want || preset.System == "" || set.ContextOf(got, func(string) bool { return false }) != 512 {
			t.Errorf("got %s with %+v, %v; want %s with the preset and its context", got, preset, err, want)
		}
	}
}

func TestAProjectorIsNoTagOfItsModel(t *testing.T) {
	models := []inventory.Model{{Model: catalog.Model{Name: "v:Q8_0-mmproj", Facts: gguf.Facts{Purpose: gguf.Projecting}}}, {Model: catalog.Model{Name: "v:Q8_0"}}}
	if got, _, err := (Set{}).CompleteTag("v", Preset{}, models); got != "v:Q8_0" || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestAPresetGivesNoContextToAnotherModelThatHasATag(t *testing.T) {
	if got := (Set{"quick": {Model: "m", ContextTokens: 256}}).ContextOf("m:big", func(name string) bool { return name == "m" }); got != 0 {
		t.Errorf("m:big gets the context %d of m's preset", got)
	}
}
