package web

import (
	"testing"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/metadata"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

func TestThePublicPageSuggestsAModelThatChats(t *testing.T) {
	library, err := metadata.Open(t.TempDir(), catalog.Invite{})
	if err != nil {
		t.Fatal(err)
	}
	signed := catalog.Catalog{Models: []catalog.Model{
		{Name: "seer-mmproj", Facts: gguf.Facts{Purpose: gguf.Projecting}}, {Name: "embedder", Facts: gguf.Facts{Purpose: gguf.Embedding}}, {Name: "seer"},
	}}
	if s := summarise(signed, library, wire.Status{}); s.Suggested != "seer" || len(s.Models) != 2 {
		t.Errorf("the page suggests %q, and lists %d models", s.Suggested, len(s.Models))
	}
}
