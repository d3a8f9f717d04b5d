package metadata

import (
	"path/filepath"
	"slices"

	"github.com/kestrel-commons/kestrel/internal/model/catalog"
	"github.com/kestrel-commons/kestrel/internal/model/manifest"
)

const rivalFile = "rival.json"

// A rival is a genuine catalogue that was refused, because it and the node's own each have changes
// that the other lacks. It is kept so that the operator can hear of it, and join the two.
type rival struct {
	catalog  catalog.Catalog
	envelope []byte
}

// RivalPath returns the file in which the Store in dir saves what Rival returns.
func RivalPath(dir string) string { return filepath.Join(dir, rivalFile) }

// Rival returns the newest signed catalogue that conflicts with the current one, or nil if the node
// has seen none. Such a catalogue was signed in a restored folder or by a thief, unless the current
// one was.
func (l *Store) Rival() []byte {
	if r := l.rival.Load(); r != nil {
		return r.envelope
	}
	return nil
}

// RivalIsRetired reports whether there is a Rival, and the current catalogue has retired the key that signed it.
func (l *Store) RivalIsRetired() bool {
	r := l.rival.Load()
	return r != nil && l.Catalog().Retires(r.catalog.Charter)
}

// RivalInForce returns the Rival, unless the current catalogue has retired its key, or declared that stolen.
func (l *Store) RivalInForce() (catalog.Catalog, bool) {
	own := l.Catalog()
	r := l.rival.Load()
	isItsKey := func(theft catalog.Theft) bool { return theft.Key == r.catalog.Key }
	if r == nil || own.Retires(r.catalog.Charter) || slices.ContainsFunc(own.Thefts, isItsKey) {
		return catalog.Catalog{}, false
	}
	return r.catalog, true
}

// Suspended returns the listed versions that are handed to nobody until the operator has joined the catalogue with its rival. They
// stay listed, so that nothing is deleted on a rival's word. The caller must not change the list.
func (l *Store) Suspended() []manifest.ModelID { return *l.suspended.Load() }

// Offered is like WithKey, but finds no version that is suspended.
func (l *Store) Offered(key string) (*manifest.Manifest, bool) {
	if m, ok := l.WithKey(key); ok && !slices.Contains(l.Suspended(), m.ID()) {
		return m, true
	}
	return nil, false
}

// Suspend sets what Suspended returns.
func (l *Store) Suspend(versions []manifest.ModelID) {
	if was := l.suspended.Swap(&versions); !slices.Equal(*was, versions) {
		l.tellWatchers()
	}
}

func (l *Store) loadRival(own catalog.Catalog) {
	envelope := l.folder.read(rivalFile)
	if c, err := catalog.Verify(envelope, l.invite.Root); err == nil && c.Conflicts(own) {
		l.rival.Store(&rival{c, envelope})
	}
}

// noteRival keeps a catalogue that conflicts with the current one, and tells the Store's watchers.
func (l *Store) noteRival(c catalog.Catalog, envelope []byte) error {
	s := *l.current.Load()
	if known := l.rival.Load(); known != nil && known.catalog.Version >= c.Version {
		return l.folder.save(&s)
	}
	l.rival.Store(&rival{c, slices.Clone(envelope)})
	// A rival that cannot be saved is still reported from memory, and peers offer it again after a
	// restart.
	_ = l.folder.write(rivalFile, envelope)
	return l.replace(&s)
}

// dropRivalBefore forgets the rival if c includes its changes.
func (l *Store) dropRivalBefore(c catalog.Catalog) {
	if known := l.rival.Load(); known != nil && c.Follows(known.catalog) {
		l.rival.Store(nil)
		l.folder.remove(rivalFile)
	}
}
