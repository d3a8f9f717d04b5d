package donor

import (
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

func TestAChosenNameCoversItsTagsAndItsProjector(t *testing.T) {
	var signed catalog.Catalog
	for name, facts := range map[string]gguf.Facts{"m:Q4": {Projector: "eyes@1"}, "m:Q8": {Projector: "eyes@1"}, "eyes": {Purpose: gguf.Projecting}, "mm": {}} {
		signed.Models = append(signed.Models, catalog.Model{Name: name, Manifest: manifest.Sum([]byte(name)), Facts: facts})
	}
	for _, test := range []struct{ only, except, leftOut string }{
		{"m", "", "mm"},
		{"m:Q4", "", "m:Q8 mm"},
		{"", "m", "m:Q4 m:Q8 eyes"},
		{"", "m:Q8", "m:Q8"},
		{"m", "eyes", "eyes mm"},
	} {
		choice := Choice{Only: strings.Fields(test.only), Except: strings.Fields(test.except)}
		var got []string
		for _, id := range choice.unwanted(signed) {
			m, _ := signed.Model(id)
			got = append(got, m.Name)
		}
		if want := strings.Fields(test.leftOut); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(want))) || len(choice.unknown(signed)) > 0 {
			t.Errorf("%+v leaves out %v, and does not know %v", test, got, choice.unknown(signed))
		}
	}
}
