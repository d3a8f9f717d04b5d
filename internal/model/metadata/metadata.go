// Package metadata keeps a node's catalogue and manifests, on disk and in memory.
//
// It is the gate through which both enter a node: whatever it returns has been
// traced to the operator's key, whether it came from a peer or from the node's
// own disk. It never touches the network, so a node that has once had a model
// can run it with everyone else gone. That holds after the operator has replaced
// or withdrawn the model too: its manifest is then retired, and kept until Forget.
package metadata

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var (
	// ErrUnlisted reports a manifest that the current catalogue does not name.
	ErrUnlisted = errors.New("the catalogue does not list this manifest")

	// ErrNotSaved reports that something genuine was taken into use but could
	// not be written to disk. The results beside it are valid, and every later
	// Offer or Add tries the write again.
	ErrNotSaved = errors.New("the library could not be saved")
)

// Store is safe for concurrent use. Reading it takes no lock.
type Store struct {
	invite  catalog.Invite
	current atomic.Pointer[state]

	mu     sync.Mutex // held while making and saving a new state
	folder folder
}

// A state is never changed once it is current.
type state struct {
	catalog  catalog.Catalog
	envelope []byte
	models   []*manifest.Manifest // those at hand, in the catalogue's order
	retired  []Retired            // the last to be listed comes first
	replaced chan struct{}
}

// Open loads the Store in dir, creating it if need be. Files that are damaged,
// or are another swarm's, count as absent: all of them can be fetched again.
func Open(dir string, invite catalog.Invite) (*Store, error) {
	l := &Store{invite: invite, folder: folder{dir: dir}}
	s, err := l.folder.load(invite.Root)
	if err != nil {
		return nil, fmt.Errorf("opening the library: %w", err)
	}
	s.replaced = make(chan struct{})
	l.current.Store(s)
	return l, nil
}

// Offer takes a catalogue if it is genuine and newer than the current one. A
// genuine one that is not newer is no error, since peers lag.
func (l *Store) Offer(envelope []byte) (changed bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.current.Load()
	c, err := catalog.Verify(envelope, l.invite.Root)
	if err != nil {
		return false, err
	}
	if c.Version <= old.catalog.Version {
		return false, l.folder.save(old)
	}
	// A charter older than the invite may name a key that was retired because it was stolen.
	if c.Epoch < l.invite.Epoch {
		return false, l.folder.save(old)
	}
	return true, l.replace(old.next(c, slices.Clone(envelope)))
}

// Add takes a manifest that the current catalogue lists. It keeps a copy of raw.
func (l *Store) Add(raw []byte) (*manifest.Manifest, error) {
	hash := manifest.Sum(raw)
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.current.Load()
	if !lists(old.catalog, hash) {
		return nil, ErrUnlisted
	}
	if m, ok := l.Model(hash.ModelID()); ok {
		return m, l.folder.save(old)
	}
	m, err := manifest.Parse(slices.Clone(raw), hash)
	if err != nil {
		return nil, err
	}
	return m, l.replace(old.next(old.catalog, old.envelope, m))
}

// RewriteIfDamaged writes the catalogue and m again if the disk has spoiled them, or has never taken them.
// Slices are of no use without those two, and a restart may find nobody to ask for them.
func (l *Store) RewriteIfDamaged(m *manifest.Manifest) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.current.Load()
	l.folder.inspect(s, m)
	return l.folder.save(s)
}

// next returns the state that follows s when c is the catalogue. Of the manifests
// at hand and those added, the ones that c does not list are retired.
func (s *state) next(c catalog.Catalog, envelope []byte, added ...*manifest.Manifest) *state {
	var all []Retired
	for _, m := range slices.Concat(s.models, added) {
		all = append(all, Retired{Manifest: m, Since: time.Now(), envelope: s.envelope, listedIn: s.catalog.Version, listedBy: s.catalog.Key})
	}
	next := &state{catalog: c, envelope: envelope, retired: append(all, s.retired...)}
	for _, entry := range c.Models {
		if i := slices.IndexFunc(next.retired, func(r Retired) bool { return r.Hash() == entry.Manifest }); i >= 0 {
			next.models = append(next.models, next.retired[i].Manifest)
			next.retired = slices.Delete(next.retired, i, i+1)
		}
	}
	return next
}

