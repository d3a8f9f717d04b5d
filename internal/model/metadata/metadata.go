// Package metadata keeps a node's catalogue and manifests, on disk and in memory.
//
// Catalogues and manifests enter a node only through this package. Whatever it returns has been
// verified against the operator's key, whether it came from a peer or from the node's own disk. The
// package never uses the network, so a node that has once had a model can run it when every other
// node is gone. That stays true after the operator has replaced or withdrawn the model: its
// manifest is then called retired, and is kept until Store.Forget is called.
package metadata

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
	"github.com/kestrel-commons/kestrel/internal/wire"
)

var (
	// ErrUnlisted means that a manifest was refused because the current catalogue does not list it.
	ErrUnlisted = errors.New("the catalogue does not list this manifest")

	// ErrNotSaved means that a genuine catalogue or manifest was accepted, but could not be written
	// to disk. The other results of the call are valid, and every later Offer or Add tries the
	// write again.
	ErrNotSaved = errors.New("the swarm's list of models could not be saved to disk")
)

// Store holds a node's verified catalogue and manifests. It is safe for concurrent use, and reading
// it takes no lock.
type Store struct {
	Profiles Profiles

	invite  catalog.Invite
	current atomic.Pointer[state]
	// opened is the catalogue that the folder had when it was opened.
	opened catalog.Catalog
	// newest is the invite whose epoch, trackers and seeds count. See FollowInvite.
	newest atomic.Pointer[catalog.Invite]
	// rivals is in the order of compareRivals, and has none that another follows.
	rivals atomic.Pointer[[]rival]
	// trustedEpoch is the epoch in which the latest theft that this node has heard of was declared.
	trustedEpoch atomic.Uint64
	notice       atomic.Pointer[theftNotice]
	suspended    atomic.Pointer[[]manifest.ModelID]
	unenrolled   atomic.Pointer[[]catalog.Key]
	// ownReplaced holds what SetOwnReplaced was last given.
	ownReplaced atomic.Pointer[[]*manifest.Manifest]

	// mu is held while a new state is built and saved.
	mu     sync.Mutex
	folder folder
}

// A state is a snapshot of everything in a Store. It is never changed once it is current, so
// readers need no lock.
type state struct {
	catalog  catalog.Catalog
	envelope []byte
	// models holds the listed manifests that this node has, in the catalogue's order.
	models []*manifest.Manifest
	// byID holds the same manifests.
	byID map[manifest.ModelID]*manifest.Manifest
	// retired holds the manifests that the catalogue no longer lists, most recently listed first.
	retired []Retired
	// staged holds the entries that a Store from OpenReleased leaves out of catalog. unreleased holds the manifests
	// that it was given for such entries, and that no catalogue has offered since. Some may have been cancelled.
	staged     []catalog.Model
	unreleased []*manifest.Manifest
	replaced   chan struct{}
}

// Open loads the Store in dir, creating it if need be. It ignores files that are damaged or belong
// to another swarm, because all of them can be fetched again.
func Open(dir string, invite catalog.Invite) (*Store, error) { return open(folder{dir: dir}, invite) }

func open(f folder, invite catalog.Invite) (*Store, error) {
	l := &Store{invite: invite, folder: f}
	s, err := l.folder.load(invite.Root)
	if err != nil {
		return nil, fmt.Errorf("opening the folder that holds the swarm's list of models: %w", err)
	}
	s = l.loadTheftMark(s)
	s.replaced = make(chan struct{})
	l.current.Store(s)
	l.opened = s.catalog
	l.newest.Store(&invite)
	l.ownReplaced.Store(new([]*manifest.Manifest))
	l.loadRivals(s.catalog)
	l.Profiles.store = l
	l.Profiles.load(s.catalog)
	l.suspended.Store(new([]manifest.ModelID))
	l.SetUnenrolled(nil)
	l.markTheft(s.catalog.Charter, nil)
	return l, nil
}

// Offer accepts a signed catalogue if it is genuine, and follows the current one. Any other genuine
// catalogue is ignored without an error, since peers often have old ones; but see Rival.
//
// If the catalogue is accepted, so are those of the given manifests that it lists. No reader sees
// the catalogue without them.
func (l *Store) Offer(envelope []byte, manifests ...*manifest.Manifest) (changed bool, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.current.Load()
	c, err := l.folder.verify(envelope, l.invite.Root)
	if err != nil {
		return false, err
	}
	if c.Conflicts(old.catalog) {
		return false, l.noteRival(c, envelope)
	}
	// Ignore a catalogue whose charter is older than the invite. Its signing key may have been
	// replaced because it was stolen.
	if c.Epoch < max(l.newest.Load().Epoch, l.earliestTrustedEpoch()) {
		return false, l.folder.save(old)
	}
	if c.Version <= old.catalog.Version || l.rivalListsTheft(c.Key) {
		return false, l.folder.save(old)
	}
	l.setRivals(l.rivalsBeside(c))
	defer l.markTheft(c.Charter, nil)
	next := old.next(c, slices.Clone(envelope), slices.Concat(manifests, old.unreleased)...)
	next.staged = l.folder.stagedIn(envelope, c.Root)
	l.folder.recover(next)
	l.Profiles.load(c)
	for _, m := range old.models {
		if !lists(c, m.Hash()) { // From now on nobody will serve this manifest, so both of its files must be sound.
			l.folder.markDamagedManifest(m)
		}
	}
	return true, l.replace(next)
}

