package metadata

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Retired is a version of a model that the operator has replaced or withdrawn. Peers no longer
// exchange its slices, but the ones already on this machine can still be used.
type Retired struct {
	*manifest.Manifest
	// Since is when this node learnt that the version was retired.
	Since time.Time

	// envelope is the last signed catalogue that listed the manifest. It proves that the operator
	// published the manifest.
	envelope []byte
	// listedIn is the version of the last catalogue that listed the manifest.
	listedIn uint64
	// listedBy is the key that signed the last catalogue that listed the manifest.
	listedBy catalog.Key
}

// Disowned reports whether a retired manifest may have been published by a thief, because the
// catalogue that listed it was signed with a stolen key.
func (l *Store) Disowned(h manifest.Hash) bool {
	s := l.current.Load()
	return slices.ContainsFunc(s.retired, func(r Retired) bool { return r.Hash() == h && s.catalog.Disowns(h, r.listedBy) })
}

// Retired returns the retired manifests, most recently listed first. The caller must not change the
// list.
func (l *Store) Retired() []Retired { return l.current.Load().retired }

// Versions returns all of this node's manifests for the model with a given name: first the one that
// is listed, and then the retired ones, newest first.
func (l *Store) Versions(name string) []*manifest.Manifest {
	return slices.DeleteFunc(l.All(), func(m *manifest.Manifest) bool { return m.Name() != name })
}

// All returns all of this node's manifests: first the listed ones, and then the retired ones,
// newest first.
func (l *Store) All() []*manifest.Manifest { return l.current.Load().all() }

func (s *state) all() []*manifest.Manifest {
	all := slices.Clone(s.models)
	for _, r := range s.retired {
		all = append(all, r.Manifest)
	}
	return all
}

// Forget deletes a retired manifest. It does nothing if the catalogue still lists the manifest.
func (l *Store) Forget(id manifest.ModelID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := *l.current.Load()
	i := slices.IndexFunc(s.retired, func(r Retired) bool { return r.ID() == id })
	if i < 0 {
		return
	}
	l.folder.remove(retiredFile(s.retired[i].Hash()))
	l.folder.remove(manifestFile(s.retired[i].Hash()))
	s.retired = slices.Delete(slices.Clone(s.retired), i, i+1)
	// The error from saving is ignored. Forgetting a manifest adds nothing that needs saving, and
	// the next Offer or Add reports any earlier write that still fails.
	_ = l.replace(&s)
}

// retirement is the record that is saved beside a retired manifest, in a file that ends in
// retiredSuffix.
type retirement struct {
	Manifest manifest.Hash `json:"manifest"`
	Since    time.Time     `json:"since"`
	Envelope []byte        `json:"envelope"`
}

func (r Retired) record() []byte {
	// The error is ignored, because marshalling this record can fail only for a time after the year
	// 9999.
	data, _ := json.Marshal(retirement{r.Hash(), r.Since.UTC(), r.envelope})
	return data
}

// loadRetired loads the retirement record in a file, and its manifest. It accepts them only if the
// record proves that the operator once listed the manifest, and the catalogue in s no longer does.
func (f *folder) loadRetired(name string, s *state) (Retired, bool) {
	var record retirement
	if json.Unmarshal(f.read(name), &record) != nil || name != retiredFile(record.Manifest) {
		return Retired{}, false
	}
	then, err := catalog.Verify(record.Envelope, s.catalog.Root)
	onceListed := err == nil && lists(then, record.Manifest)
	if !onceListed || lists(s.catalog, record.Manifest) {
		return Retired{}, false
	}
	m, ok := f.loadManifest(record.Manifest)
	return Retired{Manifest: m, Since: record.Since, envelope: record.Envelope, listedIn: then.Version, listedBy: then.Key}, ok
}

func lists(c catalog.Catalog, h manifest.Hash) bool {
	entry, ok := c.Model(h.ModelID())
	return ok && entry.Manifest == h
}
