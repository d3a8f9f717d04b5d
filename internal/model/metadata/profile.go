package metadata

import (
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

const profileSuffix = ".profile"

// Profiles holds a Store's usage profiles. One travels with its model's manifest, and the catalogue has only its digest, so a node
// gets those of the models that it uses, and no others. A profile is advice, and nothing waits for one.
type Profiles struct {
	store    *Store
	byDigest sync.Map
}

// Of returns the encoded usage profile of a listed model, or nil if it has none, or this node lacks it.
func (p *Profiles) Of(id manifest.ModelID) []byte {
	c := p.store.Catalog()
	entry, _ := c.Model(id)
	if encoded, found := p.byDigest.Load(entry.Profile); found {
		return encoded.([]byte)
	}
	return c.Profiles[entry.Manifest]
}

// Lacks reports whether the catalogue gives a model a profile that this node does not have.
func (p *Profiles) Lacks(entry catalog.Model) bool {
	_, found := p.byDigest.Load(entry.Profile)
	return entry.Profile != "" && !found
}

// Message returns the message that passes a manifest on, with its profile.
func (p *Profiles) Message(m *manifest.Manifest) *wire.Manifest {
	return &wire.Manifest{Raw: m.Raw(), Profile: p.Of(m.ID())}
}

// Take is like Store.Add, for a message. It also keeps the message's profile, if that is the one that the catalogue names.
func (p *Profiles) Take(m *wire.Manifest) (*manifest.Manifest, error) {
	if entry, _ := p.store.Catalog().Model(manifest.Sum(m.Raw).ModelID()); entry.Profile == catalog.ProfileDigest(m.Profile) {
		p.Add(m.Profile)
	}
	return p.store.Add(m.Raw)
}

// Add keeps a profile for as long as the catalogues that follow name it.
func (p *Profiles) Add(encoded []byte) {
	if len(encoded) == 0 {
		return
	}
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	digest := catalog.ProfileDigest(encoded)
	if _, had := p.byDigest.LoadOrStore(digest, slices.Clone(encoded)); !had {
		_ = p.store.folder.write(digest+profileSuffix, encoded) // One that cannot be saved serves until the next start.
	}
}

// load reads the profiles that c names, and deletes all others.
func (p *Profiles) load(c catalog.Catalog) {
	named := make(map[string]bool)
	for _, entry := range c.All() {
		named[entry.Profile] = true
	}
	for _, file := range p.store.folder.list() {
		digest, isProfile := strings.CutSuffix(file.Name(), profileSuffix)
		switch _, loaded := p.byDigest.Load(digest); {
		case isProfile && !named[digest]:
			p.byDigest.Delete(digest)
			p.store.folder.remove(file.Name())
		case isProfile && !loaded:
			if encoded := p.store.folder.read(file.Name()); catalog.ProfileDigest(encoded) == digest {
				p.byDigest.Store(digest, encoded)
			}
		}
	}
}
