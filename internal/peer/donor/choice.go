package donor

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A Choice says of which models the owner wants copies, by name, so that it covers later versions too. The zero value is all of them.
// It decides only what is fetched: a copy that is already here may be a last one.
type Choice struct {
	// Only, unless it is empty, names the models that are wanted. Except names some that are not.
	Only, Except []string
}

// Wants reports whether the owner wants copies of the model with a name.
func (c Choice) Wants(name string) bool {
	named := len(c.Only) == 0 || slices.Contains(c.Only, name)
	return named && !slices.Contains(c.Except, name)
}

// unwanted returns the released and staged models of a catalogue that the owner leaves out.
func (c Choice) unwanted(signed catalog.Catalog) (models []manifest.ModelID) {
	if len(c.Only)+len(c.Except) == 0 {
		return nil
	}
	for _, m := range signed.All() {
		if !c.Wants(m.Name) {
			models = append(models, m.ID())
		}
	}
	return models
}

// unknown returns the chosen names that a catalogue does not have, which may be mistyped.
func (c Choice) unknown(signed catalog.Catalog) []string {
	return slices.DeleteFunc(slices.Concat(c.Only, c.Except), func(name string) bool {
		return slices.ContainsFunc(signed.All(), func(m catalog.Model) bool { return m.Name == name })
	})
}
