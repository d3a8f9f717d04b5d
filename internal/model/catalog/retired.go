package catalog

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// MaxRetired is how many retired versions a catalogue names of the operator's, and how many of all publishers' together. Readers accept more, so that it can be raised.
const MaxRetired = 256

// A RetiredVersion is a version of a model that the catalogue once listed, and lists no longer.
type RetiredVersion struct {
	Name     string        `json:"name"`
	Manifest manifest.Hash `json:"manifest"`
	// WithdrawnIn is zero for a version that has only been replaced. Otherwise it is the version of the catalogue that withdrew
	// it. That tells one withdrawal from another, but not which came first, since the two sides of a fork count their versions apart.
	WithdrawnIn uint64 `json:"withdrawn_in,omitzero"`
	// ByPublisher means that a publisher had listed it, and not the operator.
	ByPublisher bool `json:"by_publisher,omitzero"`
}

// RetiredVersion finds a retired version by the hash of its manifest.
func (c Catalog) RetiredVersion(h manifest.Hash) (RetiredVersion, bool) {
	if i := slices.IndexFunc(c.Retired, func(r RetiredVersion) bool { return r.Manifest == h }); i >= 0 {
		return c.Retired[i], true
	}
	return RetiredVersion{}, false
}

// Withdraws reports whether the catalogue names a manifest as withdrawn.
func (c Catalog) Withdraws(h manifest.Hash) bool {
	retired, _ := c.RetiredVersion(h)
	return retired.WithdrawnIn != 0
}

// HasSuccessor reports whether a version that is no longer listed has given way to one that is. A later model that only reuses its
// name is none. If the catalogue does not name the version as retired, listedIn decides, which is the last catalogue known to list it.
func (c Catalog) HasSuccessor(name string, h manifest.Hash, listedIn uint64) bool {
	entry, named := c.Named(name)
	if retired, known := c.RetiredVersion(h); known {
		return named && retired.WithdrawnIn == 0
	}
	return named && listedIn >= entry.NameReusedIn
}
