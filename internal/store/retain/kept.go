package retain

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Kept lists the versions of models that a cache's owner has asked to keep. A Cache gives no permit for a slice of theirs, whatever
// room is lacking. A Kept is never changed once it has been made.
type Kept []*manifest.Manifest

// Covers reports whether a slice is part of a kept version.
func (k Kept) Covers(slice manifest.Hash) bool {
	return slices.ContainsFunc(k, func(m *manifest.Manifest) bool { return m.Contains(slice) })
}

// Has reports whether a version is kept.
func (k Kept) Has(version *manifest.Manifest) bool {
	return slices.ContainsFunc(k, func(m *manifest.Manifest) bool { return m.Hash() == version.Hash() })
}

// Without returns the versions that stay kept when the owner gives some up.
func (k Kept) Without(givenUp ...*manifest.Manifest) Kept {
	return slices.DeleteFunc(slices.Clone(k), Kept(givenUp).Has)
}
