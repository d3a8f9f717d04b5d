package publish

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
)

// Describe lets change rewrite what the catalogue says of a model.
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

// about returns what was said of the version that s replaces, with any gaps filled from the model's own header.
func (s *Source) about(said catalog.About) catalog.About {
	model, err := gguf.OpenModel(s.Paths[0])
	if err != nil {
		return said
	}
	defer model.Close()
	description, _ := model[0].Metadata.String("general.description")
	license, _ := model[0].Metadata.String("general.license")
	filled := catalog.About{Description: cmp.Or(said.Description, description), License: cmp.Or(said.License, license)}
	if filled.Check() != nil {
		return said
	}
	return filled
}