// replace makes s the current state, and saves it.
func (l *Store) replace(s *state) error {
	s.replaced = make(chan struct{})
	close(l.current.Swap(s).replaced)
	return l.folder.save(s)
}

// Changed returns a channel that is closed at the next change of the catalogue
// or the manifests. Take it before reading them, so as to miss nothing.
func (l *Store) Changed() <-chan struct{} { return l.current.Load().replaced }

// Catalog returns the newest catalogue seen, whose Version is zero if there has
// been none. The caller must not change its lists.
func (l *Store) Catalog() catalog.Catalog { return l.current.Load().catalog }

// Envelope returns the catalogue as it was signed, or nil, for passing on.
func (l *Store) Envelope() []byte { return l.current.Load().envelope }

// Ticket returns the public half of the node's own named invite, or zero for the public invite.
func (l *Store) Ticket() catalog.Key { return l.invite.Ticket.Key() }

// Trackers returns the catalogue's trackers, unless the invite's are newer. A node
// that slept until every tracker that it knew was gone needs a new invite.
func (l *Store) Trackers() []wire.Peer {
	c := l.Catalog()
	if len(c.Trackers) == 0 || l.invite.Epoch > c.Epoch {
		return l.invite.Trackers
	}
	return c.Trackers
}

// Seeds returns the seeds whose addresses the catalogue gives, or the invite's if it gives none or is the older.
func (l *Store) Seeds() []wire.Peer {
	c := l.Catalog()
	if len(c.SeedAddrs) == 0 || l.invite.Epoch > c.Epoch {
		return l.invite.Seeds
	}
	return c.DialableSeeds()
}

// UpdateInvite returns invite with the trackers of the catalogue that is saved in dir, if those are newer. It
// writes nothing, so another process may be using the folder.
func UpdateInvite(dir string, invite catalog.Invite) catalog.Invite {
	f := folder{dir: dir}
	if c, err := catalog.Verify(f.read(catalogFile), invite.Root); err == nil && c.Epoch > invite.Epoch {
		invite.Trackers = c.Trackers
		invite.Epoch = c.Epoch
	}
	return invite
}

// Models returns the listed manifests that are at hand. The caller must not change the list.
func (l *Store) Models() []*manifest.Manifest { return l.current.Load().models }

// Missing returns the catalogue's models whose manifests are not at hand.
func (l *Store) Missing() (missing []catalog.Model) {
	s := l.current.Load()
	for _, entry := range s.catalog.Models {
		if _, ok := s.model(entry.ID()); !ok {
			missing = append(missing, entry)
		}
	}
	return missing
}

// Model returns a manifest, if it is listed and at hand.
func (l *Store) Model(id manifest.ModelID) (*manifest.Manifest, bool) {
	return l.current.Load().model(id)
}

func (s *state) model(id manifest.ModelID) (*manifest.Manifest, bool) {
	for _, m := range s.models {
		if m.ID() == id {
			return m, true
		}
	}
	return nil, false
}

// Named is like Model, by the model's name.
func (l *Store) Named(name string) (*manifest.Manifest, bool) {
	s := l.current.Load()
	entry, ok := s.catalog.Named(name)
	if !ok {
		return nil, false
	}
	return s.model(entry.ID())
}

// Raw returns a manifest's bytes, for passing on.
func (l *Store) Raw(id manifest.ModelID) ([]byte, bool) {
	m, ok := l.Model(id)
	if !ok {
		return nil, false
	}
	return m.Raw(), true
}

// Slice resolves a reference, which may come from anyone.
func (l *Store) Slice(ref manifest.Ref) (manifest.Slice, bool) {
	m, ok := l.Model(ref.Model)
	if !ok || ref.Index >= uint32(m.Len()) {
		return manifest.Slice{}, false
	}
	return m.Slice(int(ref.Index)), true
}

// Refs returns every place that the slice named h has in the listed manifests at hand.
func (l *Store) Refs(h manifest.Hash) (refs []manifest.Ref) {
	for _, m := range l.Models() {
		refs = append(refs, m.Refs(h)...)
	}
	return refs
}
