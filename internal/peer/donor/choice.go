package donor

import (
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/gguf"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// A Choice says of which models the owner wants copies, by name, so that it covers later versions too. The zero value is all of them.
// It decides only what is fetched: a copy that is already here may be a last one.
type Choice struct {
	// Only, unless it is empty, names the models that are wanted. Except names some that are not.
	Only, Except []string
}

// names reports whether a list has a model's name, or that name without its tag.
func names(list []string, model string) bool {
	bare, _, _ := strings.Cut(model, ":")
	return slices.Contains(list, model) || slices.Contains(list, bare)
}

// Wants reports whether the owner wants copies of the model with a name. A chosen name that has no tag stands for all of its tags.
func (c Choice) Wants(name string) bool {
	named := len(c.Only) == 0 || names(c.Only, name)
	return named && !names(c.Except, name)
}

// wantsEntry is like Wants, but a projector goes with the models that see by it, unless the owner has named the projector itself.
func (c Choice) wantsEntry(name string, users []string) bool {
	isNamed := slices.Contains(c.Only, name) || slices.Contains(c.Except, name)
	if isNamed || users == nil {
		return c.Wants(name)
	}
	return slices.ContainsFunc(users, c.Wants)
}

// unwanted returns the released and staged models of a catalogue that the owner leaves out.
func (c Choice) unwanted(signed catalog.Catalog) (models []manifest.ModelID) {
	if len(c.Only)+len(c.Except) == 0 {
		return nil
	}
	all := signed.All()
	for _, m := range all {
		var users []string
		for i := 0; m.Facts.Purpose == gguf.Projecting && i < len(all); i++ {
			if strings.HasPrefix(all[i].Facts.Projector, m.Name+"@") {
				users = append(users, all[i].Name)
			}
		}
		if !c.wantsEntry(m.Name, users) {
			models = append(models, m.ID())
		}
	}
	return models
}

// unknown returns the chosen names that a catalogue does not have, which may be mistyped.
func (c Choice) unknown(signed catalog.Catalog) []string {
	return slices.DeleteFunc(slices.Concat(c.Only, c.Except), func(name string) bool {
		return slices.ContainsFunc(signed.All(), func(m catalog.Model) bool { return names([]string{name}, m.Name) })
	})
}
