package catalog

import (
	"slices"
	"strings"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// All returns every model that donors keep: the released ones, and then the staged ones.
func (c Catalog) All() []Model { return slices.Concat(c.Models, c.Staged) }

// IsReleased reports whether the catalogue offers a version of a model to chatters.
func (c Catalog) IsReleased(id manifest.ModelID) bool {
	_, found := find(c.Models, hasID(id))
	return found
}

// IsStaged reports whether a version of a model is waiting for its release.
func (c Catalog) IsStaged(id manifest.ModelID) bool {
	_, found := find(c.Staged, hasID(id))
	return found
}

// StagedNamed finds a staged model by name.
func (c Catalog) StagedNamed(name string) (Model, bool) {
	return find(c.Staged, func(m *Model) bool { return m.Name == name })
}

// ManifestKey returns the name by which one node asks another for a model's manifest. A staged model is asked for by its hash,
// since its name may stand for the version that it is to replace.
func (c Catalog) ManifestKey(m Model) string {
	if c.IsReleased(m.ID()) {
		return m.Name
	}
	return hashKey(m)
}

// WithManifestKey finds the model for which some catalogue's ManifestKey has returned key.
func (c Catalog) WithManifestKey(key string) (Model, bool) {
	if m, ok := c.Named(key); ok {
		return m, true
	}
	var h manifest.Hash
	_ = h.UnmarshalText([]byte(strings.TrimPrefix(key, "@"))) // Any other key gives a hash that is not listed.
	m, _ := c.Model(h.ModelID())
	return m, m.Name != "" && hashKey(m) == key
}

// hashKey returns a key that is no model's name, since names cannot have an @.
func hashKey(m Model) string { return "@" + m.Manifest.String() }
