package publish

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Describe edits the description and licence that the catalogue gives for a model, by calling
// change on them.
func (f *Folder) Describe(name string, change func(*catalog.About)) error {
	return f.update(func(c *catalog.Catalog) error {
		i := slices.IndexFunc(c.Models, func(m catalog.Model) bool { return m.Name == name })
		if i < 0 {
			return fmt.Errorf("unknown model %q: it is not in the catalogue", name)
		}
		change(&c.Models[i].About)
		return nil
	})
}

// about returns the description and licence for a newly published model. It keeps those of the
// version being replaced, and fills any that are empty from the model's own metadata.
func about(said catalog.About, metadata gguf.Metadata) catalog.About {
	description, _ := metadata.String("general.description")
	license, _ := metadata.String("general.license")
	filled := catalog.About{Description: cmp.Or(said.Description, description), License: cmp.Or(said.License, license)}
	if filled.Check() != nil {
		return said
	}
	return filled
}