// Add accepts a manifest, provided that the current catalogue lists it. It keeps a copy of raw.
func (l *Store) Add(raw []byte) (*manifest.Manifest, error) {
	hash := manifest.Sum(raw)
	l.mu.Lock()
	defer l.mu.Unlock()
	old := l.current.Load()
	if !lists(old.fullCatalog(), hash) {
		return nil, ErrUnlisted
	}
	if m, ok := l.Model(hash.ModelID()); ok {
		return m, l.folder.save(old)
	}
	m, err := manifest.Parse(slices.Clone(raw), hash)
	if err != nil {
		return nil, err
	}
	next := old.next(old.catalog, old.envelope, m)
	if old.isStaged(hash) {
		next.unreleased = append(next.unreleased, m)
	}
	return m, l.replace(next)
}

// RewriteIfDamaged writes the catalogue and some manifests to disk again if their files are damaged
// or missing. A model's slices are useless without those files, and after a restart there may
// be no peer to fetch them from.
func (l *Store) RewriteIfDamaged(manifests ...*manifest.Manifest) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := l.current.Load()
	for _, m := range manifests {
		l.folder.markDamaged(s, m)
	}
	return l.folder.save(s)
}

// RewriteAllDamaged is like RewriteIfDamaged, for every manifest.
func (l *Store) RewriteAllDamaged() error { return l.RewriteIfDamaged(l.All()...) }

// next returns the state that follows s when c is the catalogue, with those of the added manifests that c lists.
// Every other manifest that was listed becomes retired.
func (s *state) next(c catalog.Catalog, envelope []byte, added ...*manifest.Manifest) *state {
	known := make(map[manifest.Hash]*manifest.Manifest)
	for _, m := range slices.Concat(added, s.versions()) {
		known[m.Hash()] = m
	}
	next := &state{catalog: c, envelope: envelope, staged: s.staged}
	next.unreleased = slices.DeleteFunc(slices.Clone(s.unreleased), func(m *manifest.Manifest) bool { return lists(c, m.Hash()) })
	for _, entry := range c.All() {
		if m := known[entry.Manifest]; m != nil {
			next.addListed(m)
		}
	}
	next.retired = slices.DeleteFunc(s.withProofs(), func(r Retired) bool { return next.listsOwn(r.Hash()) })
	return next
}

// addListed adds a manifest to a state that is not yet current.
func (s *state) addListed(m *manifest.Manifest) {
	if s.byID == nil {
		s.byID = make(map[manifest.ModelID]*manifest.Manifest)
	}
	s.models = append(s.models, m)
	s.byID[m.ID()] = m
}

// replace makes s the current state, and saves it.
func (l *Store) replace(s *state) error {
	s.replaced = make(chan struct{})
	close(l.current.Swap(s).replaced)
	return l.folder.save(s)
}

// tellWatchers has Changed fire, after a change that needs no saving.
func (l *Store) tellWatchers() {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := *l.current.Load()
	_ = l.replace(&s) // The next Offer or Add reports any earlier write that still fails.
}

// Changed returns a channel that is closed at the next change of the catalogue or the manifests.
// Call it before reading them, so that no change in between is missed.
func (l *Store) Changed() <-chan struct{} { return l.current.Load().replaced }

// Watch yields the catalogue at once, and again whenever Changed would fire, until ctx ends.
func (l *Store) Watch(ctx context.Context) iter.Seq[catalog.Catalog] {
	return func(yield func(catalog.Catalog) bool) {
		for s := l.current.Load(); yield(s.fullCatalog()); s = l.current.Load() {
			select {
			case <-s.replaced:
			case <-ctx.Done():
				return
			}
		}
	}
}

// Catalog returns the newest catalogue seen, whose Version is zero if there has
// been none. The caller must not change its lists.
func (l *Store) Catalog() catalog.Catalog { return l.current.Load().fullCatalog() }

// CatalogAsOpened returns the catalogue that was on the disk before any other was offered.
func (l *Store) CatalogAsOpened() catalog.Catalog { return l.opened }

// Envelope returns the catalogue as it was signed, for sending to peers. It returns nil if there is
// no catalogue yet.
func (l *Store) Envelope() []byte { return l.current.Load().envelope }

// Ticket returns the public key of the ticket in this node's invite, or zero if that has no ticket.
func (l *Store) Ticket() catalog.Key { return l.invite.Ticket.Key() }

