package metadata

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

// Retired is a version of a model that the operator has replaced or withdrawn.
// The swarm no longer trades its slices, but those on this machine still work.
type Retired struct {
	*manifest.Manifest
	Since time.Time // when this node heard

	// envelope is the last catalogue that listed the manifest, and is the proof that it was signed.
	envelope []byte
	listedIn uint64      // that catalogue's version
	listedBy catalog.Key // the key that signed that catalogue
}

// Disowned reports whether a manifest is retired, and only a signing key that was stolen vouches for it.
func (l *Store) Disowned(h manifest.Hash) bool {
	s := l.current.Load()
	return slices.ContainsFunc(s.retired, func(r Retired) bool { return r.Hash() == h && s.catalog.Disowns(h, r.listedBy) })
}

// Retired returns the retired manifests, the last to be listed first. The caller must not change the list.
func (l *Store) Retired() []Retired { return l.current.Load().retired }

// Versions returns the manifests at hand that bear a name: the listed one, and then the retired ones, newest first.
func (l *Store) Versions(name string) []*manifest.Manifest {
	return slices.DeleteFunc(l.All(), func(m *manifest.Manifest) bool { return m.Name() != name })
}

// All returns the manifests at hand: the listed ones, and then the retired ones, newest first.
func (l *Store) All() []*manifest.Manifest { return l.current.Load().all() }

func (s *state) all() []*manifest.Manifest {
	all := slices.Clone(s.models)
	for _, r := range s.retired {
		all = append(all, r.Manifest)
	}
	return all
}

// Forget deletes a manifest if it is retired.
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
	_ = l.replace(&s) // this adds nothing to save, and the next Offer or Add reports what is still unsaved
}

// retirement is the content of a retired manifest's second file.
type retirement struct {
	Manifest manifest.Hash `json:"manifest"`
	Since    time.Time     `json:"since"`
	Envelope []byte        `json:"envelope"`
}

func (r Retired) record() []byte {
	data, _ := json.Marshal(retirement{r.Hash(), r.Since.UTC(), r.envelope}) // it fails only after the year 9999
	return data
}

// loadRetired reads a retirement, and takes it if s's operator once listed the manifest, and does not now.
func (f *folder) loadRetired(name string, s *state) (Retired, bool) {
	var record retirement
	if json.Unmarshal(f.read(name), &record) != nil || name != retiredFile(record.Manifest) {
		return Retired{}, false
	}
	then, err := catalog.Verify(record.Envelope, s.catalog.Root)
	if err != nil || !lists(then, record.Manifest) || lists(s.catalog, record.Manifest) {
		return Retired{}, false
	}
	m, ok := f.loadManifest(record.Manifest)
	return Retired{Manifest: m, Since: record.Since, envelope: record.Envelope, listedIn: then.Version, listedBy: then.Key}, ok
}

func lists(c catalog.Catalog, h manifest.Hash) bool {
	entry, ok := c.Model(h.ModelID())
	return ok && entry.Manifest == h
}
