package metadata

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// OpenReleased is like Open, but the Store knows nothing of a model until the operator has released it. A chatter uses it, so that
// it has no way to list, run or fetch a staged model.
func OpenReleased(dir string, invite catalog.Invite) (*Store, error) {
	return open(folder{dir: dir, releasedOnly: true}, invite)
}

// verify is catalog.Verify, for a catalogue that may become the Store's own.
func (f *folder) verify(envelope []byte, root catalog.Key) (catalog.Catalog, error) {
	c, err := catalog.Verify(envelope, root)
	if f.releasedOnly {
		c.Staged = nil
	}
	return c, err
}

// WithKey returns the manifest that another node has asked for, if this node has it. See catalog.Catalog.ManifestKey.
func (l *Store) WithKey(key string) (*manifest.Manifest, bool) {
	s := l.current.Load()
	entry, ok := s.catalog.WithManifestKey(key)
	if !ok {
		return nil, false
	}
	return s.model(entry.ID())
}

// OnlyStaged reports whether a slice is known to be in a staged model, and in no released one.
func (l *Store) OnlyStaged(h manifest.Hash) bool {
	s := l.current.Load()
	mayHaveIt := func(entry catalog.Model) bool {
		m, known := s.model(entry.ID())
		return !known || m.Contains(h)
	}
	listed := slices.ContainsFunc(s.models, func(m *manifest.Manifest) bool { return m.Contains(h) })
	return listed && !slices.ContainsFunc(s.catalog.Models, mayHaveIt)
}
