package metadata

import (
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// stagedSuffix ends the name of an empty file, which says that a manifest was added before its release.
const stagedSuffix = ".staged"

// OpenReleased is like Open, for a chatter. A staged model is not Missing, but its manifest may be added, so that its slices can be
// fetched and served. Such a manifest is among the Versions only once the operator has released it, and a cancelled one never retires.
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

// stagedIn returns the entries that verify has left out of a catalogue.
func (f *folder) stagedIn(envelope []byte, root catalog.Key) []catalog.Model {
	if !f.releasedOnly {
		return nil
	}
	c, _ := catalog.Verify(envelope, root) // An envelope that is not genuine has none.
	return c.Staged
}

// loadUnreleased adds to s the manifests that were added before their release, and that its catalogue does not offer.
func (f *folder) loadUnreleased(s *state) {
	s.staged = f.stagedIn(s.envelope, s.catalog.Root)
	for _, file := range f.list() {
		if h, suffix := parseName(file.Name()); suffix == stagedSuffix && f.releasedOnly && !lists(s.catalog, h) {
			if m, ok := f.loadManifest(h); ok {
				s.unreleased = append(s.unreleased, m)
				f.saved[file.Name()] = true
			}
		}
	}
}

// fullCatalog returns the catalogue with the entries that verify has left out.
func (s *state) fullCatalog() catalog.Catalog {
	c := s.catalog
	if s.staged != nil {
		c.Staged = s.staged
	}
	return c
}

// isStaged reports whether a version is among the entries that verify has left out.
func (s *state) isStaged(h manifest.Hash) bool {
	return slices.ContainsFunc(s.staged, func(entry catalog.Model) bool { return entry.Manifest == h })
}

// listed returns the manifests whose slices the swarm moves: the released ones, and the staged ones.
func (s *state) listed() []*manifest.Manifest {
	listed := slices.Clip(s.models)
	for _, m := range s.unreleased {
		if s.isStaged(m.Hash()) {
			listed = append(listed, m)
		}
	}
	return listed
}

// WithKey returns the manifest that another node has asked for, if this node has it. See catalog.Catalog.ManifestKey.
func (l *Store) WithKey(key string) (*manifest.Manifest, bool) {
	s := l.current.Load()
	entry, ok := s.fullCatalog().WithManifestKey(key)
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