// PublicInvite returns the swarm's public invite, if that is valid. A node knows one that has a ticket only if it was given it.
func (l *Store) PublicInvite() (catalog.Invite, bool) {
	c := l.Catalog()
	invite := c.Invite()
	if l.Ticket() == c.PublicTicket {
		invite.Ticket = l.invite.Ticket
	}
	return invite, c.Version > 0 && c.HasPublicInvite() && invite.Ticket.Key() == c.PublicTicket
}

// Trackers returns the trackers that the catalogue lists, or those in the invite if the invite is
// newer. So a node that was offline while all of its trackers were replaced can rejoin with a new
// invite. A listed tracker has the invite's addresses too, because a folder that was restored on
// another machine gives out invites that look no newer.
func (l *Store) Trackers() []wire.Peer {
	c := l.Catalog()
	if invite := l.newest.Load(); len(c.Trackers) == 0 || invite.Epoch > c.Epoch {
		return invite.Trackers
	}
	return catalog.WithAddrsOf(c.Trackers, l.newest.Load().Trackers)
}

// CurrentAddrs returns a tracker's addresses, without those that only an invite from before the catalogue's charter has.
// The tracker has moved from those.
func (l *Store) CurrentAddrs(tracker wire.PeerID) []string {
	trackers := l.Trackers()
	if c := l.Catalog(); c.Epoch > l.newest.Load().Epoch && len(c.Trackers) > 0 {
		trackers = c.Trackers
	}
	if i := slices.IndexFunc(trackers, func(t wire.Peer) bool { return t.ID == tracker }); i >= 0 {
		return trackers[i].Addrs
	}
	return nil
}

// Seeds returns the seeds whose addresses are in the catalogue. If it has no addresses, or is older
// than the invite, Seeds returns the invite's seeds.
func (l *Store) Seeds() []wire.Peer {
	c := l.Catalog()
	if invite := l.newest.Load(); len(c.SeedAddrs) == 0 || invite.Epoch > c.Epoch {
		return invite.Seeds
	}
	return c.DialableSeeds()
}

// FollowInvite has the Store use the epoch, trackers and seeds of a newer invite to its swarm, as if it
// had been opened with that.
func (l *Store) FollowInvite(invite catalog.Invite) {
	l.newest.Store(&invite)
	l.tellWatchers()
}

// UpdateInvite returns invite with its trackers replaced by those in the catalogue that is saved in
// dir, if the catalogue is newer. It writes nothing, so it is safe while another process uses the
// folder.
func UpdateInvite(dir string, invite catalog.Invite) catalog.Invite {
	f := folder{dir: dir}
	if c, err := catalog.Verify(f.read(catalogFile), invite.Root); err == nil && c.Epoch > invite.Epoch {
		invite.Trackers = c.Trackers
		invite.Epoch = c.Epoch
	}
	return invite
}

// Models returns the manifests that the catalogue lists, as released or as staged, and this node has. The caller must not
// change the list.
func (l *Store) Models() []*manifest.Manifest { return l.current.Load().listed() }

// Missing returns the catalogue's models whose manifests this node has not fetched yet.
func (l *Store) Missing() (missing []catalog.Model) {
	s := l.current.Load()
	if len(s.models) == len(s.catalog.Models)+len(s.catalog.Staged) {
		return nil
	}
	for _, entry := range s.catalog.All() {
		if _, ok := s.model(entry.ID()); !ok {
			missing = append(missing, entry)
		}
	}
	return missing
}

// Model returns a manifest, if the catalogue lists it and this node has it.
func (l *Store) Model(id manifest.ModelID) (*manifest.Manifest, bool) {
	return l.current.Load().model(id)
}

func (s *state) model(id manifest.ModelID) (*manifest.Manifest, bool) {
	if m := s.byID[id]; m != nil {
		return m, true
	}
	for _, m := range s.unreleased {
		if m.ID() == id && s.isStaged(m.Hash()) {
			return m, true
		}
	}
	return nil, false
}

// Named returns the manifest of the model with a given name, if the catalogue lists it and this
// node has it.
func (l *Store) Named(name string) (*manifest.Manifest, bool) {
	s := l.current.Load()
	entry, ok := s.catalog.Named(name)
	if !ok {
		return nil, false
	}
	return s.model(entry.ID())
}

// Slice returns the slice that ref refers to, or false if there is none. It is safe to call with a
// reference from an untrusted peer.
func (l *Store) Slice(ref manifest.Ref) (manifest.Slice, bool) {
	m, ok := l.Model(ref.Model)
	if !ok || ref.Index >= uint32(m.Len()) {
		return manifest.Slice{}, false
	}
	return m.Slice(int(ref.Index)), true
}

// Refs returns a reference to every slice with the hash h, in all the manifests that Models
// returns.
func (l *Store) Refs(h manifest.Hash) (refs []manifest.Ref) {
	for _, m := range l.Models() {
		refs = append(refs, m.Refs(h)...)
	}
	return refs
}
